# Packet loss costs a lightly used link over 1.7 times the bytes

**Open.** A model that checked the promises found it. No fix has been tried.

**How it shows.** On real processes, 5% loss took 2.2 to 2.4 times the bytes at 300 puts of 1 KB a second, and 1.58 times at 1,500.

**The cause,** from reading. A light link makes short blocks, and each still gets whole shards of parity (`network/fec/code.go`). Longer blocks would delay each repair.

**Test.** `fec.TestLossCostsALightLinkNoMoreThanABusyOne`, which is marked. It takes 1.9 times the bytes at 100 packets a second. At 300 its rig takes only 1.6.
