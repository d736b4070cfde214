# Transactions, in phases of unequal weight. Each pair of sites takes its turn at clearing, and then
# the writing stops and everybody audits. A quiet table beside them changes hands too.
name: clearing-house
topology: ../topologies/two-pairs.yaml
tables:
  balance: {rows: 240000, bytes: 40}
  journal: {rows: 40000,  bytes: 3000}
  limit:   {rows: 400,    bytes: 200}
phases:
  - name: branches
    seconds: 25
    streams:
      - {rate: 1200, op: transfer, table: balance, home: own, keys: 2}
      - {rate: 2400, op: get,      table: balance, home: own, skew: 0.6}
      - {rate: 600,  op: put,      table: journal, home: own}
      - &limits {rate: 200, op: get, table: limit, home: any}
  - name: europe-clears
    seconds: 25
    streams:
      - {rate: 2000, op: transfer, table: balance, home: any, keys: 3, from: [eu-west-1, eu-west-2]}
      - {rate: 400,  op: batch,    table: journal, home: any, keys: 3, from: [eu-west-2]}
      - {rate: 30,   op: update,   table: limit,   home: any, from: [eu-west-1]}
  - name: america-clears
    seconds: 25
    ramp: 6
    streams:
      - {rate: 2000, op: transfer, table: balance, home: any, keys: 3, from: [us-east-1, us-east-2]}
      - {rate: 400,  op: batch,    table: journal, home: any, keys: 3, from: [us-east-2]}
      - {rate: 30,   op: update,   table: limit,   home: any, from: [us-east-1]}
  - name: audit
    seconds: 20
    streams:
      - {rate: 3000, op: multiget, table: balance, home: any, keys: 6}
      - {rate: 100,  op: transfer, table: balance, home: own, keys: 2}
      - {rate: 600,  op: scan,     table: journal, home: other, keys: 5}
      - *limits
