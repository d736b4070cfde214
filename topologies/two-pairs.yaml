# An even number of sites, in two pairs far apart, so that neither pair is a majority.
sites: [eu-west-1, eu-west-2, us-east-1, us-east-2]
rtt_ms:
  - [  0,  22,  76,  98]
  - [ 22,   0,  88, 104]
  - [ 76,  88,   0,  30]
  - [ 98, 104,  30,   0]
