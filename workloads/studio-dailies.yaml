# Values of 50 and 500 KB share a thin link with small ones that must not wait behind them. One frame holds
# Burbank's 15 MB/s for 33 ms. Operations are few, so a store that counts them and not their bytes sees no surge at
# all.
# - quiet: 3 MB/s are written elsewhere. Every site can follow every write.
# - render: 40 frames and 200 stills a second are 30 MB/s. Burbank must lag in those groups, and read remotely: 4
#   frames and 8 stills, 2.4 MB/s.
# - deliver: Burbank writes 20 frames a second, 10 MB/s. They fit once, so they must be led elsewhere or relayed. If
#   they come back in beside the others' 3 MB/s, that is 87%; reading its 4 frames a second remotely takes only 2
#   MB/s.
name: studio-dailies
topology: ../topologies/thin-studio.yaml
tables:
  frame: {rows: 400, bytes: 500000}
  still: {rows: 2000, bytes: 50000}
  cue: {rows: 50000, bytes: 100}
phases:
  - name: quiet
    seconds: 40
    streams:
      - {rate: 5000, op: get, table: cue, home: any, skew: 0.9}
      - {rate: 300, op: put, table: cue, home: own, skew: 0.4}
      - {rate: 400, op: get, table: still, home: own, skew: 0.8}
      - {rate: 40, op: get, table: still, home: other, skew: 0.8}
      - {rate: 20, op: put, table: still, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 20, op: get, table: frame, home: own, skew: 0.6}
      - {rate: 4, op: put, table: frame, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 1, op: put, table: frame, home: own, from: [burbank]}
      - {rate: 1, op: get, table: frame, home: other, from: [burbank]}
  - name: render
    seconds: 30
    streams:
      - {rate: 5000, op: get, table: cue, home: any, skew: 0.9}
      - {rate: 300, op: put, table: cue, home: own, skew: 0.4}
      - {rate: 400, op: get, table: still, home: own, skew: 0.8}
      - {rate: 40, op: get, table: still, home: other, skew: 0.8}
      - {rate: 200, op: put, table: still, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 20, op: get, table: frame, home: own, skew: 0.6}
      - {rate: 40, op: put, table: frame, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 1, op: put, table: frame, home: own, from: [burbank]}
      - {rate: 4, op: get, table: frame, home: other, from: [burbank]}
  - name: quiet-again
    seconds: 30
    streams:
      - {rate: 5000, op: get, table: cue, home: any, skew: 0.9}
      - {rate: 300, op: put, table: cue, home: own, skew: 0.4}
      - {rate: 400, op: get, table: still, home: own, skew: 0.8}
      - {rate: 40, op: get, table: still, home: other, skew: 0.8}
      - {rate: 20, op: put, table: still, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 20, op: get, table: frame, home: own, skew: 0.6}
      - {rate: 4, op: put, table: frame, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 1, op: put, table: frame, home: own, from: [burbank]}
      - {rate: 1, op: get, table: frame, home: other, from: [burbank]}
  - name: deliver
    seconds: 30
    streams:
      - {rate: 5000, op: get, table: cue, home: any, skew: 0.9}
      - {rate: 300, op: put, table: cue, home: own, skew: 0.4}
      - {rate: 400, op: get, table: still, home: own, skew: 0.8}
      - {rate: 40, op: get, table: still, home: other, skew: 0.8}
      - {rate: 20, op: put, table: still, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 20, op: get, table: frame, home: own, skew: 0.6}
      - {rate: 4, op: put, table: frame, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 20, op: put, table: frame, home: own, from: [burbank]}
      - {rate: 1, op: get, table: frame, home: other, from: [burbank]}
  - name: quiet-at-last
    seconds: 35
    streams:
      - {rate: 5000, op: get, table: cue, home: any, skew: 0.9}
      - {rate: 300, op: put, table: cue, home: own, skew: 0.4}
      - {rate: 400, op: get, table: still, home: own, skew: 0.8}
      - {rate: 40, op: get, table: still, home: other, skew: 0.8}
      - {rate: 20, op: put, table: still, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 20, op: get, table: frame, home: own, skew: 0.6}
      - {rate: 4, op: put, table: frame, home: own, from: [london, toronto, wellington, mumbai]}
      - {rate: 1, op: put, table: frame, home: own, from: [burbank]}
      - {rate: 1, op: get, table: frame, home: other, from: [burbank]}
