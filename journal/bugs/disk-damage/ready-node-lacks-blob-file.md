# An orderer reported ready although a file of its database was missing

**Found by** CI, in which `TestNodesSurviveDamageToEveryKindOfFile/deleted` failed once.

**Symptom.** An orderer whose blob file had been deleted started, reported ready and voted. Ten seconds later a compaction opened the file, and the
orderer discarded its store. The test had just stopped a second orderer, so the cluster had no quorum.

**Cause.** Pebble compares each table's size with its manifest when it opens a database, but opens a blob file only at its first use. A
shortened blob file, and a changed byte in a table or a blob file, had the same effect. Any of them costs an orderer its voting records.

**Fix.** A node verifies its database before it starts: the footer of every blob file, and every block of the newest 128 MiB of tables and blob files.
Compactions read those files first. Older blocks are left to the scrub, because an orderer's database grows with its log.

The other files are still verified when they are read. Damage to a segment of batches costs no votes, and an executor recovers from one peer.

**Cost.** A start reads up to 128 MiB more, and opens every blob file once.

**Tests.** `TestNodeFindsDamagedDatabaseFileBeforeItAnswers`, `TestVerifiedStoreHasNoDamageLeftToFind` and
`TestFileThatCompactionDeletesDuringVerificationIsNoDamage`.
