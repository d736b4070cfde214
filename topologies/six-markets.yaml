# Six sites: a close pair, a looser pair, and two that stand alone. No site is near a majority.
sites: [frankfurt, london, chicago, toronto, saopaulo, tokyo]
rtt_ms:
  - [  0,  20, 105, 100, 150, 150]
  - [ 20,   0,  90,  85, 145, 150]
  - [105,  90,   0,  30, 125, 120]
  - [100,  85,  30,   0, 120, 135]
  - [150, 145, 125, 120,   0, 150]
  - [150, 150, 120, 135, 150,   0]
