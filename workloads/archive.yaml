# Large records, far more of them than the cache holds: 10.8 GB on each of three nodes in one site.
name: archive
topology: ../topologies/one-site.yaml
tables:
  doc: {rows: 220000, bytes: 49000}
phases:
  - name: steady
    seconds: 600
    streams:
      - {rate: 400, op: put, table: doc}
      - {rate: 600, op: get, table: doc}
