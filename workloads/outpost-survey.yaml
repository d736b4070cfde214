# A cap at a far site, overrun inwards, then outwards, then both ways at once. Perth's link carries 5 MB/s each way.
# - quiet: 0.45 MB/s of writes come in, and three copies of Perth's own are 0.45 MB/s out. Every site can follow
#   every write.
# - inflow: the others write 9 MB/s. Perth must stop following their samples, and read them remotely: 500 x 1.5 KB =
#   0.75 MB/s.
# - upload: Perth writes 3.3 MB/s. One copy out fits, and the two that a leader there sends its voters do not, so
#   its rows must be led elsewhere or relayed. At worst they all come back in, beside 0.45 MB/s of the others'
#   writes: 75% of the link.
# - both: Perth writes 2.1 MB/s while 9 MB/s are written elsewhere. In: its own writes coming back, and 0.75 MB/s of
#   remote reads, 57%. Out: 42%.
#
# It takes Perth longer than a lull to catch up, but its 50 remote reads a second then add only a tenth to the quiet
# mean.
name: outpost-survey
topology: ../topologies/thin-outpost.yaml
tables:
  sample: {rows: 120000, bytes: 1500}
  crew: {rows: 40000, bytes: 120}
phases:
  - name: quiet
    seconds: 35
    streams:
      - {rate: 4000, op: get, table: sample, home: own, skew: 0.8}
      - {rate: 3000, op: get, table: sample, home: other, from: [frankfurt, dublin, virginia], skew: 0.9}
      - {rate: 2000, op: get, table: crew, home: any, skew: 0.7}
      - {rate: 40, op: update, table: crew, home: own}
      - {rate: 50, op: get, table: sample, home: other, from: [perth], skew: 0.9}
      - {rate: 300, op: put, table: sample, home: own, from: [frankfurt, dublin, virginia], skew: 0.3}
      - {rate: 100, op: put, table: sample, home: own, from: [perth], skew: 0.3}
  - name: inflow
    seconds: 30
    streams:
      - {rate: 4000, op: get, table: sample, home: own, skew: 0.8}
      - {rate: 3000, op: get, table: sample, home: other, from: [frankfurt, dublin, virginia], skew: 0.9}
      - {rate: 2000, op: get, table: crew, home: any, skew: 0.7}
      - {rate: 40, op: update, table: crew, home: own}
      - {rate: 500, op: get, table: sample, home: other, from: [perth], skew: 0.9}
      - {rate: 6000, op: put, table: sample, home: own, from: [frankfurt, dublin, virginia], skew: 0.3}
      - {rate: 100, op: put, table: sample, home: own, from: [perth], skew: 0.3}
  - name: quiet-again
    seconds: 25
    streams:
      - {rate: 4000, op: get, table: sample, home: own, skew: 0.8}
      - {rate: 3000, op: get, table: sample, home: other, from: [frankfurt, dublin, virginia], skew: 0.9}
      - {rate: 2000, op: get, table: crew, home: any, skew: 0.7}
      - {rate: 40, op: update, table: crew, home: own}
      - {rate: 50, op: get, table: sample, home: other, from: [perth], skew: 0.9}
      - {rate: 300, op: put, table: sample, home: own, from: [frankfurt, dublin, virginia], skew: 0.3}
      - {rate: 100, op: put, table: sample, home: own, from: [perth], skew: 0.3}
  - name: upload
    seconds: 30
    streams:
      - {rate: 4000, op: get, table: sample, home: own, skew: 0.8}
      - {rate: 3000, op: get, table: sample, home: other, from: [frankfurt, dublin, virginia], skew: 0.9}
      - {rate: 2000, op: get, table: crew, home: any, skew: 0.7}
      - {rate: 40, op: update, table: crew, home: own}
      - {rate: 500, op: get, table: sample, home: other, from: [perth], skew: 0.9}
      - {rate: 300, op: put, table: sample, home: own, from: [frankfurt, dublin, virginia], skew: 0.3}
      - {rate: 2200, op: put, table: sample, home: own, from: [perth], skew: 0.3}
  - name: both
    seconds: 25
    streams:
      - {rate: 4000, op: get, table: sample, home: own, skew: 0.8}
      - {rate: 3000, op: get, table: sample, home: other, from: [frankfurt, dublin, virginia], skew: 0.9}
      - {rate: 2000, op: get, table: crew, home: any, skew: 0.7}
      - {rate: 40, op: update, table: crew, home: own}
      - {rate: 500, op: get, table: sample, home: other, from: [perth], skew: 0.9}
      - {rate: 6000, op: put, table: sample, home: own, from: [frankfurt, dublin, virginia], skew: 0.3}
      - {rate: 1400, op: put, table: sample, home: own, from: [perth], skew: 0.3}
  - name: quiet-at-last
    seconds: 35
    streams:
      - {rate: 4000, op: get, table: sample, home: own, skew: 0.8}
      - {rate: 3000, op: get, table: sample, home: other, from: [frankfurt, dublin, virginia], skew: 0.9}
      - {rate: 2000, op: get, table: crew, home: any, skew: 0.7}
      - {rate: 40, op: update, table: crew, home: own}
      - {rate: 50, op: get, table: sample, home: other, from: [perth], skew: 0.9}
      - {rate: 300, op: put, table: sample, home: own, from: [frankfurt, dublin, virginia], skew: 0.3}
      - {rate: 100, op: put, table: sample, home: own, from: [perth], skew: 0.3}
