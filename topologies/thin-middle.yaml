# Three sites in a line, with a thin link at the middle one. Every site votes, and the quick majority always
# includes Dakar. Round trips in milliseconds.
sites: [lisbon, dakar, recife]
rtt_ms:
  - [  0,  44,  96]
  - [ 44,   0,  56]
  - [ 96,  56,   0]
mbit: {dakar: 60}
