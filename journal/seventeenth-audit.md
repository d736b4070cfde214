# The seventeenth audit

**Summary.** A model checked its record of clients' requests against the 191 promises, after the changes since 1b7a7205. It found 59 kept and two broken, and did not test 130.
It had three to five cores of a busy machine, for about 30 minutes. What is new was tried first, and the core was repeated on the code of the two fixes below.

| verdict | promises |
| --- | --- |
| broken | P11, by [a withheld write that was applied over newer ones](bug-withheld-twice.md), now fixed |
| broken | P248, by [a node that could send but not hear](bug-deaf-revocation.md), now fixed. See also "Slow revocations". |
| kept | P1 to P7, P9, P10, P12, P13, P16, P18 to P20, P22 to P40, P42, P43, P45, P54, P56, P57, P59, P67 to P73, P83, P84, P96 to P101, P120 to P122 |
| not tested | All the others, which include scale, full links, overload, the controller, pledges, policies and TLS. |

"Kept" means in these runs. They did not try to provoke the [known issues](../README.md#known-issues). P43 was tried only on a store of one node.

## The record

| what ran | result |
| --- | --- |
| Two histories on three sites, with 23 faults or bouts of faults, and 995 pins, splits and merges | 115,637 answers, none wrong. The longest judged delay was 1.35 s. All 30 kinds of planted violation were found. |
| 21 scenarios of `test/audit/operators`: `auth`, `auth-enable`, `auth-recover`, `auth-slewed`, `tokens`, `gets-auth`, `gateway`, `recover`, `recover-torn`, `recover-interrupted`, `batches-recover`, `doubt`, `leases`, `watch`, `restore`, `backup-directory`, `bad-memory`, `clock-all`, `power-single`, `stops-random`, `stm` | All kept. `bad-memory` first failed for want of a dispute, and [was changed](test-changes.md#since-1b7a7205-the-audit). |
| Eight disasters that left every acknowledged write on a survivor, and then `doubt accept --apply` | None of 11,803 writes was lost. At least 171 had been both acknowledged and withheld. |
| Three disasters just after racing puts, deletes and changes of leases on a few keys | None of the 113 keys that could be judged was wrong, also where leases ended while keys were in doubt. |
| 30 revocations beside cuts each way, pauses, restarts, a drain, a wipe, a new store and rolling upgrades | Of 23,553 requests, none was served or applied late. |

The eight disasters had comparisons, range deletes, leased puts and transactions across groups. Between them they had two survivors, interrupted and repeated commands, restarts,
a second disaster, splits and merges. One came before `finalize`. There ten writers' keys stayed in doubt, as documented, and the export was not checked for those.

**A wrong guess.** Sixteen earlier disasters passed too, but showed little. Their script healed the lab's cut, which delivered the commits that it had held back. So hardly any acknowledged write was withheld.
A control without `--apply` passed as well, which gave that away. It now fails, as it must. Only those earlier runs had a deposed leader among the survivors.

## Slow revocations

- Before `finalize` they took up to 3.7 s, as the changelog allows.
- With a second fault, a drain or every other node's restart, they took up to 4.6 s.
- One took 3.25 s beside a node that could hear but not send, on a very busy machine. That was not traced.

## Also seen

With Auth on, the lab cannot give a new store's nodes their new client ports, since it has no password. `shapeshift listen` does it by hand.
