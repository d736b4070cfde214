# Bursts of 2 to 6 s at a central cap among seven sites: too short for a controller that takes its time, and with
# lulls that invite it to undo what it did. Istanbul carries 6.25 MB/s each way.
# - lull: 0.6 MB/s are written in all. Every site can follow every write.
# - burst: the others write 12 MB/s.
# - auction: Istanbul writes 3 MB/s, which six copies would make 18.
#
# One plan fits throughout. Istanbul's quotes are led from Cairo, and Istanbul reads them locally: 3 MB/s out, and 3
# back in. It lags in all other groups, and reads those remotely: 700 x 1.2 KB = 0.85 MB/s in.
name: exchange-bursts
topology: ../topologies/thin-exchange.yaml
tables:
  quote: {rows: 105000, bytes: 1200}
phases:
  - name: quiet
    seconds: 35
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 420, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: burst
    seconds: 2
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 10000, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: lull
    seconds: 8
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 420, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: burst
    seconds: 4
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 10000, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: lull
    seconds: 6
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 420, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: auction
    seconds: 3
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 420, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 2500, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: lull
    seconds: 12
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 420, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: burst
    seconds: 6
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 10000, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: auction
    seconds: 5
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 420, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 2500, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: lull
    seconds: 20
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 420, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: burst
    seconds: 3
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 10000, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: lull
    seconds: 3
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 420, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: burst
    seconds: 3
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 10000, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
  - name: quiet-again
    seconds: 35
    streams:
      - {rate: 7000, op: get, table: quote, home: own, skew: 0.9}
      - {rate: 6000, op: get, table: quote, home: other, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 1.0}
      - {rate: 700, op: get, table: quote, home: other, from: [istanbul], skew: 1.0}
      - {rate: 420, op: put, table: quote, home: own, from: [oslo, madrid, cairo, baku, nairobi, karachi], skew: 0.2}
      - {rate: 60, op: put, table: quote, home: own, from: [istanbul], skew: 0.2}
