# Six sites along a line, with names that are prefixes of one another.
sites: [x, xi, xian, k, ka, kashgar]
rtt_ms:
  - [  0,  25,  55,  80, 115, 150]
  - [ 25,   0,  30,  60,  95, 125]
  - [ 55,  30,   0,  35,  65, 100]
  - [ 80,  60,  35,   0,  40,  70]
  - [115,  95,  65,  40,   0,  30]
  - [150, 125, 100,  70,  30,   0]
