# Small puts with `ignore_value` filled every disk

**Fixed.** A put that keeps a value now counts as the copy that it makes, at its leader, at each follower and at a restart.

## How it showed

One value of 1.4 MB, then 500 puts of its key with `ignore_value`: 10 KB of requests. Three nodes on file systems of
256 MiB all stopped with `no space left on device`, and again at every restart. With room to spare, such a flood held up a
client of another group for seconds.

## The cause

Such a put is a few bytes in the request and in the log, and every bound counted only those. The copy is made when the entry
is applied, and by then it cannot be refused. The same gap had other ways in:

- a replica that has been away is sent thousands of such entries in one append;
- a restart applies again all that follows the saved state, and states were saved by the size of the log;
- a transaction across groups makes all of its copies when it is resolved, long after each part was admitted;
- old versions were collected by the bytes that entries had written, which left the copies out.

Ordinary puts had a milder form of it. Forty connections that put 1.4 MB values in eight groups took a node to 375 MiB of its 256,
since more was in flight than the reserve could hold.

## The fix

- **The leader works out the most that an entry may copy** (`serve/admit.go`): for each kept key, the longest of the value
  in the store, those in the log's tail, and those in locks. Nothing else can precede the entry, so the figure is an upper
  bound, and nearly always exact. It is logged with the entry, as `Copies`.
- **Each node counts the copies in its tails and locks as space that is taken** (`host/copies.go`, `liveness/disk.go`), and a node
  with under 4 GiB of room says in its heartbeats how much it has.
- **A leader admits a write only if its copies fit** in the tightest replica's room, divided by the number of nodes, or by 16 if there are more. It gives
  out one node's share of that room no faster than in a second, and at most 64 MiB a second. Copies of up to 4 KiB are counted but never paced.
  Replicas that are away do not count, unless the group has no majority without them.
- While a replica has under 1 GiB of room, the values that a write brings with it count in the same way, if they are over 4 KiB in all.
- **A follower takes only as much of an append as it has room for** (`replica/copies.go`), and asks for a snapshot if that is nothing.
- A replica saves its state after 1 MiB of copies, or within 0.1 s, and makes at most 4 MiB of them in an iteration.

## The tests

`test/limits/keepvalue_test.go` and `copies_test.go` run real nodes on a quota of 256 MiB, of which they used to take up to 1,865.
`host/copies_test.go` has the value that grows, the small follower, the replica that was away, and the restart.
The simulation has no disk that fills by itself, so no seed could have found this.

## What it cost

- Copies of large values are limited to 64 MiB a second at each node. Beyond that they wait for up to 3 s, and are then refused.
  So are all large puts, in groups with a replica that has under 1 GiB of room.
- That rate is also at most the room, counted up to 4 GiB, divided by the number of nodes: 4 MiB a second with 1,000, and less on a tight disk.
- If a majority of a group loses nearly all of its reserve between the admission of a large copy and its arrival, the group
  waits, deletes included, until one of them has room. That takes another program on the disk, or over 16 leaders that each admit the most at once.
- The leader looks up the length of each kept value on its loop, and may wait for the disk to do so.
- A branch that is not taken counts, as it does for a full disk.
- A log entry and a heartbeat each gain a field. Neither changes what an entry does, and zero means what it used to.
  So entries that an earlier release logged count as nothing, and a node that one has already filled needs a larger disk.
- A lock's figure is not saved. After a restart or a snapshot, the locks that were held go uncounted until they are resolved.

## What failed

Weighing each such put at the gRPC server as a value of the largest size. That refused 73 of 200 puts that kept five bytes, and the
server stops counting a request after half a second, so it bounded nothing while a group had no leader.

Never counting the replicas that are away. A leader that was cut off for a second logged copies by its own room alone. Both followers
then declined them, and the group took nothing more, not even a delete (`TestALeaderThatIsCutOffCopiesNoMoreThanTheOthersHaveRoomFor`).

Holding each request to one node's share of the room. With 1,000 nodes, a put of 1.4 MB never fitted on empty disks of 1 GiB, nor
did four copies of it on any disk (`TestALargeClusterTakesLargeRequestsOnEmptyDisks`).
