# Settlement against fewer and fewer accounts, at a steady rate. As contention rises, the transfers
# that succeed each second must level off, not collapse, and the reads beside them must not suffer.
# The last phases ask more of the hottest account than a wide-area round trip allows: expect failures.
name: hot-accounts
topology: ../topologies/five-regions.yaml
tables:
  acct: {rows: 500000, bytes: 64}
  ship: {rows: 50000,  bytes: 1000}
phases:
  - name: even
    seconds: 30
    streams:
      - {rate: 200, op: transfer, table: acct, home: any, keys: 2}
      - &audit {rate: 100,  op: multiget, table: acct, home: any, keys: 4, skew: 0.9}
      - &reads {rate: 5000, op: get,      table: ship, home: own, skew: 0.9}
  - name: skewed
    seconds: 30
    streams:
      - {rate: 200, op: transfer, table: acct, home: any, keys: 2, skew: 0.9}
      - *audit
      - *reads
  - name: five-thousand
    seconds: 30
    streams:
      - {rate: 200, op: transfer, table: acct, home: any, keys: 2, skew: 0.9, span: [0, 0.01]}
      - *audit
      - *reads
  - name: fifty
    seconds: 30
    streams:
      - {rate: 200, op: transfer, table: acct, home: any, keys: 2, skew: 0.9, span: [0, 0.0001]}
      - *audit
      - *reads
