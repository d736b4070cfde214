# The benchmark

The goroutine for each operation, which the earlier sections measure, [has been deleted](#no-goroutine-for-an-operation).

**Summary.** The load generator must send up to 150,000 operations a second and check every answer, on the same cores as
the store. It could record the history and check it afterwards, keep each row's recent values, or write values that
verify themselves. We chose the last by reasoning, since it needs 8 bytes a row. We also replaced the standard gRPC
client with a small one of our own: on eight threads it used 43 to 47 µs of CPU an operation, against 85 or more.
Requests follow a fixed timetable, so a slow store cannot slow the load.

The generator shares 32 cores with 15 nodes, at up to 150,000 operations a second, and must check every answer.
Whatever CPU it takes, or however late it is, shows up as the store's latency.

All figures here are against a throw-away in-memory gRPC server on loopback, with 15 listeners and no delays.
Unless stated, the load is 4 s of 95% reads of 1 KB rows, Zipf 0.9. **The machine was busy** (load average 11 to 24,
and up to 7% stolen by the host), so waits varied a hundredfold between repeats. CPU an operation varied far less,
and is what we went by.

## Checking in 8 bytes a row

Options: record the history and check it afterwards (29 million operations in one full run, and no verdict until
the end); keep each row's recent values; or make values prove themselves and keep one word a row. We chose the last,
by reasoning. A value is a function of its row and its write, so it can be checked byte for byte without a copy.
The word is the newest revision known, and 11 bits of that write's identity. 40 million rows need 320 MB
(calculated, not run).

Revisions alone would trust the store: it could return an old value under a fresh revision. So a ring of the last
four million writes holds each one's revision, and every read of a write must agree with it. A write whose outcome
is unknown is kept for ever. A read of an unchanged row, the common case, takes no lock.

A transfer table is too large for one Range, and a read at a revision would make the check depend on compaction.
The final check reads it in pages until two passes have the same sum of revisions, which makes them a snapshot.

`TestEveryKindOfLieIsCaught` runs the whole benchmark against a server that lies in 14 ways. Real etcd passes:
embedded, and as five members behind the five regions' delays (mean 251 ms at rate 0.02, time 0.08, rows 0.1).

## The standard gRPC client was too dear

We expected about 30 µs an operation from grpc-go with static windows. Measured:

| client | threads | operations a second | µs of CPU an operation |
| --- | --- | --- | --- |
| grpc-go | 32 | 29,000 (harbourline.yaml) | 169 |
| grpc-go | 4 | 30,000 | 101 |
| grpc-go | 8 | 75,000 | 85, 93, 111, 136, 368 |
| grpc-go | 6 | 150,000 | 72, and it fell behind |
| ours | 4 | 30,000 | 62, 72 |
| ours | 4 or 5 | 75,000 | 33 to 42, in six runs |
| ours | 8 | 75,000 | 43, 47 |
| ours | 32 | 75,000 | 50, 67 |
| ours | 8 | 150,000 | 32, 38 |

That is over ten cores at full rate, against five. grpc-go's profile was flat: allocation, locks and waking threads.
So `lab/bench/unary` makes unary calls directly on x/net's HTTP/2 framer, with one channel for each call, no context
or timer, and one system call for the requests that are due together. The grpc-go version is the commit
"Add the benchmark: workloads, an open-loop generator that checks every answer, and reports".

The price is 500 lines, no TLS, and a client a little kinder than most: it sends no `grpc-timeout` header, so the
server sets no timer, and it sends eight requests in a row to one node. etcd gets the same treatment.

Idle threads cost too, as the table shows, so the generator keeps one for each 25,000 operations a second and two more.

harbourline.yaml at full rate and rows (time 0.08) cost **37 µs an operation and 1.1 GB**, with no failures, and
lateness of 0.74 ms on average and 8.4 ms at p99. Before that, two runs of four had collapsed as the port closed,
with 18% and 2% of operations failed. Two things changed in between, and we did not separate them:

- The test server had been using 7 of its 8 threads and 7 GB. It got 14 threads and a smaller heap.
- The generator had taken a late health check for a paused node, and sent over 700,000 reads again into the overload.
  Now a node counts as silent only if it answers nothing at all for a second.

## Pacing

One goroutine sleeps on a timerfd, at least 200 µs at a time. Lateness in the quietest runs was 0.21 to 0.25 ms on
average, and 0.45 to 0.68 ms at p99, from 30,000 to 150,000 operations a second. It is part of every wait, so a local
read cannot be reported much below 0.5 ms. At 2,000 a second, with a waking for each, an operation costs about 350 µs.

The first pacer had the very fault that an open loop is meant to avoid. It stopped when the clock reached the end of
the run, so when it had fallen behind, it silently dropped what it had not sent: one run reported 237,584 operations of
600,000. It now follows the timetable, not the clock, and a test starts it a minute late.

## Overload

The very first full-rate run, with grpc-go on 32 threads, spent 995 of its 1,307 CPU seconds in
`runtime.adjustsudogs`. In Go 1.26 a goroutine that waits for a mutex is linked to the waiters behind it, and moving
its stack walks that list. Our reading is that tens of thousands of goroutines queued on one lock made each garbage
collection quadratic. A node that runs a goroutine for each request can meet the same thing.

We guessed that letting only 32 workers be runnable at once, and making the reader yield, would help when CPU is short.
It did the opposite. With 150,000 operations a second on three threads, alternately:

| | µs an operation | mean wait, s | peak memory, GB |
| --- | --- | --- | --- |
| no limit | 26, 27 | 1.5, 0.9 | 1.2, 1.1 |
| limit | 36, 36 | 3.6, 3.9 | 2.3, 2.2 |

The loser is the commit "Try limiting the benchmark's runnable workers". What remains is a bound of 32,768 operations
in flight for each site. After the server was paused for 2 s at 75,000 a second, the generator had caught up 4 s later.

## The lab runs in another process

The simulated network lives in the process that starts a lab. Inside the generator, its delays would stretch with
the generator's garbage collections, and its CPU would be reported as the generator's. So `bench` runs `lab up` as a child.

## Gets with no goroutine were not worth it

By day the generator takes 3.6 of the main job's 32 cores, and the lab's network 1.2, nearly all of the latter in the kernel. The generator's profile is flat:
0.8 in system calls, about 0.9 in switching goroutines, and 0.4 in protobuf. We expected to save a third by sending each site's gets from one goroutine, judging
each where it is read, and encoding headers once. One site, on three busy cores, two runs each:

| | generator, µs an operation | nodes | median wait, ms |
| --- | --- | --- | --- |
| 18,000 a second to three nodes: before | 38, 40 | 92, 91 | 0.79, 0.72 |
| after | 34, 37 | 88, 94 | 0.69, 0.76 |
| 55,000 a second to one: before | 23, 25 | 20, 20 | 1.6, 2.8 |
| after | 20, 20 | 22, 22 | 1.3, 1.7 |

That is about 3 µs an operation in all, or 1% of the machine. It would also have lowered the store's figures for a reason that is not the store's, so it is left out.
It is the commit "bench: send gets with no goroutine for each".

## No goroutine for an operation

That trial was on three cores, which hid the cost. On 32, the generator's profile was led by channels, parking, and the first touch of each operation's memory: it had been last written on another core.
In the closure it took five cores, and was 1.5 to 5.7 ms late on average. At night the collector took some 7% more.

Now the pacer encodes each request, and a connection's reader judges the answer and sends any next request. A `Range`'s answer is decoded in place, and the headers of a call are encoded once.
The timetable, the 200 µs step, the eight requests to a node, the bounds on retries and the oracle are as they were. The oracle's own tests and the 14 lies pass unchanged.

These took turns against one lab, for 6 s each, at the full rate on 32 cores, with the data in memory. Each figure is one play. The first play of each lab is left out, since it was slow whichever came after.
The old generator came second in the first two labs, while they were still settling, which counts against it.

| | old | new, with its eight or six threads | new, with four |
| --- | --- | --- | --- |
| day: cores | 3.8, 4.1 | 3.1, 3.0 | 2.7 |
| day: mean lateness, ms | 4.9, 0.49 | 0.45, 0.26 | 0.29 |
| day: a get's median, ms | 1.35, 0.80 | 0.80, 0.73 | 0.77 |
| closure: cores | 4.9, 5.3 | 3.7, 3.7 | 2.7 |
| closure: mean lateness | 1.55, 2.2 | 0.39, 0.37 | 0.29 |
| closure: mean of all operations | 11.2, 9.45 | 8.67, 8.78 | 8.68 |
| night, where all have four threads: cores | 2.4 | | 1.7, 1.8 |
| night: mean lateness | 0.94 | | 0.52, 0.57 |

So it keeps one thread for each 50,000 operations a second and one more, and at least four. The kernel's shortest time slice for its threads gained nothing.

**This is no gain of the store's,** and it costs the nodes a little: a generator that is on time sends smaller batches. On four cores their CPU rose from 32 µs an operation to 37. On 32 no change could be told from the noise.
Compare releases with `--node-binary`, which runs another binary's nodes under this generator and network.
