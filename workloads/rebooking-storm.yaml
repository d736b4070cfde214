# A port closes, and every region rebooks onto the same few sailings at once. Each booking takes a place by an add, and
# puts its record under its own region, so it spans two groups. The second storm fills its sailings about halfway through.
# No region's p99 should pass 400 ms, and the reads of shipments beside the storm must not suffer.
name: rebooking-storm
topology: ../topologies/five-regions.yaml
tables:
  sailing: {rows: 5000,  bytes: 200, places: 1000000}
  relief:  {rows: 15,    bytes: 200, places: 100000}
  ship:    {rows: 50000, bytes: 1000}
phases:
  - name: calm
    seconds: 20
    streams:
      - &usual {rate: 500,  op: book, table: sailing, home: any, skew: 0.9}
      - &looks {rate: 50,   op: get,  table: sailing, home: any, skew: 0.9}
      - &reads {rate: 5000, op: get,  table: ship,    home: own, skew: 0.9}
  - name: storm
    seconds: 30
    streams:
      - {rate: 20000, op: book, table: sailing, home: rotterdam, span: [0, 0.003]}
      - *usual
      - *looks
      - *reads
  - name: sell-out
    seconds: 30
    streams:
      - {rate: 20000, op: book, table: relief, home: rotterdam}
      - {rate: 20,    op: get,  table: relief, home: rotterdam}
      - *reads
  - name: calm
    seconds: 10
    streams: [*usual, *looks, *reads]
