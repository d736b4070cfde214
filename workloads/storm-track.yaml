# A hot range that moves: along one site's rows, then to another site, where its traffic turns to writes.
# Cuts made for one phase are wrong for the next, and the ranges left behind go cold.
name: storm-track
topology: ../topologies/seven-ports.yaml
tables:
  vessel: {rows: 350000, bytes: 400}
phases:
  - name: calm
    seconds: 30
    streams:
      - &reads  {rate: 14000, op: get, table: vessel, home: own, skew: 0.8}
      - &writes {rate: 1400,  op: put, table: vessel, home: own, skew: 0.3}
  - name: landfall
    seconds: 40
    ramp: 5
    streams:
      - *reads
      - *writes
      - {rate: 21000, op: get, table: vessel, home: busan, span: [0.05, 0.15], skew: 0.8}
      - {rate: 300,   op: put, table: vessel, home: busan, span: [0.05, 0.15], from: [busan]}
  - name: up-the-coast
    seconds: 40
    ramp: 5
    streams:
      - *reads
      - *writes
      - {rate: 21000, op: get, table: vessel, home: busan, span: [0.12, 0.37], skew: 0.8}
      - {rate: 300,   op: put, table: vessel, home: busan, span: [0.12, 0.37], from: [busan]}
  - name: rerouting
    seconds: 40
    streams:
      - *reads
      - *writes
      - {rate: 6000, op: put, table: vessel, home: yokohama, span: [0.7, 0.8], from: [hamburg, valencia]}
      - {rate: 3000, op: get, table: vessel, home: yokohama, span: [0.7, 0.8], from: [hamburg, valencia]}
  - name: clearing
    seconds: 30
    streams: [*reads, *writes]
