# A thin site uploads large values in steps with no ramp, beside transfers that span all sites. Then the others do, while
# it reads them. Every phase fits if its uploads cross its link once, and it is sent only what it reads.
name: clinic-scans
topology: clinic-topology.yaml
tables:
  scan: {rows: 4000, bytes: 40000}
  bill: {rows: 80000, bytes: 64}
  note: {rows: 80000, bytes: 600}
phases:
  - name: quiet
    seconds: 25
    streams:
      - &bills {rate: 300, op: transfer, table: bill, home: any, keys: 2}
      - &notes {rate: 4000, op: get, table: note, home: own, skew: 0.9}
      - &edits {rate: 300, op: put, table: note, home: own}
      - &views {rate: 120, op: get, table: scan, home: any, skew: 0.6}
  - name: valley-uploads
    seconds: 35
    streams: [*bills, *notes, *edits, *views, &up {rate: 120, op: put, table: scan, home: own, from: [valley]}]
  - name: lull
    seconds: 20
    streams: [*bills, *notes, *edits, *views]
  - name: cities-upload
    seconds: 40
    streams: [*bills, *notes, *edits, *views, &down {rate: 450, op: put, table: scan, home: own, from: [lyon, graz, leeds]}]
  - name: all-upload
    seconds: 30
    streams: [*bills, *notes, *edits, *views, *up, *down]
  - name: quiet-again
    seconds: 40
    streams: [*bills, *notes, *edits, *views]
