# Five sites, of which one near the edge has a thin link. Round trips in milliseconds.
sites: [london, toronto, burbank, wellington, mumbai]
rtt_ms:
  - [  0,  82, 138, 270, 118]
  - [ 82,   0,  62, 196, 200]
  - [138,  62,   0, 132, 236]
  - [270, 196, 132,   0, 210]
  - [118, 200, 236, 210,   0]
mbit: {burbank: 120}
