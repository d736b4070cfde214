# Nodes sent S3 a header that their URL did not sign

**How it showed.** A model testing backups saw `Content-MD5` on each piece, and not among the signed headers. Amazon is reported to refuse that.
Against a mock that does, a backup retried for two minutes and failed. Amazon itself was not tried, before or after the fix.

**The cause.** The command signs a piece's URL before the node has read the piece.

**The fix.** The header is left out. A refusal of the request itself, such as a 403, now ends the backup at once.
An answer in chunks is no longer taken for a file that is too long, and a region that an Amazon endpoint names is no longer overridden.

**Cost.** The store does not check a piece as it arrives. The manifest has its SHA-256, which `--check` and a restore verify. A bucket that demands a checksum, as with Object Lock, will refuse pieces.
Signing once the piece is known would avoid both, but a node would have to hold the piece between two calls.

**The tests.** `bucket.TestALentPutSendsNoHeaderThatItsURLShouldSign`, `TestOnlyARefusalOfTheRequestItselfIsFinal` and `TestAnAnswerInChunksIsReadUpToItsLimit`.
