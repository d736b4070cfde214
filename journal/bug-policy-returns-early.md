# A write just after `policy set --sites` reached a barred site

**Fixed.** Found by a model listing the store's assumptions.

**How it showed.** The command returned, a client put a key with the prefix, and its value was in a barred site's log until that site's erasure.

**Cause.** The command only recorded the policy. Groups split and move afterwards.

**Fix.** `policy set --sites` and `policy remove` wait until the prefix's groups have left any barred sites, by the same check as a restore. After two minutes they fail, with the policy still changed.
To refuse writes until then would also cover other clients, but would make each such change an outage.

**Cost.** The commands take as long as the moves, and fail while a group of a confined prefix is down. The admin API's calls still return at once.

**Test.** `TestAWriteJustAfterPolicySetReachesNoBarredSite`, in `test/backup`.
