# The same light load on each node, whatever their number. As written it is for 100 nodes: scale the rates and the
# rows with them, and give bench --groups six for each.
name: footprint
topology: ../topologies/five-regions.yaml
tables:
  ship: {rows: 200000, bytes: 200}
phases:
  - name: day
    seconds: 45
    streams:
      - {rate: 9000, op: get, table: ship, home: any}
      - {rate: 300,  op: put, table: ship, home: any}
  - name: night
    seconds: 45
    streams:
      - {rate: 3000, op: put,   table: ship, home: any}
      - {rate: 300,  op: batch, table: ship, home: any, keys: 4}
      - {rate: 600,  op: get,   table: ship, home: any}
