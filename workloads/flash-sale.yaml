# Three sites, and a skew above 1: a handful of keys take most of the reads, and are written as well,
# so a local read often finds a write to its key in flight. No split can spread one key.
name: flash-sale
topology: ../topologies/three-coasts.yaml
tables:
  item: {rows: 90000,  bytes: 2500}
  cart: {rows: 300000, bytes: 120}
phases:
  - name: browsing
    seconds: 40
    streams: &browsing
      - {rate: 15000, op: get,    table: item, home: any, skew: 1.1}
      - {rate: 300,   op: scan,   table: item, home: any, keys: 20}
      - {rate: 15,    op: put,    table: item, home: any, from: [virginia]}
      - {rate: 1500,  op: get,    table: cart, home: own}
      - {rate: 900,   op: update, table: cart, home: own}
  - name: sale
    seconds: 50
    ramp: 3
    streams:
      - {rate: 30000, op: get,    table: item, home: sydney, skew: 1.4}
      - {rate: 150,   op: put,    table: item, home: sydney, skew: 1.4, from: [sydney]}
      - {rate: 6000,  op: get,    table: item, home: any, skew: 1.1}
      - {rate: 3000,  op: get,    table: cart, home: own}
      - {rate: 3000,  op: update, table: cart, home: own}
  - name: afterwards
    seconds: 30
    streams: *browsing
