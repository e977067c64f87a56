# `cordon mirror --until` exited during an outage

**Found by** a model-run check of the manual's promises.

**How it showed.** The command ended with `no_reply` after one timeout, although the manual says that the mirror waits.

**Cause.** With `--until`, every error ended the command.

**Fix.** A timeout is repeated with and without that flag.

**Cost.** A script that relied on the exit must set its own time limit.

**Test.** `TestMirrorInUnusualEnvironments`, with all nodes paused.
