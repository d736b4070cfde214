# Four sites, of which a far one has a thin link. Round trips in milliseconds.
sites: [leith, vigo, gavle, nuuk]
rtt_ms:
  - [  0,  38,  32, 110]
  - [ 38,   0,  56, 130]
  - [ 32,  56,   0, 120]
  - [110, 130, 120,   0]
mbit: {nuuk: 60}
