# The thin site uploads large soundings at 60% of its link, while a wide site's writes come to exceed the other direction.
name: survey-upload
topology: pilots-topology.yaml
tables:
  sounding: {rows: 4000, bytes: 30000}
  notice: {rows: 60000, bytes: 1000}
phases:
  - name: quiet
    seconds: 12
    streams:
      - &notices {rate: 5000, op: get, table: notice, home: any, skew: 0.8}
      - &own {rate: 30, op: get, table: sounding, home: own}
      - &few {rate: 100, op: put, table: notice, home: own}
  - name: upload
    seconds: 30
    streams: [*notices, *own, *few, &upload {rate: 150, op: put, table: sounding, home: nuuk, from: [nuuk]}]
  - name: both
    seconds: 40
    streams: [*notices, *own, *few, *upload, {rate: 9000, op: put, table: notice, home: gavle, from: [gavle]}]
  - name: quiet-again
    seconds: 40
    streams: [*notices, *own, *few]
