# A gRPC server with no goroutine for each call

**Summary.** grpc-go's server cost 23 µs for a call that did nothing, which was most of a get. The client port is now served by
`network/rpc`, on x/net/http2's Framer. A connection's reader begins small requests itself, and answers that are ready together
share a write that never blocks. By itself that gives a saturated node 2.4 times the gets and 1.6 times the puts, and a lightly
loaded cluster only 4% less CPU. It is also what lets a get pass through no loop.

## The problem

CPU for a get that does nothing, in µs, from a prototype that had no flow control, deadlines or bounds:

| | saturated | 30,000 a second | 7,000 a second |
| --- | --- | --- | --- |
| grpc-go | 23 | 38 | 83 |
| on the Framer | 1.9 | 12 | 28 |

A real get cost 39. grpc-go passes each call through three goroutines, and makes it a context, a map of metadata and a timer.
The roofline is about 4 µs for a get of 1 kB that arrives with others. One that arrives alone also pays 9 µs for loopback TCP, and
25 or more to wake a thread.

## Options

Thousands of gets a second on 1 and 4 cores, from prototypes:

| | 1 | 4 |
| --- | --- | --- |
| grpc-go, with the worker pool and static windows that it already had | 25 | 88 |
| grpc-go, and gets that skip the loop | 44 | 139 |
| our own server, and gets through the loop | 92 | 118 |
| both | 256 | 801 |

Neither is worth much without the other. net/http's server was not tried, as it too gives each call a goroutine. A connection
carries every service, so grpc-go could not be kept for the streams alone.

## The design

- **Three ways through, and one set of handlers.** A plain get is answered by the goroutine that read it. Any other valid KV request
  of up to 32 KiB is submitted by that goroutine, and the loop is woken once for each read of the socket. All else gets a goroutine and
  its generated handler. A submitted call that turns out to need more, such as memory for a large answer or a second look at its
  rights, is handed to that handler with its first attempt already made. So retries and refusals are written once.
- **A write never blocks.** The prototype wrote from the loop, so a client that stopped reading stopped the node. A writer goroutine for each
  connection is safe, but costs a waking for each answer. A write to a TLS connection cannot be cut short, so what the socket does
  not take is kept beneath TLS (`socket.Backlog`), and a goroutine exists only while there is some.
- **The loop only queues a result.** An answerer, of which there is one for four cores, encodes and writes.
- **Headers are checked once.** A connection remembers its last four sets, and calls share them. A context is made only if a handler asks.
- **One timer for a connection's deadlines.** They are noticed up to 10 ms late.
- **Memory is counted, not estimated.** grpc-go does not say what it has buffered, so `server/memory` had inferred that from the bytes
  read, and had its own codec to learn when an answer had left. Both are gone. The limits and shares are the same, and a call still
  counts for 10 KiB, since it may yet get a goroutine.

What it costs: 1,900 lines of protocol that are ours to keep safe. One connection's gets use one core. Responses carry no metadata, and there
are no interceptors. If a node's loop fails, calls under way see their connection close, where they were told "request timed out". Both mean
that the outcome is unknown.

## What it gains by itself

The commit against its parent, with every get still going through the loop. `lab/peak`, one node on 2 cores of a busy machine, 512 callers, three
runs each, alternately:

| | thousands a second | µs of CPU each |
| --- | --- | --- |
| gets, before | 37, 44, 33 | 54, 45, 59 |
| gets, after | 86, 88, 101 | 20, 19, 18 |
| puts, before | 20, 21, 16 | 88, 80, 110 |
| puts, after | 33, 33, 34 | 49, 49, 45 |

Five nodes on four cores, playing Harbourline's day at 12,000 operations a second, went only from 221 and 218 µs an operation to 211 and 209.
The prototype had promised a fifth. At that rate nearly all the cost is waking threads for the loop, the log and the peers.

With gets off the loop, one costs 4.0 to 4.4 µs on one core: 40% to find and copy the value, 17% system calls, 8% headers and 8% to encode.
Coding the answer by hand, as the prototype did, could save only part of that last, so it is left to protobuf.

## How it is tested

- h2spec passes its 146 cases in strict mode, with TLS and without.
- One fuzzer sends the same sound and unsound calls, cut and interleaved at random, to this server and to grpc-go's. Its first seeds found two differences,
  both in which of two faults is named. A bad timeout now comes before an unknown method. A surplus message that is also too large still gets another code.
  57,000 more cases found nothing. A second fuzzer sent 207,000 sequences of frames, after each of which nothing may stay counted.
- The floods of `test/limits` pass unchanged. The closest is five connections of puts, with a wait of 495 ms and 1,245 of 1,600 MiB.
- Go's, Node's and Python's clients work. The last was grpcio 1.80, by hand, with TLS, gzip, streams, 12,000 calls at once, and sizes around each window.

## Wrong guesses

- We moved the search for connections that hold too much from each new request to each read. A node that was over its limit then shed streams
  although nobody wanted the room, and a test that fills it to the limit never ended. It is back where it was.
- A bystander's get of 400 KiB once waited out a whole flood of slow readers, under grpc-go. It did not happen again in 22 tries, but reading found two causes.
  An answer that was admitted at 400 KiB was then counted for its buffer of 1 MiB, which overran the room that is kept. And an answer that found no room
  waited for 8 MiB, although its size was known. Each now has a test.

## One node beside etcd 3.7

`lab/peak` on a quiet machine of 32 cores, with 100,000 keys of 1 kB, uneven traffic, fsync on and every answer checked. Thousands a second on
2 and 8 cores, with 1,024 callers on 16 connections. Each is **one run** of 3 s, from before the coordinator ran beside the replicas.

| client | gets | etcd's | puts | etcd's |
| --- | --- | --- | --- | --- |
| lean | 383, 815 | 26, 69 | 52, 97 | 19, 39 |
| lean, TLS | 275, 720 | 22, 64 | 70, 102 | 20, 38 |
| etcd's | 268, 263 | 26, 52 | 49, 80 | 19, 37 |
| etcd's, TLS | 214, 307 | 21, 53 | 54, 92 | 18, 38 |
| lean, 4,096 callers on 64 connections | -, 996 | -, 58 | -, 111 | -, 43 |

The aims were 10 times etcd's gets and 2.5 times its puts, each rising threefold from 2 cores to 8. The lean client meets the first two. **Neither rose
threefold**: gets rose 2.1 to 2.6 times, and puts 1.4 to 1.9. On 8 cores the node's gets used only 6 or 7, and with etcd's client 3 or 4, so there the client was a limit.
The driver now has more callers, and collects garbage less often.

TLS does not make puts faster. Those runs had 5 s of puts beforehand and the others 25, and a put's cost rose as the store grew. etcd had 2 s, which favours it.

One more run, of 9bb7da7e7 with the lean client, refused nothing:

| | 2 cores | 8 cores | rise | times etcd's |
| --- | --- | --- | --- | --- |
| gets, and etcd's | 397, 28 | 1,262, 61 | 3.2 | 14, 21 |
| puts, and etcd's | 69, 17 | 107, 42 | 1.6 | 4.0, 2.6 |

So gets now rise threefold, and puts still do not.

## Cancellations were slow on a busy node

A connection's reader gives way after it has woken 32 goroutines, and counted every reset stream as one. With scans on every processor each turn took some 25 ms, so a thousand cancellations took up to half a second,
and `TestScansEndWhenTheirClientLeaves` failed about one run in ten. Calls that have no goroutine are no longer counted.
