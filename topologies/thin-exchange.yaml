# Seven sites around an exchange that has a thin link. Round trips in milliseconds.
sites: [istanbul, oslo, madrid, cairo, baku, nairobi, karachi]
rtt_ms:
  - [  0,  52,  58,  30,  34,  96,  78]
  - [ 52,   0,  56,  80,  78, 150, 124]
  - [ 58,  56,   0,  66,  90, 132, 134]
  - [ 30,  80,  66,   0,  62,  72,  84]
  - [ 34,  78,  90,  62,   0, 124,  54]
  - [ 96, 150, 132,  72, 124,   0, 110]
  - [ 78, 124, 134,  84,  54, 110,   0]
mbit: {istanbul: 50}
