# More than the cluster can carry, and then calm again. Raise --rate-scale until the surge has failures.
name: surge
topology: ../topologies/five-regions.yaml
tables:
  ship:   {rows: 100000, bytes: 1000}
  acct:   {rows: 100000, bytes: 64}
phases:
  - name: calm
    seconds: 8
    streams: &calm
      - {rate: 1500, op: put,      table: ship,   home: any, skew: 0.5}
      - {rate: 200,  op: batch,    table: ship,   home: any, keys: 4}
      - {rate: 100,  op: transfer, table: acct,   home: any, keys: 2}
      - {rate: 900, op: get,      table: ship,   home: any, skew: 0.5}
  - name: surge
    seconds: 24
    streams:
      - {rate: 18000, op: put,      table: ship,   home: any, skew: 0.5}
      - {rate: 2400,  op: batch,    table: ship,   home: any, keys: 4}
      - {rate: 1200,  op: transfer, table: acct,   home: any, keys: 2}
      - {rate: 10800, op: get,      table: ship,   home: any, skew: 0.5}
  - name: after
    seconds: 20
    streams: *calm
