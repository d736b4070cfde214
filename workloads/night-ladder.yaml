# The night's mix at ever higher rates, to find the most that a cluster holds. As written it is for 100 nodes:
# scale the rates and the rows with their number.
name: night-ladder
topology: ../topologies/five-regions.yaml
tables:
  ship: {rows: 1000000, bytes: 1000}
phases:
  - name: 30k
    seconds: 30
    streams:
      - {rate: 17400, op: put, table: ship, home: any, skew: 0.5}
      - {rate: 2400, op: batch, table: ship, home: any, keys: 4}
      - {rate: 10200, op: get, table: ship, home: any, skew: 0.5}
  - name: 45k
    seconds: 15
    streams:
      - {rate: 26100, op: put, table: ship, home: any, skew: 0.5}
      - {rate: 3600, op: batch, table: ship, home: any, keys: 4}
      - {rate: 15300, op: get, table: ship, home: any, skew: 0.5}
  - name: 60k
    seconds: 15
    streams:
      - {rate: 34800, op: put, table: ship, home: any, skew: 0.5}
      - {rate: 4800, op: batch, table: ship, home: any, keys: 4}
      - {rate: 20400, op: get, table: ship, home: any, skew: 0.5}
  - name: 80k
    seconds: 15
    streams:
      - {rate: 46400, op: put, table: ship, home: any, skew: 0.5}
      - {rate: 6400, op: batch, table: ship, home: any, keys: 4}
      - {rate: 27200, op: get, table: ship, home: any, skew: 0.5}
  - name: 100k
    seconds: 15
    streams:
      - {rate: 58000, op: put, table: ship, home: any, skew: 0.5}
      - {rate: 8000, op: batch, table: ship, home: any, keys: 4}
      - {rate: 34000, op: get, table: ship, home: any, skew: 0.5}
  - name: 130k
    seconds: 15
    streams:
      - {rate: 75400, op: put, table: ship, home: any, skew: 0.5}
      - {rate: 10400, op: batch, table: ship, home: any, keys: 4}
      - {rate: 44200, op: get, table: ship, home: any, skew: 0.5}
  - name: 160k
    seconds: 15
    streams:
      - {rate: 92800, op: put, table: ship, home: any, skew: 0.5}
      - {rate: 12800, op: batch, table: ship, home: any, keys: 4}
      - {rate: 54400, op: get, table: ship, home: any, skew: 0.5}
