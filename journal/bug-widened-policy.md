# Widening one prefix's sites copied another's values to barred sites, where they could stay

**Fixed.** A model testing operators' tools found it, with no fault.

Both `""` and `q0/` have `--sites a,b,c`. The operator then widens `""` to five sites, or removes its policy. In 4 runs of 4, the values of `q0/`
reached the files of d and e, though `groups` soon showed three replicas. In 3 runs of 6 they were still there after two minutes.

## The copy

Neighbours with equal policies share a group, and a group is placed by its first key's policy. So the controller ordered the splits and the
new replicas together, and a leader adds replicas before it splits.

`plan.Next` now adds no replica in a site that any key of the group is barred from. The leader makes its splits instead, and each part then moves by
its own policy. The exception is a site that still has a voter. It has the keys already, and [a failed voter must be replaced](bug-policy-waits.md).

We considered changing the controller instead. Two policies may have no site in common, so a group has no single policy to be placed by.
Goals also come from merges and from earlier leaders, and the right half of a split inherits one. All of them pass through `plan.Next`.
Other code that reads the first key's policy only orders snapshots, paces a pinned leader, pools statistics or words a message.

## The stay

A node records which barred keys it has erased. It took keys out of that record only if it saw a replica of them, or no bar, in one of its checks
5 s apart. It missed a replica that came and went between two checks, or during a long erasure. `policy remove` soon followed by `policy set` could do that too.

The store now keeps the record itself. It clears a span whenever a replica is installed or removed, and that takes the span out of the record,
and out of any erasure under way.

## Cost

An older release's record may be wrong, so it is ignored. After the upgrade, each node in a barred site erases once more, in the background.
The row has one new field, which older releases skip. Until they are upgraded, older leaders can still make the copy.
A group that must split gets its new sites only afterwards.

## Tests

`TestWideningAPolicyCopiesNoKeyThatAnotherConfines` in `lab/sim`, and `TestKeysThatCameAndWentNoLongerCountAsErased` and
`TestAnOlderReleasesRecordOfErasedKeysIsNotTrusted` in `mvcc`. The model is `spec/sites.pml`. The planted bugs are `replica-in-barred-site` and `erased-despite-a-visit`.
