# `doubt` could not name the records of leases that it listed

**Fixed.** A model testing operators' tools suspected it.

`doubt list` spells a lease's record as `\leases/...`. But `--key` and `--prefix` read only clients' keys, and refused that as a bad escape.
An operator could accept those records only all at once, with other keys. `--prefix '\xff'` took them in unasked, since it used the span of a policy.

Both flags now read keys as the list spells them. Only the empty prefix has both clients' keys and leases. There is no cost.
The test is `TestKeysInDoubtAreChosenAsTheyAreListed` in `cmd/shapeshift`.
