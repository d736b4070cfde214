# Six sites, and most operations span several keys. Each site has its own rows, which it mostly uses alone, while
# transactions from a few sites reach across all of them. So no group's own traffic shows the best plan for it.
name: exchange
topology: ../topologies/six-markets.yaml
tables:
  position: {rows: 180000, bytes: 80}
  order:    {rows: 120000, bytes: 400}
  price:    {rows: 6000,   bytes: 200}
phases:
  - name: europe-opens
    seconds: 30
    streams:
      - {rate: 900,  op: transfer, table: position, home: any, keys: 2, from: [frankfurt, london]}
      - {rate: 150,  op: transfer, table: position, home: own, keys: 2}
      - {rate: 500,  op: multiget, table: position, home: any, keys: 5, from: [frankfurt, london, chicago]}
      - {rate: 700,  op: batch,    table: order,    home: own, keys: 3}
      - {rate: 500,  op: scan,     table: order,    home: own, keys: 12}
      - &prices {rate: 1500, op: multiget, table: price, home: any, keys: 4, skew: 0.7}
      - {rate: 40,   op: update,   table: price,    home: any, from: [london]}
  - name: overlap
    seconds: 30
    ramp: 5
    streams:
      - {rate: 1000, op: transfer, table: position, home: any, keys: 3, from: [london, chicago, toronto]}
      - {rate: 600,  op: multiget, table: position, home: any, keys: 4}
      - {rate: 400,  op: get,      table: position, home: own, skew: 0.6}
      - {rate: 600,  op: batch,    table: order,    home: any, keys: 4, from: [chicago, toronto]}
      - {rate: 300,  op: update,   table: order,    home: own}
      - {rate: 300,  op: scan,     table: order,    home: other, keys: 12}
      - *prices
      - {rate: 40,   op: update,   table: price,    home: any, from: [chicago]}
  - name: reconciliation
    seconds: 30
    streams:
      - {rate: 1600, op: multiget, table: position, home: any, keys: 8, from: [frankfurt, toronto, tokyo]}
      - {rate: 250,  op: transfer, table: position, home: other, keys: 2, from: [tokyo]}
      - {rate: 500,  op: batch,    table: order,    home: other, keys: 3, from: [saopaulo, tokyo]}
      - {rate: 700,  op: multiget, table: order,    home: any, keys: 3, from: [tokyo]}
      - {rate: 200,  op: update,   table: order,    home: own}
      - *prices
