# /etc/shapeshift/node.yaml. Each setting is a flag of `shapeshift node`.
name: genoa-1
site: genoa
data: /var/lib/shapeshift
certs: /etc/shapeshift/certs

listen-client: 0.0.0.0:2379
listen-peer: 0.0.0.0:2380
listen-admin: 0.0.0.0:2381
advertise-client: genoa-1.example.com:2379
advertise-peer: genoa-1.example.com:2380

# A few nodes in different sites. It is the same on every node, the first included; `shapeshift init --sites` founds
# the cluster.
join: [genoa-1.example.com:2380, rotterdam-1.example.com:2380, newark-1.example.com:2380]

log-format: json
