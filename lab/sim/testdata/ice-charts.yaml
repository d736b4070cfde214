# Two wide sites rewrite charts at twice the rate of the thin link, in two bursts. Between and after those, the thin site
# reads the charts at 70% of its link, which leaves little for the copy that would end those reads.
name: ice-charts
topology: pilots-topology.yaml
tables:
  chart: {rows: 60000, bytes: 3000}
  crew: {rows: 40000, bytes: 150}
phases:
  - name: quiet
    seconds: 12
    streams:
      - &crews {rate: 1200, op: get, table: crew, home: own, skew: 0.8}
      - &shifts {rate: 80, op: update, table: crew, home: own}
      - &wide {rate: 3000, op: get, table: chart, home: any, from: [leith, vigo, gavle], skew: 0.6}
      - &few {rate: 100, op: put, table: chart, home: own, from: [leith, vigo]}
      - &glance {rate: 300, op: get, table: chart, home: other, from: [nuuk]}
  - name: rewrite
    seconds: 30
    streams: [*crews, *shifts, *wide, *glance, &many {rate: 5000, op: put, table: chart, home: own, from: [leith, vigo]}]
  - name: study
    seconds: 50
    ramp: 4
    streams: [*crews, *shifts, *wide, *few, &study {rate: 1700, op: get, table: chart, home: other, from: [nuuk]}]
  - name: rewrite-again
    seconds: 20
    streams: [*crews, *shifts, *wide, *glance, *many]
  - name: study-again
    seconds: 50
    streams: [*crews, *shifts, *wide, *few, *study]
