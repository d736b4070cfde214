# Three well-connected sites, and a far one behind a thin link. Round trips in milliseconds.
sites: [frankfurt, dublin, virginia, perth]
rtt_ms:
  - [  0,  24,  90, 250]
  - [ 24,   0,  72, 262]
  - [ 90,  72,   0, 238]
  - [250, 262, 238,   0]
mbit: {perth: 40}
