# Seven sites in three clusters, so that no site has a majority nearby. One is behind a thin link.
sites: [hamburg, valencia, houston, santos, mumbai, busan, yokohama]
rtt_ms:
  - [  0,  35, 110, 150, 115, 150, 150]
  - [ 35,   0, 115, 130, 105, 150, 150]
  - [110, 115,   0, 105, 150, 140, 125]
  - [150, 130, 105,   0, 150, 150, 150]
  - [115, 105, 150, 150,   0, 100, 110]
  - [150, 150, 140, 150, 100,   0,  25]
  - [150, 150, 125, 150, 110,  25,   0]
mbit: {santos: 400}
