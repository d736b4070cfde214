# Four sites, of which a near one is thin. Round trips in milliseconds.
sites: [lyon, graz, leeds, valley]
rtt_ms:
  - [ 0, 26, 30, 18]
  - [26,  0, 44, 22]
  - [30, 44,  0, 42]
  - [18, 22, 42,  0]
mbit: {valley: 60}
