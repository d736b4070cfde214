# Night falls on every group at once. Meant for bench --groups 10000, which gives each about 50 rows.
name: nightfall
topology: ../topologies/five-regions.yaml
tables:
  ship: {rows: 500000, bytes: 200}
phases:
  - name: day
    seconds: 40
    streams:
      - {rate: 38000, op: get, table: ship, home: any}
      - {rate: 1000,  op: put, table: ship, home: any}
  - name: night
    seconds: 80
    streams:
      - {rate: 25000, op: put, table: ship, home: any}
      - {rate: 5000,  op: get, table: ship, home: any}
