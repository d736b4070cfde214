# Unread JSON answers were not counted against memory

**Fixed.** An answer of the gateway is counted until its handler has returned.

**Who found it.** A model testing the front end.

**How it showed.** Some 95 connections each asked for 30 MiB with `Grpc-Timeout: 1S`, or half-closed, and read nothing. A node with `--memory-mib=1600` passed 4,000 MiB. After the fix the same script's peak was 732 MiB, in one run.

**The cause.** The answer's allocation was released when the call's context ended, while the handler was still blocked in writing it. The connection then owed nothing, so it was never closed to make room.

**The same mistake.** The lists of users, roles and permissions, of up to 2 MiB, were sent with no allocation. They now take one.
Reading the gateway also showed that a panic in a JSON call was logged only at the level of debugging. It is now an error, with its stack.

**Tests.** `etcdapi.TestAJSONAnswerIsCountedUntilItHasBeenWritten`, `TestAListOfTheRulesCountsAsAnAnswer` and `TestAPanicInAJSONCallIsLoggedAsAnError`. Each failed before.
`limits.TestOddCallsOfEveryService` now sends random requests to every method of real nodes, by gRPC and JSON, as root, a restricted user and a stranger.

**Cost.** None.
