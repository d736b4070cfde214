# A disk that was left behind could serve, once `recover` had waived its copy's check

**Fixed in part:** it now takes a false `--they-are-off`. It was the one known way in which a move of a minority's disks defeated a [warm restart](warm-restarts.md), and it split the store in two.

The system group's voters are A, X and B.

1. B is cut off. X stops, and a copy of its disk boots on another machine. Its check in the system group waits for B.
2. `recover --lost B` waives that check. A and the copy commit B's fence, and carry on in place. So B has never forgotten X's lineage.
3. X starts on its first machine, where it reaches B and not A. Neither of their machines has rebooted. They resume, grant each other membership leases, and commit.

A script showed that. `sim.TestARecoveryDoesNotWaiveTheSystemGroupsCheckUnasked` now has step 2 refused. `TestADiskThatWasLeftBehindDoesNotServeWithAGivenUpVoter` shows that nothing is served if B has been off,
or if only a data group's check was waived.

No rule for X and B can prevent it: all that they see is that A is dead and X has restarted, which is the case that warm restarts are for. Nor can A tell a copy from a reboot. That leaves the waiver.

| option | cost |
| --- | --- |
| No warm restarts. | Any restart beside a dead voter needs an operator, who then waives the check each time. |
| A new store whenever the system group needs the waiver. | New client ports after each power cut that loses a voter. X and B would still serve the old store's clients. |
| **The waiver needs `--they-are-off`,** since a B that has been off cannot vouch. | One more flag after such a power cut, and it is still only the operator's word. |
| The same, but not if B answers with an empty disk. | Unsound: its volume may only be unmounted, and its token is still there. |
| `recover` only says what the waiver assumes. | `--yes` would skip it. |

`sim.TestADiskThatWasLeftBehindDoesNotServeWithAVoterThatWasFalselySaidToBeOff` plays the three steps with the false word, and is expected to fail.

The same holds with no `recover`, if copies of a majority's disks run elsewhere, and the originals then start out of their reach. The originals' disks and tokens are as after a plain restart.
A copy cannot change them, and refusing to start a copy would forbid moving a disk to another machine. So empty the original when you move a disk.
A cluster's only member [waits for an operator](bug-only-members-original.md) instead, if a `--join` node is silent.
