# A cap at the central one of three sites. Dakar must stay a voter, so the store has to leave a voter
# behind, and commit with the far majority. Dakar's link carries 7.5 MB/s each way.
# - quiet: the ends write 400 x 2 KB + 10 x 16 KB = 1 MB/s. Every site can follow every write.
# - creep: their writes rise slowly to 3,200 x 2 KB + 50 x 16 KB = 7.2 MB/s, so that the link is just too thin, and
#   its queue grows slowly.
# - flood: 12.8 MB/s. In both, the plan that fits has the ends lead and read their own rows, while Dakar lags in
#   those groups and reads them remotely: 0.8 MB/s in. It leads its own rows: 2 x 0.4 MB/s out, the ends' writes to
#   them (half of the batches, 0.8 MB/s in and 1.6 out) and their reads of them (1 MB/s out).
name: middle-voter
topology: ../topologies/thin-middle.yaml
tables:
  booking: {rows: 75000, bytes: 2000}
  purse: {rows: 60000, bytes: 64}
phases:
  - name: quiet
    seconds: 35
    streams:
      - {rate: 6000, op: get, table: booking, home: own, skew: 0.7}
      - {rate: 1000, op: get, table: booking, home: other, from: [lisbon, recife], skew: 0.9}
      - {rate: 400, op: get, table: booking, home: other, from: [dakar], skew: 0.9}
      - {rate: 400, op: put, table: booking, home: own, from: [lisbon, recife], skew: 0.4}
      - {rate: 10, op: batch, table: booking, home: other, from: [lisbon, recife], keys: 8}
      - {rate: 200, op: update, table: booking, home: own, from: [dakar]}
      - {rate: 300, op: transfer, table: purse, home: any, keys: 2, skew: 0.3}
  - name: creep
    seconds: 40
    ramp: 15
    streams:
      - {rate: 6000, op: get, table: booking, home: own, skew: 0.7}
      - {rate: 1000, op: get, table: booking, home: other, from: [lisbon, recife], skew: 0.9}
      - {rate: 400, op: get, table: booking, home: other, from: [dakar], skew: 0.9}
      - {rate: 3200, op: put, table: booking, home: own, from: [lisbon, recife], skew: 0.4}
      - {rate: 50, op: batch, table: booking, home: other, from: [lisbon, recife], keys: 8}
      - {rate: 200, op: update, table: booking, home: own, from: [dakar]}
      - {rate: 300, op: transfer, table: purse, home: any, keys: 2, skew: 0.3}
  - name: quiet-again
    seconds: 25
    streams:
      - {rate: 6000, op: get, table: booking, home: own, skew: 0.7}
      - {rate: 1000, op: get, table: booking, home: other, from: [lisbon, recife], skew: 0.9}
      - {rate: 400, op: get, table: booking, home: other, from: [dakar], skew: 0.9}
      - {rate: 400, op: put, table: booking, home: own, from: [lisbon, recife], skew: 0.4}
      - {rate: 10, op: batch, table: booking, home: other, from: [lisbon, recife], keys: 8}
      - {rate: 200, op: update, table: booking, home: own, from: [dakar]}
      - {rate: 300, op: transfer, table: purse, home: any, keys: 2, skew: 0.3}
  - name: flood
    seconds: 30
    streams:
      - {rate: 6000, op: get, table: booking, home: own, skew: 0.7}
      - {rate: 1000, op: get, table: booking, home: other, from: [lisbon, recife], skew: 0.9}
      - {rate: 400, op: get, table: booking, home: other, from: [dakar], skew: 0.9}
      - {rate: 5600, op: put, table: booking, home: own, from: [lisbon, recife], skew: 0.4}
      - {rate: 100, op: batch, table: booking, home: other, from: [lisbon, recife], keys: 8}
      - {rate: 200, op: update, table: booking, home: own, from: [dakar]}
      - {rate: 300, op: transfer, table: purse, home: any, keys: 2, skew: 0.3}
  - name: quiet-at-last
    seconds: 35
    streams:
      - {rate: 6000, op: get, table: booking, home: own, skew: 0.7}
      - {rate: 1000, op: get, table: booking, home: other, from: [lisbon, recife], skew: 0.9}
      - {rate: 400, op: get, table: booking, home: other, from: [dakar], skew: 0.9}
      - {rate: 400, op: put, table: booking, home: own, from: [lisbon, recife], skew: 0.4}
      - {rate: 10, op: batch, table: booking, home: other, from: [lisbon, recife], keys: 8}
      - {rate: 200, op: update, table: booking, home: own, from: [dakar]}
      - {rate: 300, op: transfer, table: purse, home: any, keys: 2, skew: 0.3}
