# One client takes a node past its memory limit

**Fixed.** Each connection has an account of what its open requests hold, on every method, and the node has a limit on their sum.

## How it showed

Each was open to any client with a certificate. The limit was 1,600 MiB, and the tests stop an attack at about 2,400.

| how | MiB before | after | test, in `test/limits` |
| --- | --- | --- | --- |
| 1,200 `RangeStream`s with a long range end | 2,415 | 1,171 | `TestOpenStreamsStayWithinMemory` |
| 1,200 health `Watch`es with a long name | 2,295 | 80 | the same |
| 32 `Txn`s of a million empty comparisons | 2,080 | 214 | `TestATxnOfTooManyOperationsIsRefusedCheaply` |
| 8,000 puts of 60 KB on each of five connections | 2,490 | 1,303 | `TestPutsOnFiveConnectionsStayWithinMemory` |
| Large puts that lack their last byte, on 300 connections | 2,352 | 1,147 | `TestRequestsThatNeverEndStayWithinMemory` |
| The same of `Status` or reflection, on one | 2,336 | 358 | the same |
| 40,000 puts whose headers come first, and then 60 KB of each | 2,731 | 527 | the same |
| 96,000 requests with 14 KB of headers | 2,280 | 619 | the same |
| 240,000 `Watch`es | 1,779 | 732 | the same |
| 480,000 small answers that are left unread | 1,297 | 822 | the same, which that alone does not fail |

## The cause

Only the unary methods of `KV` passed the gate, and only what it had received was weighed. Everything else was bounded for
each connection, or not at all.

## The fix

- Every method of every service passes the gate (`memory/request.go`). A request counts from its headers until its last answer
  has been written (`memory/account.go`).
- The limit is 5/24 of the working memory: 320 MiB by default, which is room for more small requests than a node may coordinate.
  One connection may have three quarters. Above the limit, a connection that holds more than a small share gets `too many requests` for new
  ones, and for those that it has not finished sending. The largest lose their open streams too, or are closed if they read nothing.
  No request is ended once it has been given to the store, but for a stream, which only reads.
- A `Txn`'s operations are counted in its encoding. A request to any other service may have 16 KiB.
- `Watch`es share their readings of the node's health, and connections are bounded by memory as well as by files.
- On the admin port, 1,200 unfinished bodies took 931 MiB, and there is room for 2,048. Now they take 201 MiB: 16 large bodies, 16 reads and 16
  scrapes run at once, and headers may have 32 KiB (`admin/turns.go`, `TestRequestsThatMayBeLargeTakeTurns`).

`etcdapi/gate_test.go` checks that 24,000 small puts are all taken while the store stalls, and that one which is refused never reaches it.

At first the gate ended streams while gRPC had the announcing connection locked. If that client accepted no status as large as the refusal, gRPC
locked it again: the connection hung with all that it held, no room was ever made again, and the server could not stop
(`TestAClientThatAcceptsNoStatusCanLoseItsStreams`).

## What it cost

One connection used to be able to queue 8,192 large puts. Past about 3,300 they are now refused. A small get takes about 44 µs of the node's processor time,
against 41, in six runs each on a crowded machine. To refuse a request that is half received, the gate calls a method of gRPC's stream that is not in its public
interface; without that it would close the connection, and the tests would fail.

## What we did not choose

- **A count of streams.** At 64 KiB each there is room for 5,000, and a busy node has several times as many small ones open during an election.
- **Not reading from the socket.** The rest of the requests that could finish, and free the memory, is behind those that cannot.

## What is left

The limit is still a sum of budgets, and not a fence. Slow readers, large puts, half-sent puts and `Watch`es all at once took 1,284 MiB; the least `--memory-mib` was not tried so. While the requests' budget
is full, another client's large request may be refused.

[Range deletes](bug-range-delete-memory.md) were one more way.
