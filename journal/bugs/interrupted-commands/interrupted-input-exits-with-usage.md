# An interrupted `put --file -` exited with 1 and its usage

**Found by** an independent model-run test of the clients.

**Cause.** A signal had come to end a blocked read, whose error counted as one of the arguments.

**Fix.** A transaction command that is interrupted before it has its operations exits with 4, `not_sent`.

**Test.** `TestInterruptEndsACommandWithBlockedStreams`.
