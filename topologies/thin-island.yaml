# Four sites, of which an island, near to two of the others, has a thin link. Round trips in milliseconds.
sites: [miami, kingston, bogota, seville]
rtt_ms:
  - [  0,  26,  48, 112]
  - [ 26,   0,  32, 134]
  - [ 48,  32,   0, 150]
  - [112, 134, 150,   0]
mbit: {kingston: 50}
