# The settings that all nodes of all sites share. Each is a flag of `shapeshift node`.
listen-client: 0.0.0.0:2379
listen-peer: 0.0.0.0:2380
listen-admin: 0.0.0.0:2381
log-format: json

join: # a few nodes in different sites
  - genoa-0.genoa.shapeshift.svc.cluster.local:2380
  - rotterdam-0.rotterdam.shapeshift.svc.cluster.local:2380
  - newark-0.newark.shapeshift.svc.cluster.local:2380
