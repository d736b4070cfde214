# The twentieth audit

Three models that had written none of the store tested c66b8847 for an hour, on four cores each. Three more then had half an hour each to break the fixes.

**The record** ([its kit](../test/audit/record/README.md)) had 888,736 answers in 17 runs, under 189 faults or bouts of them. Those included power cuts, damaged and full disks, packet loss, thin links, wrong clocks, Auth and an upgrade.
No write was lost and no answer was wrong. Of 325 promises, 82 were kept, 13 were late or broken, and 230 were not tested by it.

| tested | found |
| --- | --- |
| the record | [calls that outlasted 8 s](bug-rules-add-to-timeout.md); [a merge that held a short goal](bug-merge-keeps-a-short-goal.md) |
| clients and a restricted user | [renewals that ended another's lease](bug-renewals-of-ended-leases.md); [two stalls under many watches](bug-one-write-freezes-watches.md); [holds that queued](bug-holds-queue-for-a-lock.md); [one queue of scans](bug-one-queue-of-scans.md) |
| the operator's tools | [a restore that lowered `--survive`](bug-restore-lowers-survive.md); [a torn transfer after an upgrade](bug-apply-tears-transactions.md#writes-that-an-older-release-has-withheld); [a hold that the archive broke](bug-archive-breaks-a-hold.md); [two faults on full disks](bug-return-to-a-full-disk.md) |
| the fixes | [slow wide watches](bug-one-write-freezes-watches.md); [a disk that snapshots filled](bug-return-to-a-full-disk.md); [a slow booking](bug-sold-out-counter.md); [a gap in a repair's yielding](bug-repair-outlives-return.md); [a longer route that throttled a link](bug-longer-route-throttles.md), whose cause was then reverted |

Four of the last five were new with their fixes, and no test in the suite had shown them.

**Not tested:** the operator's tools with TLS or S3, the gateway, elections, and [the measuring of links](bug-late-nodes-fill-a-link.md).

## Leads

These were seen once, or only read.

- Requests were up to 8 s late under 15% loss at one site, 30 ms of jitter, or a route that grew by 200 to 350 ms. That was mostly with pinned leaders, on nearly full cores. With jitter and duplicates, healthy peers kept being marked down.
- Behind full links with faults, 28 to 40% of the excess writes still timed out, and were not refused.
- A read of a compacted revision takes 2 to 5 s to be refused while another site is slow.
- `doubt accept --apply` wrote to a recovered group whose `--sites` had one survivor, and which is to take no writes.
- A lease whose revocation the survivor had was rebuilt for 60 s, from keys that were accepted out of an older remnant.
- `Timers.due` commits all urgent holds together, so a user who keeps renewing a hold of 1 s may keep others' from ending.
- `groups` said that a group which cannot move was waiting, and 2 s later its JSON did not.
- v0.3.0's `restore` is not refused by a mixed cluster, and against a v0.4.0 cluster it printed nothing for 40 s.
- One nearly idle node of three peaked at 1,270 MiB, and the others under 270.
- `revision of auth store is old` reaches clients, and is not in the manual.
