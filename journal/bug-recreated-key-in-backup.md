# An incremental backup took a key that was deleted and put at once for a new one

**How it showed.** A model testing backups made chains that passed `--check`, and then could not be restored, or brought a deleted key back.
It took one transaction that deletes a key and puts it again. `restore --prefix` made such transactions itself.

**The cause.** A feed shows that key as created, with no previous version. The export took "no previous version" for "did not exist".

**The fix.** For each creation, the export takes what it replaced from the key's earlier change in the piece, or reads it at the piece's first revision.
That costs one point read for each key that a piece creates, a thousand to a transaction. Its time was not measured.

**What else was tried.** Giving every creation its previous version in `mvcc` would change watches, and etcd gives no `prev_kv` there either.
The export was the only other reader of that field.

The export's feed also sent to a channel from the node's loop, and would have blocked that if the channel were full. It now fails the attempt instead. No way to fill it is known, so `TestAnExportThatDoesNotReadNeverBlocksTheLoop` fills it by hand.

**The tests.** `backup.TestAKeyThatOneTransactionDeletesAndPutsIsRecordedAsReplaced` counted 44 keys of 22.
`etcd.TestKeysThatAreDeletedAndPutAtOnceAreTheSameAsEtcds` compares the answers and events of a hundred such transactions with etcd's. It found no difference.
