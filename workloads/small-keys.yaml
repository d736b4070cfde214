# Five million small keys for someone to scan or delete, beside a table with steady traffic.
name: small-keys
topology: ../topologies/one-site.yaml
tables:
  crumb: {rows: 5000000, bytes: 16}
  live:  {rows: 100000,  bytes: 500}
phases:
  - name: steady
    seconds: 120
    streams:
      - {rate: 1000, op: put, table: live}
      - {rate: 4000, op: get, table: live}
