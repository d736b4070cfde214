# A few hot rows beside far more data than the cache holds: run it with --node-flag=--cache-mib=128. The hot rows are
# always cached, so their latencies show how much the others hold up the node.
name: cold-reads
topology: ../topologies/one-site.yaml
tables:
  doc:    {rows: 60000,   bytes: 49000}
  ship:   {rows: 4000000, bytes: 1000}
  tariff: {rows: 1000,    bytes: 500}
phases:
  - name: hot
    seconds: 15
    streams:
      - &hot {rate: 5000, op: get, table: tariff}
  - name: cold-rows
    seconds: 20
    streams:
      - *hot
      - {rate: 3000, op: get, table: ship}
  - name: cold-documents
    seconds: 20
    streams:
      - *hot
      - {rate: 1000, op: get, table: doc}
  - name: cold-writes
    seconds: 20
    streams:
      - *hot
      - {rate: 3000, op: put, table: ship}
  - name: many-cold-rows
    seconds: 20
    streams:
      - *hot
      - {rate: 12000, op: get, table: ship}
