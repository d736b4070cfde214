# Every site bids on every other's lots, in batches across groups, until one copy of the writes is twice the thinner link.
# The thin sites keep bidding and reading throughout, at a third of their links.
name: fish-auction
topology: ferry-topology.yaml
tables:
  lot: {rows: 50000, bytes: 1200}
  purse: {rows: 20000, bytes: 64}
phases:
  - name: viewing
    seconds: 15
    streams:
      - &looks {rate: 6000, op: get, table: lot, home: any, from: [oslo, porto, cork], skew: 0.7}
      - &far {rate: 1600, op: get, table: lot, home: any, from: [faroe, azores], skew: 0.7}
      - &bids {rate: 200, op: put, table: lot, home: any}
      - &pays {rate: 60, op: transfer, table: purse, home: any, keys: 2}
  - name: bidding
    seconds: 50
    ramp: 25
    streams: [*looks, *far, *bids, *pays, {rate: 2700, op: batch, keys: 3, table: lot, home: any, from: [oslo, porto, cork]}]
  - name: settling
    seconds: 45
    streams: [*looks, *far, *bids, *pays]
