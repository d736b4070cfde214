# Six sites along a line, at low rates. Transactions come from both ends, so many plans nearly tie, and groups that
# break the ties differently make every transaction wait for the worst of them.
name: couriers
topology: ../topologies/silk-road.yaml
tables:
  purse:  {rows: 120000, bytes: 48}
  parcel: {rows: 60000,  bytes: 900}
phases:
  - name: both-ends
    seconds: 30
    streams:
      - {rate: 400, op: transfer, table: purse,  home: any, keys: 3, from: [x, xi, ka, kashgar]}
      - {rate: 300, op: multiget, table: purse,  home: any, keys: 5}
      - {rate: 300, op: put,      table: parcel, home: own}
      - {rate: 300, op: batch,    table: parcel, home: any, keys: 4, from: [xian, k]}
      - {rate: 400, op: get,      table: parcel, home: own, skew: 0.8}
  - name: at-home
    seconds: 30
    streams:
      - {rate: 500, op: transfer, table: purse,  home: own, keys: 2}
      - {rate: 60,  op: transfer, table: purse,  home: any, keys: 2}
      - {rate: 100, op: multiget, table: purse,  home: any, keys: 4, from: [k]}
      - {rate: 400, op: update,   table: parcel, home: own}
      - {rate: 400, op: multiget, table: parcel, home: other, keys: 3}
  - name: eastern-fair
    seconds: 30
    ramp: 4
    streams:
      - {rate: 500, op: transfer, table: purse,  home: any, keys: 2, from: [x, xi]}
      - {rate: 200, op: transfer, table: purse,  home: own, keys: 2}
      - {rate: 400, op: multiget, table: purse,  home: any, keys: 6, from: [x, xian, kashgar]}
      - {rate: 400, op: batch,    table: parcel, home: any, keys: 3, from: [x, kashgar]}
      - {rate: 200, op: scan,     table: parcel, home: any, keys: 10}
