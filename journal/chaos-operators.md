# Operators in `chaos`, and the rows that passed without checking

**Summary.** Hours of fault testing with `shapeshift chaos` had found no wrong answer in a build that could lose data in
several ways. The faults were too mild, and the checker too forgiving. Simulated operators now act during faults. The
checker now judges administrative changes, fails a promise that went untested, and holds healthy groups to the 2 s bound
while others are down. To tell which groups are healthy it tries a write, which let it judge 3,737 requests where asking
for their status judged 172. The new faults caught four known defects at the first attempt, and then three new bugs,
none of which lost data.

## What passed without being checked

| hole | now | test, in `lab/history` unless said |
| --- | --- | --- |
| A failed pin, split or merge was left out of the count. In one passing run of 80 s, 13 of 61 failed, two of them after 20 s. | A row of its own | `TestChanges` |
| A change that returned 200 was believed. | The groups are listed after each | `TestAChangeMustBeSeenInForce`, in `lab/chaos` |
| "Not tested" passed, and the row for switches said "kept" of a run of one second that had none. | The history holds the run's plan | `TestARowThatShouldHaveBeenTestedMustBe` |
| No delay was judged in a cut of two sites. | Keys that keep a majority are | `TestKeysThatKeepAMajorityAreJudgedInASevereFault` |
| "Future revision" or "compacted" passed as any other refusal near a fault. | No fault excuses them | `TestNoFaultExcusesARejection` |
| Delay was measured from the median, so a store that was always slow was never late. | The median counts for 2 s at most | `TestAStoreThatIsAlwaysSlowIsLate` |
| A fault that the run never reached, or the lab was too small for, was skipped in silence. | The report names it, and the tests fail | every run in `lab/chaos` |
| A lost replica counted as rebuilt once its *site* was listed, though the removed node is listed there too. | The next fault waits until no group counts on a removed node | |
| A replica that no client read could be wrong. | Checksums are compared at the end | |

## When is a change late?

Faults are 2.5 s apart, so a change that hangs always overlaps one, and "excused by any fault that it overlaps" would excuse
everything. Retrying until it succeeds does not work either: a merge names a key and not a boundary, so a second one merges
something else. So the next fault waits for the changes that the last one held up, and a change is timed only while no fault
is in force. The limit is 10 s. Most runs' longest was 2.5 to 5.7 s.

One pin took 9.5 s. It had named a site that was then cut off, and a node that keeps failing is kept from leading for 3, 9 or 27 s.
That is documented, so such a pin, and no other change, gets 27 s more. ([Since narrowed](test-changes.md) to a site that has failed more than once.)

## Which keys keep a majority?

Groups change their voters all the time, so a list made before the cut may be wrong by the time that it lands.

| evidence | requests judged in cuts of two sites |
| --- | --- |
| pinned and at rest beforehand, or `explain` shows a majority and no switch at the end | 172 in ten cuts |
| pinned and at rest beforehand, or takes a write in the last second | 3,737 in nine |

The first never spared a group that was left to the controller. That mattered more than its share, since one transaction with
such a group may lock keys in all the others, and the checker must excuse whatever waits behind it. A write is also the better proof:
a leader without a majority still answers questions. The write alone would be circular, as a group that never came back would
excuse itself. The pinned groups cover that case.

## What a recovery excuses

Giving every write in the reported range an unknown outcome would be simple, but such a write may take effect at any later time.
A lost node that returned and brought it back would pass. So a write is excused only if nobody reads it after the outage; one that
is read is checked as if nothing had happened. The history up to the outage is checked once more with nothing excused, because the
reads of a lost write have to be taken out of the whole.

The first ten recoveries excused no write at all, though each was staged to lose one. The lab's cut holds bytes back, and the
heal delivered them although their sender was dead. Waiting for the survivors to hang up did not help. The lab now closes those
connections, and five recoveries excused seven writes.

## On 15a2309

Ten nodes, 100 tasks a second, seed 1, one run each.

| fault | what the run said |
| --- | --- |
| `move-sites` | a group had one voter; after the wipe it never answered again |
| `power-cut-rollback` | two faults, two acknowledged writes lost |
| `power-cut-empty` | a second cluster: 1,969 final reads lacked a write, and 3,933 reads went back |
| `wrong-mounts` | a group never answered again, with every disk intact |

The lab of that time gave the founder `--join` once it had served, which hid the third. For that run a wrapper took the flag away again.

## What it found afterwards

- **A sideways step.** In `move-sites`, a group with two healthy voters and one removed gave up both for two others, and had two
  voters in two sites. The rule for changes had allowed any step that made a short group no shorter. It no longer does.
- **A dead applicant replaced a live node.** In one `wrong-mounts`, both nodes were back with their disks and serving, and a second later
  lost their IDs. The requests of their empty boots had been waiting for the groups to spare those IDs, and the holder of a name was not called if
  the applicant had the same address. The rule for removals kept the data safe, but two good disks were set aside. The holder is now called
  after the wait (`TestANodeThatIsBackWithItsDiskIsNotReplaced`). A node that is still starting at that instant can be replaced all the same.
- **A merge kept a group in two sites.** Just after `recover-cluster`, a merge timed out after 30 s. The first guess was a stale directory,
  and a script for that passed. Six merges on a lab, just as the lost sites rejoined, showed it: the group still had two votes in each
  of two sites, which cannot be moved onto a neighbour with one replica a site, and the controller leaves a merging group alone. A merge now
  stands back until it has a layout that meets the policy (`TestAMergeLetsAGroupSpreadItsVotersFirst`). Twelve more such merges took 8 s at most.

One finding was the harness's own. After `power-cut-rollback` the old disk served until a late node told it otherwise, and had by then
been counted as recovered.

## With those mended

One round of every kind of fault (`--each-fault --seed 7 --rate 150`, fifteen nodes, on a shared machine) kept every row: 90,030 requests,
320 changes, a longest delay of 1.28 s, and three writes excused by two recoveries. No run of an hour has been made with the new faults.
