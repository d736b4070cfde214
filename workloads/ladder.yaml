# The day's mix at ever higher rates, to find the most that a cluster holds. As written it is for 100 nodes:
# scale the rates and the rows with their number.
name: ladder
topology: ../topologies/five-regions.yaml
tables:
  ship: {rows: 1000000, bytes: 1000}
phases:
  - name: 100k
    seconds: 30
    streams:
      - {rate: 87000, op: get, table: ship, home: own, skew: 0.7}
      - {rate: 9500, op: get, table: ship, home: other, skew: 0.7}
      - {rate: 3500, op: put, table: ship, home: own}
  - name: 150k
    seconds: 15
    streams:
      - {rate: 130500, op: get, table: ship, home: own, skew: 0.7}
      - {rate: 14250, op: get, table: ship, home: other, skew: 0.7}
      - {rate: 5250, op: put, table: ship, home: own}
  - name: 200k
    seconds: 15
    streams:
      - {rate: 174000, op: get, table: ship, home: own, skew: 0.7}
      - {rate: 19000, op: get, table: ship, home: other, skew: 0.7}
      - {rate: 7000, op: put, table: ship, home: own}
  - name: 250k
    seconds: 15
    streams:
      - {rate: 217500, op: get, table: ship, home: own, skew: 0.7}
      - {rate: 23750, op: get, table: ship, home: other, skew: 0.7}
      - {rate: 8750, op: put, table: ship, home: own}
  - name: 300k
    seconds: 15
    streams:
      - {rate: 261000, op: get, table: ship, home: own, skew: 0.7}
      - {rate: 28500, op: get, table: ship, home: other, skew: 0.7}
      - {rate: 10500, op: put, table: ship, home: own}
  - name: 350k
    seconds: 15
    streams:
      - {rate: 304500, op: get, table: ship, home: own, skew: 0.7}
      - {rate: 33250, op: get, table: ship, home: other, skew: 0.7}
      - {rate: 12250, op: put, table: ship, home: own}
  - name: 400k
    seconds: 15
    streams:
      - {rate: 348000, op: get, table: ship, home: own, skew: 0.7}
      - {rate: 38000, op: get, table: ship, home: other, skew: 0.7}
      - {rate: 14000, op: put, table: ship, home: own}
