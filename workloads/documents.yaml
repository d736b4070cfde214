# The same small operations three times: alone, beside 49 KB documents, and alone again. Their latencies should not
# change. The documents come to 10 MB written and 25 MB read a second; the writes are twice Harbourline's.
name: documents
topology: ../topologies/five-regions.yaml
tables:
  doc:  {rows: 2500,  bytes: 49000}
  ship: {rows: 50000, bytes: 200}
phases:
  - name: settle
    seconds: 20
    streams:
      - &reads  {rate: 3000, op: get, table: ship, home: own, skew: 0.7}
      - &writes {rate: 600,  op: put, table: ship, home: own}
      - {rate: 100, op: get, table: doc, home: own}
      - {rate: 40,  op: put, table: doc, home: own}
  - name: alone
    seconds: 20
    streams: [*reads, *writes]
  - name: beside
    seconds: 40
    streams:
      - *reads
      - *writes
      - {rate: 500, op: get, table: doc, home: own}
      - {rate: 200, op: put, table: doc, home: own}
  - name: alone-again
    seconds: 15
    streams: [*reads, *writes]
