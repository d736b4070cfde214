# Values from 24 bytes to 200 KB on the same links. Large writes must not hold up the small operations
# beside them, and a plan that suits a table's mix may not suit its bytes.
name: parcels-and-scans
topology: ../topologies/seven-ports.yaml
tables:
  beacon:   {rows: 700000, bytes: 24}
  manifest: {rows: 35000,  bytes: 8000}
  xray:     {rows: 1400,   bytes: 200000}
phases:
  - name: small
    seconds: 40
    streams:
      - &pings  {rate: 7000, op: put,      table: beacon,   home: own}
      - &tracks {rate: 7000, op: get,      table: beacon,   home: own, skew: 0.6}
      - &papers {rate: 700,  op: multiget, table: manifest, home: any, keys: 3, skew: 0.9}
  - name: inspection
    seconds: 50
    ramp: 10
    streams:
      - *pings
      - *tracks
      - *papers
      - {rate: 100, op: put,   table: xray,     home: own, from: [hamburg, busan]}
      - {rate: 140, op: get,   table: xray,     home: hamburg, skew: 0.7}
      - {rate: 70,  op: batch, table: manifest, home: own, keys: 16}
  - name: small-again
    seconds: 30
    streams: [*pings, *tracks, *papers]
