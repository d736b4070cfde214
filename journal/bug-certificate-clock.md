# With certificates, a wrong wall clock keeps a node from starting

**Open.** A node whose clock is before the start of its certificate, as after a reset, exits with the advice to make a new one.

Wall clocks may be wrong by any amount, and no node should refuse work because of its own. By reading, a running node with such a clock keeps its connections, but can make no new one.

**The cause.** `network/certs` checks dates by the wall clock, and leaves `tls.Config.Time` unset.

**A fix,** not tried. Date certificates from 2026-01-01 or earlier, and check by no earlier a time. Once the node has a cluster time, check by that.

**The test.** `operating.TestAWrongWallClockDoesNotKeepANodeWithCertificatesFromServing`. It moves the certificate's dates, and not the clock.
