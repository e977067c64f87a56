# A block record's salt seed could follow from its header

**Found by** a model-written review of the code.

**Problem.** The seed hashed a submission's secret only if the submission's first transaction was in the shard's slice. If only a later one wrote there, the seed
could be a hash of the header alone. Nothing leaks while the record holds the values, but a guess of an erased one could be tested against its commitment.

| Option | Verdict |
|---|---|
| Hash the secret of every submission in the block | Rejected: a shard would have to decrypt submissions that it does not execute |
| Only a MAC of the header under the collection's key | Rejected: executors keep that key after an erasure |
| Hash the secret of each submission with any transaction in the slice | Chosen. Every value or event in a record comes from such a transaction |
| A MAC of that hash | Added, for one HMAC per block. A record without a transaction then has no public seed either, and a client cannot compute that of its own block |

The seed is part of the state digest, so the rule starts with format 3. A value in a record of format 2 may have a public seed.

**Tests.** `TestSaltSeedNeedsSecretOfSubmission` and `TestSaltSeedOfBlockWithoutTransactionIsNotPublic` fail under the rules of format 2.
