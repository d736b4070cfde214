# Five sites, two of which have thin links of different sizes. Round trips in milliseconds.
sites: [oslo, porto, cork, faroe, azores]
rtt_ms:
  - [  0,  58,  34,  40,  92]
  - [ 58,   0,  44,  76,  38]
  - [ 34,  44,   0,  36,  66]
  - [ 40,  76,  36,   0, 104]
  - [ 92,  38,  66, 104,   0]
mbit: {faroe: 40, azores: 80}
