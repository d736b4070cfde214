# Locality that the keys' prefixes do not show: slices of one site's rows belong to other sites, with
# edges at no round number, and change hands. The rates are low, so evidence comes slowly.
name: caravan
topology: ../topologies/silk-road.yaml
tables:
  c:  {rows: 120000, bytes: 150}
  c2: {rows: 6000,   bytes: 6000}
phases:
  - name: eastward
    seconds: 30
    streams:
      - {rate: 600, op: update, table: c, home: xian, span: [0, 0.137],     from: [x]}
      - {rate: 600, op: put,    table: c, home: xian, span: [0.137, 0.611], from: [kashgar], skew: 0.7}
      - {rate: 900, op: get,    table: c, home: xian, span: [0.611, 1]}
      - &west {rate: 1200, op: get, table: c2, home: any, from: [x, xi, xian], skew: 0.8}
      - &edit {rate: 200,  op: put, table: c2, home: any, from: [xi]}
      - &home {rate: 300,  op: put, table: c,  home: own, from: [x, xi, k, ka, kashgar]}
  - name: westward
    seconds: 30
    streams:
      - {rate: 600, op: update, table: c, home: xian, span: [0, 0.413],     from: [ka]}
      - {rate: 900, op: get,    table: c, home: xian, span: [0.413, 0.779]}
      - {rate: 600, op: put,    table: c, home: xian, span: [0.779, 1],     from: [xi], skew: 0.7}
      - *west
      - *edit
      - *home
  - name: market
    seconds: 30
    ramp: 8
    streams:
      - {rate: 3000, op: get, table: c,  home: any, skew: 0.9}
      - {rate: 150,  op: put, table: c,  home: any}
      - {rate: 800,  op: get, table: c2, home: any, from: [ka, kashgar], skew: 0.8}
      - {rate: 400,  op: put, table: c2, home: any, from: [ka, kashgar]}
