# Seven sites: a triangle, a pair, and two that lie between them.
sites: [lyon, milan, warsaw, cairo, karachi, jakarta, manila]
rtt_ms:
  - [  0,  20,  35,  60, 110, 150, 150]
  - [ 20,   0,  30,  50, 100, 145, 150]
  - [ 35,  30,   0,  65,  95, 145, 150]
  - [ 60,  50,  65,   0,  60, 120, 135]
  - [110, 100,  95,  60,   0,  70,  85]
  - [150, 145, 145, 120,  70,   0,  40]
  - [150, 150, 150, 135,  85,  40,   0]
