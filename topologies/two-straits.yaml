# Six sites. Two have thin links, of different sizes, and each is the other's nearest neighbour. Round trips in
# milliseconds.
sites: [hamburg, valletta, jeddah, colombo, busan, oakland]
rtt_ms:
  - [  0,  42,  84, 140, 230, 150]
  - [ 42,   0,  38, 110, 210, 180]
  - [ 84,  38,   0,  66, 170, 230]
  - [140, 110,  66,   0, 104, 210]
  - [230, 210, 170, 104,   0, 124]
  - [150, 180, 230, 210, 124,   0]
mbit: {valletta: 80, jeddah: 30}
