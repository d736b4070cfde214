# An outage ended the Go client's watches for good

**Fixed.** A Watch stream now waits while the rules cannot be read, and ends only with an error after which etcd's client resumes.

**Who found it.** A model testing watches, and another testing etcd's clients. A model reading the client's source found the login and the shedding. A model testing the fix found that a login could still be refused for want of memory.

**How it showed.** Three nodes were killed, and one was started 15 s before the others. Every watch of a client of that node was closed with "no leader", or with no error, though none required a leader and Auth was off.
A cut of 4 s with Auth on, or 40 s without, did the same once the program opened another watch. On etcd they go on.

**The cause.** etcd's client resumes after an error only if its code is `Unavailable` and it is not "no leader". Before it does, it logs in again, and gives up after any error of the login that it knows by its text. We gave it four final errors for passing conditions:

| condition | was | is |
| --- | --- | --- |
| A watch is created while the rules cannot be read. | the stream ends with "no leader" | it waits, unless it required a leader |
| An event is due then. | the stream ends, and its resumption meets the first row | it waits likewise |
| A login in an outage, or one that has queued for 3 s. | "no leader", "too many requests" | `Unavailable`, with a text of our own |
| A Watch stream or a login is refused or shed for want of memory. | "too many requests" | `Unavailable` |

**The other choice** for the first two was to end the stream with an error that the Go client retries, which would move it to another endpoint. But other clients do not resume at all, and etcd leaves such a stream open.

**Tests.** `faults.TestAWatchOutlastsAnOutage`, with real nodes and the real client; `etcdapi.TestAWatchStreamForWhichThereIsNoRoomIsResumed` and `TestALoginThatMustWaitEndsNoWatch`. Each failed before.

**Cost.** A Go program that logs in with no deadline, as that client does for watches, must look at the error's code. Other logins get etcd's errors, unless they are shed for want of memory. Each stream has one more goroutine.
