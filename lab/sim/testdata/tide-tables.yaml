# One site overwrites a small table for minutes, faster than either thin link carries, while every site reads it. One
# connection fills each link. Every phase fits if the thin sites read that table remotely.
name: tide-tables
topology: ferry-topology.yaml
tables:
  tide: {rows: 40000, bytes: 8000}
  berth: {rows: 50000, bytes: 200}
phases:
  - name: quiet
    seconds: 15
    streams:
      - &berths {rate: 1000, op: get, table: berth, home: own, skew: 0.8}
      - &moves {rate: 100, op: update, table: berth, home: own}
      - &tides {rate: 1500, op: get, table: tide, home: cork, skew: 0.7}
      - &few {rate: 20, op: put, table: tide, home: cork, from: [cork]}
  - name: recompute
    seconds: 150
    streams: [*berths, *moves, *tides, {rate: 1400, op: put, table: tide, home: cork, from: [cork]}]
  - name: quiet-again
    seconds: 40
    streams: [*berths, *moves, *tides, *few]
