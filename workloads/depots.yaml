# Seven sites of very unequal weight. Stock is moved between depots and counted across them, and the sites that read
# it are neither the writers' nearest nor simply the busiest.
name: depots
topology: ../topologies/seven-depots.yaml
tables:
  stock:   {rows: 210000, bytes: 60}
  pick:    {rows: 70000,  bytes: 700}
  catalog: {rows: 14000,  bytes: 1500}
phases:
  - name: picking
    seconds: 35
    streams:
      - {rate: 700,  op: transfer, table: stock,   home: own, keys: 2, from: [lyon, milan, jakarta]}
      - {rate: 140,  op: transfer, table: stock,   home: any, keys: 2}
      - {rate: 900,  op: multiget, table: stock,   home: any, keys: 3, skew: 0.5, from: [lyon, warsaw, manila]}
      - {rate: 800,  op: update,   table: pick,    home: own}
      - {rate: 200,  op: batch,    table: pick,    home: other, keys: 2, from: [milan]}
      - {rate: 400,  op: scan,     table: pick,    home: own, keys: 8}
      - &browse {rate: 2000, op: get, table: catalog, home: any, skew: 0.9}
      - {rate: 30,   op: batch,    table: catalog, home: any, keys: 5, from: [warsaw]}
  - name: restocking
    seconds: 35
    ramp: 6
    streams:
      - {rate: 1200, op: transfer, table: stock,   home: any, keys: 4, from: [karachi, jakarta, manila]}
      - {rate: 500,  op: multiget, table: stock,   home: any, keys: 6, from: [cairo, jakarta]}
      - {rate: 600,  op: batch,    table: pick,    home: any, keys: 3}
      - {rate: 500,  op: multiget, table: pick,    home: any, keys: 3, from: [lyon, milan, cairo]}
      - *browse
  - name: stocktaking
    seconds: 25
    streams:
      - {rate: 1500, op: multiget, table: stock,   home: any, keys: 10}
      - {rate: 200,  op: transfer, table: stock,   home: milan, span: [0.3, 0.65], keys: 2, from: [cairo]}
      - {rate: 300,  op: scan,     table: pick,    home: any, keys: 20, from: [warsaw]}
      - {rate: 300,  op: update,   table: pick,    home: any, from: [warsaw, milan]}
      - {rate: 500,  op: batch,    table: catalog, home: any, keys: 2, from: [lyon, milan]}
      - {rate: 900,  op: multiget, table: catalog, home: any, keys: 2, from: [milan, cairo, manila]}
