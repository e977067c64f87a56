# A node's start during its backup reported "already running"

**Found by** a model-run test of backups.

**Cause.** A command that uses a stopped node's store takes the node's lock, and every holder counted as a node. A second backup likewise reported that "the running node does not answer".

**Fix.** A command locks one byte and a node the whole file, so the error names the kind of holder. The locks still conflict with those of v0.3.0. The start still fails, and systemd repeats it each second until the command has ended.

**Test.** `TestStartDuringBackupOfStoppedNodeNamesTheCommand`.
