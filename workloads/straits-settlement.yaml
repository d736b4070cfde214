# Two caps among six sites, with transactions across both. Valletta carries 10 MB/s each way, and Jeddah 3.75.
# - quiet: 0.5 MB/s of orders are written in all. Every site can follow every write.
# - between: the wide sites write 6 MB/s, which Valletta can follow and Jeddah cannot. Jeddah reads remotely: 10
#   scans x 20 KB = 0.2 MB/s.
# - settlement: they write 12 MB/s, which neither can follow, and transactions surge. With all leaders and voters at
#   the wide sites, and each thin site following only its own orders, Jeddah takes in 30 scans x 20 KB, about 0.35
#   MB/s of those orders and 0.3 MB/s for accounts: 1.3 MB/s. It sends 40 batches x 10 KB and 200 updates: under 1
#   MB/s.
# - neighbours: Jeddah writes 2.2 MB/s of Valletta's orders. Out of Jeddah that is 63% with the rest. A leader at
#   Valletta could send two copies at once, but not five (11 MB/s); one at Hamburg fits.
name: straits-settlement
topology: ../topologies/two-straits.yaml
tables:
  order: {rows: 150000, bytes: 1000}
  acct: {rows: 120000, bytes: 64}
phases:
  - name: quiet
    seconds: 40
    streams:
      - {rate: 5000, op: get, table: order, home: own, skew: 0.8}
      - {rate: 1500, op: get, table: order, home: other, from: [hamburg, colombo, busan, oakland], skew: 0.9}
      - {rate: 300, op: multiget, table: acct, home: any, keys: 4, skew: 0.5}
      - {rate: 200, op: transfer, table: acct, home: any, keys: 2, skew: 0.3}
      - {rate: 300, op: put, table: order, home: own, from: [hamburg, colombo, busan, oakland], skew: 0.3}
      - {rate: 10, op: batch, table: order, home: any, from: [valletta, jeddah], keys: 10}
      - {rate: 20, op: scan, table: order, home: other, from: [valletta, jeddah], keys: 20}
      - {rate: 100, op: update, table: order, home: own, from: [valletta, jeddah], skew: 0.3}
  - name: between
    seconds: 25
    streams:
      - {rate: 5000, op: get, table: order, home: own, skew: 0.8}
      - {rate: 1500, op: get, table: order, home: other, from: [hamburg, colombo, busan, oakland], skew: 0.9}
      - {rate: 300, op: multiget, table: acct, home: any, keys: 4, skew: 0.5}
      - {rate: 200, op: transfer, table: acct, home: any, keys: 2, skew: 0.3}
      - {rate: 6000, op: put, table: order, home: own, from: [hamburg, colombo, busan, oakland], skew: 0.3}
      - {rate: 10, op: batch, table: order, home: any, from: [valletta, jeddah], keys: 10}
      - {rate: 20, op: scan, table: order, home: other, from: [valletta, jeddah], keys: 20}
      - {rate: 100, op: update, table: order, home: own, from: [valletta, jeddah], skew: 0.3}
  - name: settlement
    seconds: 30
    ramp: 3
    streams:
      - {rate: 5000, op: get, table: order, home: own, skew: 0.8}
      - {rate: 1500, op: get, table: order, home: other, from: [hamburg, colombo, busan, oakland], skew: 0.9}
      - {rate: 300, op: multiget, table: acct, home: any, keys: 4, skew: 0.5}
      - {rate: 1000, op: transfer, table: acct, home: any, keys: 2, skew: 0.3}
      - {rate: 12000, op: put, table: order, home: own, from: [hamburg, colombo, busan, oakland], skew: 0.3}
      - {rate: 80, op: batch, table: order, home: any, from: [valletta, jeddah], keys: 10}
      - {rate: 60, op: scan, table: order, home: other, from: [valletta, jeddah], keys: 20}
      - {rate: 400, op: update, table: order, home: own, from: [valletta, jeddah], skew: 0.3}
  - name: quiet-again
    seconds: 25
    streams:
      - {rate: 5000, op: get, table: order, home: own, skew: 0.8}
      - {rate: 1500, op: get, table: order, home: other, from: [hamburg, colombo, busan, oakland], skew: 0.9}
      - {rate: 300, op: multiget, table: acct, home: any, keys: 4, skew: 0.5}
      - {rate: 200, op: transfer, table: acct, home: any, keys: 2, skew: 0.3}
      - {rate: 300, op: put, table: order, home: own, from: [hamburg, colombo, busan, oakland], skew: 0.3}
      - {rate: 10, op: batch, table: order, home: any, from: [valletta, jeddah], keys: 10}
      - {rate: 20, op: scan, table: order, home: other, from: [valletta, jeddah], keys: 20}
      - {rate: 100, op: update, table: order, home: own, from: [valletta, jeddah], skew: 0.3}
  - name: neighbours
    seconds: 25
    streams:
      - {rate: 5000, op: get, table: order, home: own, skew: 0.8}
      - {rate: 1500, op: get, table: order, home: other, from: [hamburg, colombo, busan, oakland], skew: 0.9}
      - {rate: 300, op: multiget, table: acct, home: any, keys: 4, skew: 0.5}
      - {rate: 200, op: transfer, table: acct, home: any, keys: 2, skew: 0.3}
      - {rate: 300, op: put, table: order, home: own, from: [hamburg, colombo, busan, oakland], skew: 0.3}
      - {rate: 10, op: batch, table: order, home: any, from: [valletta, jeddah], keys: 10}
      - {rate: 20, op: scan, table: order, home: other, from: [valletta, jeddah], keys: 20}
      - {rate: 100, op: update, table: order, home: own, from: [valletta, jeddah], skew: 0.3}
      - {rate: 2200, op: put, table: order, home: valletta, from: [jeddah]}
  - name: quiet-at-last
    seconds: 35
    streams:
      - {rate: 5000, op: get, table: order, home: own, skew: 0.8}
      - {rate: 1500, op: get, table: order, home: other, from: [hamburg, colombo, busan, oakland], skew: 0.9}
      - {rate: 300, op: multiget, table: acct, home: any, keys: 4, skew: 0.5}
      - {rate: 200, op: transfer, table: acct, home: any, keys: 2, skew: 0.3}
      - {rate: 300, op: put, table: order, home: own, from: [hamburg, colombo, busan, oakland], skew: 0.3}
      - {rate: 10, op: batch, table: order, home: any, from: [valletta, jeddah], keys: 10}
      - {rate: 20, op: scan, table: order, home: other, from: [valletta, jeddah], keys: 20}
      - {rate: 100, op: update, table: order, home: own, from: [valletta, jeddah], skew: 0.3}
