# The identity file misses two kinds of copies

**Open.** Recorded with [the detection of copied files](../../old-disks-and-false-data.md), and reproduced in unit tests.

**Symptom.** The check at an orderer's start takes two copies for the original directory: one without an identity file, as v0.2.0 left it, and one that is taken and written back in place within one run
that a kill ends. Unless its peers know [a later incarnation](old-copy-goes-undetected.md), that orderer counts against f unnoticed.

**Cause.** A directory without the file counts as new. Only a start or an orderly stop replaces the file, and a write in place keeps its inode.

**Tests.** `TestKnownBugCopyWithoutIdentityFileIsUndetected` and `TestKnownBugCopyWrittenBackAfterKillIsUndetected`.
