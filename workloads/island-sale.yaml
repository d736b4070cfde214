# A thin site that reads far more than its link could carry, so that giving up its replicas is the collapse and not
# the cure. Kingston carries 6.25 MB/s each way.
# - quiet: its reads of the catalogue would be 3.2 MB/s if they were remote, and of its own stock 4. So it must be
#   reading one of them locally by the end of the load. It can follow all the writes, which are 1.3 MB/s.
# - sale: they would be 24 MB/s. It must follow the catalogue, whose writes are 1.2 MB/s, and read it locally.
# - sale-and-clicks: the others also write 10 MB/s of clicks. It must lag in those, and in nothing else: 1.2 MB/s of
#   catalogue, and 0.2 MB/s of remote reads of clicks.
# - stocktaking: the others read 12 MB/s of Kingston's stock, so they must read from their own replicas. Three
#   copies of its writes are 0.9 MB/s out.
name: island-sale
topology: ../topologies/thin-island.yaml
tables:
  catalogue: {rows: 12000, bytes: 4000}
  clicks: {rows: 40000, bytes: 2000}
  stock: {rows: 12000, bytes: 2000}
phases:
  - name: quiet
    seconds: 40
    streams:
      - {rate: 800, op: get, table: catalogue, home: other, from: [kingston], skew: 0.3}
      - {rate: 1500, op: get, table: catalogue, home: any, from: [miami, bogota, seville], skew: 0.6}
      - {rate: 100, op: put, table: catalogue, home: own, from: [miami, bogota, seville]}
      - {rate: 300, op: put, table: clicks, home: own, from: [miami, bogota, seville]}
      - {rate: 1500, op: get, table: clicks, home: other, from: [miami, bogota, seville], skew: 0.9}
      - {rate: 100, op: get, table: clicks, home: other, from: [kingston], skew: 0.9}
      - {rate: 200, op: get, table: stock, home: kingston, from: [miami, bogota, seville], skew: 0.5}
      - {rate: 2000, op: get, table: stock, home: own, from: [kingston], skew: 0.5}
      - {rate: 150, op: update, table: stock, home: own, from: [kingston]}
  - name: sale
    seconds: 20
    ramp: 5
    streams:
      - {rate: 6000, op: get, table: catalogue, home: other, from: [kingston], skew: 0.3}
      - {rate: 1500, op: get, table: catalogue, home: any, from: [miami, bogota, seville], skew: 0.6}
      - {rate: 300, op: put, table: catalogue, home: own, from: [miami, bogota, seville]}
      - {rate: 300, op: put, table: clicks, home: own, from: [miami, bogota, seville]}
      - {rate: 1500, op: get, table: clicks, home: other, from: [miami, bogota, seville], skew: 0.9}
      - {rate: 100, op: get, table: clicks, home: other, from: [kingston], skew: 0.9}
      - {rate: 200, op: get, table: stock, home: kingston, from: [miami, bogota, seville], skew: 0.5}
      - {rate: 2000, op: get, table: stock, home: own, from: [kingston], skew: 0.5}
      - {rate: 150, op: update, table: stock, home: own, from: [kingston]}
  - name: sale-and-clicks
    seconds: 35
    streams:
      - {rate: 6000, op: get, table: catalogue, home: other, from: [kingston], skew: 0.3}
      - {rate: 1500, op: get, table: catalogue, home: any, from: [miami, bogota, seville], skew: 0.6}
      - {rate: 300, op: put, table: catalogue, home: own, from: [miami, bogota, seville]}
      - {rate: 5000, op: put, table: clicks, home: own, from: [miami, bogota, seville]}
      - {rate: 1500, op: get, table: clicks, home: other, from: [miami, bogota, seville], skew: 0.9}
      - {rate: 100, op: get, table: clicks, home: other, from: [kingston], skew: 0.9}
      - {rate: 200, op: get, table: stock, home: kingston, from: [miami, bogota, seville], skew: 0.5}
      - {rate: 2000, op: get, table: stock, home: own, from: [kingston], skew: 0.5}
      - {rate: 150, op: update, table: stock, home: own, from: [kingston]}
  - name: quiet-again
    seconds: 25
    streams:
      - {rate: 800, op: get, table: catalogue, home: other, from: [kingston], skew: 0.3}
      - {rate: 1500, op: get, table: catalogue, home: any, from: [miami, bogota, seville], skew: 0.6}
      - {rate: 100, op: put, table: catalogue, home: own, from: [miami, bogota, seville]}
      - {rate: 300, op: put, table: clicks, home: own, from: [miami, bogota, seville]}
      - {rate: 1500, op: get, table: clicks, home: other, from: [miami, bogota, seville], skew: 0.9}
      - {rate: 100, op: get, table: clicks, home: other, from: [kingston], skew: 0.9}
      - {rate: 200, op: get, table: stock, home: kingston, from: [miami, bogota, seville], skew: 0.5}
      - {rate: 2000, op: get, table: stock, home: own, from: [kingston], skew: 0.5}
      - {rate: 150, op: update, table: stock, home: own, from: [kingston]}
  - name: stocktaking
    seconds: 25
    ramp: 3
    streams:
      - {rate: 800, op: get, table: catalogue, home: other, from: [kingston], skew: 0.3}
      - {rate: 1500, op: get, table: catalogue, home: any, from: [miami, bogota, seville], skew: 0.6}
      - {rate: 100, op: put, table: catalogue, home: own, from: [miami, bogota, seville]}
      - {rate: 300, op: put, table: clicks, home: own, from: [miami, bogota, seville]}
      - {rate: 1500, op: get, table: clicks, home: other, from: [miami, bogota, seville], skew: 0.9}
      - {rate: 100, op: get, table: clicks, home: other, from: [kingston], skew: 0.9}
      - {rate: 6000, op: get, table: stock, home: kingston, from: [miami, bogota, seville], skew: 0.5}
      - {rate: 2000, op: get, table: stock, home: own, from: [kingston], skew: 0.5}
      - {rate: 150, op: update, table: stock, home: own, from: [kingston]}
  - name: quiet-at-last
    seconds: 30
    streams:
      - {rate: 800, op: get, table: catalogue, home: other, from: [kingston], skew: 0.3}
      - {rate: 1500, op: get, table: catalogue, home: any, from: [miami, bogota, seville], skew: 0.6}
      - {rate: 100, op: put, table: catalogue, home: own, from: [miami, bogota, seville]}
      - {rate: 300, op: put, table: clicks, home: own, from: [miami, bogota, seville]}
      - {rate: 1500, op: get, table: clicks, home: other, from: [miami, bogota, seville], skew: 0.9}
      - {rate: 100, op: get, table: clicks, home: other, from: [kingston], skew: 0.9}
      - {rate: 200, op: get, table: stock, home: kingston, from: [miami, bogota, seville], skew: 0.5}
      - {rate: 2000, op: get, table: stock, home: own, from: [kingston], skew: 0.5}
      - {rate: 150, op: update, table: stock, home: own, from: [kingston]}
