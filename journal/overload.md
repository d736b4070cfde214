# Why a busy cluster collapsed, and what bounds it now

**Superseded in part:** the throttle, and most of the refusals for lateness, were deleted in favour of [one admission scheme](one-admission.md).

**Summary.** An overloaded cluster collapsed, and stayed down when the load fell. Refusing a random share of requests,
our first cure, oscillated. Now a node finishes work before it starts more, limits its retries, and once saturated
refuses the requests that have waited 300 ms, as early as it can. Half of the collapse was the load generator's own
retries, which now have a budget. Offered about twice what it can carry, the cluster serves 24,000 operations a second
where it served about 3,000, and recovers afterwards. That figure does not separate the server's gain from the
generator's.

## How it showed

The first run of the night at half rate served 12,000 operations a second, then 1,500, and never
recovered. After a first round of fixes, a whole day collapsed again on a noisy machine, and stayed down when the
load fell. A store should come back.

## The first round

1. **Queues that get slower as they get longer.** On one node 85% of the loop was spent comparing each
   request with every entry in the log's tail and every lock. These are now indexed by key.
2. **Retries of what is merely late.** On another, 46% went on looking for overdue calls and starting them
   again. TCP seldom loses anything, so retries on a timer are rationed. Those that follow a known event, such
   as a new leader, are not. Searches for overdue work are spaced by the length of the queue.
3. **Nothing was refused until 40,000 requests were waiting.** A node began to refuse new work by lot, more and
   more of it while its loop was busy and its packets late. Refusing on a busy loop alone had turned away 632,000
   requests of a closed-loop test with only 2,100 in flight: a busy loop is not a long queue.

That was believed to be enough, because nobody had overloaded a quiet machine on purpose.

## The second round

`workloads/surge.yaml` does. Five nodes with one thread each, on an 8-core machine with the generator, were offered 45,000
operations a second for 24 s, which is about twice what they carry, and then 3,800. One run for each row:

| | served in the surge, a second | afterwards |
| --- | --- | --- |
| the first round | about 3,000 | still failing 20 s later |
| + new work waits in a line; excess is refused at the door | about 1,000 | the same, but **the nodes were idle** |
| + the generator has a budget for retries | 24,000 | no failures; one site's reads slow for 10 s |

The first round's server was not run with the new generator, so the table does not say how much of the gain is the server's.

- **Finish before starting.** A turn took every packet that had arrived, so turns grew with the backlog until heartbeats
  were late. Now calls that start new work wait in a line, 128 to a turn, and all else goes first (`host/intake.go`).
  One queue grows, and it is the cheap one.
- **Refuse by lateness, not by lot.** The share refused was an integrator behind a delay, and swung. Now, once a node
  has been saturated and late for a second, it refuses just those calls that have waited 300 ms. A shorter overload is
  ridden out, because a wait of a second costs a client less than an error.
- **Go has no priorities.** With 31,000 gRPC handlers alive, the loop had one time slice in each pass over them, so requests
  were taken in faster than any could be finished. Excess is now refused from its headers, before it has a goroutine
  (`etcdapi/door.go`). While there are refusals further in, `throttle` lets in a little more than is being served.
- **Half of the collapse was the load generator's.** It sent a refused request again every 250 ms for 10 s, so a surplus of
  20,000 a second became a million, and it drowned in its own goroutines. It now backs off to 2 s after
  `too many requests`, and has a budget of such retries for each site. An operation past the budget fails, and counts as 10 s.
  A real client needs the same manners, and [failures.md](../docs/failures.md) says so.

Three more showed only on repeating the run:

- In the generator, every call that waited for HTTP/2's window was woken whenever any of them ended. With 30,000 waiting,
  one site's connection never moved again. At most 256 wait now.
- A copy far behind would not pass reads to a leader that was ailing, as overloaded nodes are, and tried a quorum read
  that it could not finish.
- The first throttle gave its allowance period by period. Requests that came in bursts used a third of it, which then counted
  as all that could be served, and it closed for good on an idle node. It is now a token bucket, and has a test for that.

## A storm of reads

A run of `shapeshift chaos` on a machine that had lost much of its CPU stayed down for five minutes. To tell the machine from the
store, we ran `chaos --faults none` on seven cores, held the nodes to one core for 12 s and two for 30 (`taskset -a -p`), and let them go.
One run of each build, of 90 s:

| build | requests that failed | after the cores came back |
| --- | --- | --- |
| 24cbe79, before [shorter failovers](failover.md) | 9,595 | well in 10 s |
| 9011fe7, with them | 23,414 | **still down when the run ended, 30 s later** |
| reads are started again within the ration for retries | 7,552 | well in 6 s |
| **and no rounds overlap while a node awaits 512 answers** | **911** | it was serving on two cores already |

So it was the store, and the shorter failover had made it worse. A read of busy keys had up to twelve rounds under way, each
asking about every lock in its way, and thousands of those calls gathered at leaderless copies. Every change of term started them all again,
each as a message to every voter. That made the turn long enough for the node to be suspected, and so brought the next election.

A squeeze of 15 s showed nothing: both builds were well in 5 s. Stopping the overlap when rounds were *slow*, and not when they were
many, halved the unknown outcomes but left a tail of 5 to 8 s. The simulation cannot show the collapse, since work takes it no time,
so `lab/sim/storm_test.go` counts messages. Without the cure, one handover made 10,000 waiting reads send 20,000 requests.

## What set it off

Probably not load at all: see huge pages in [cpu.md](cpu.md).

## Wrong guesses

- *Shorter leases made starved nodes suspect each other.* Never shown. The collapse was reproduced, and cured, without
  touching them.
- *The loop is short of CPU because of our code.* Partly. A trace showed it "running" for 83% of the time
  while the profile gave it 18% of a core: the kernel had it waiting for a processor. Only runs on an otherwise idle
  machine decide anything about waits.
- *A larger budget for retries is kinder.* With 30,000 a site in place of 10,000, the generator fell up to 5 s behind, and
  the surge served 18,000 a second.

## Not solved

The throttle is one for a node's ranges and one for all its other requests, so refusals by one overloaded group hold back
that node's requests for other groups too. Standbys fall far behind in a surge, and take some seconds to catch up after it.
