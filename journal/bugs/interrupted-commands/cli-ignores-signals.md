# A command with blocked input or output ignored signals

**Found by** an independent model-run test of the clients.

**Symptom.** `put --file -` with an open input, and `watch` into a stalled pipe, needed SIGKILL.

**Cause.** The process caught every signal, and reads and writes did not watch the context.

**Fix.** In client commands a signal ends a read of standard input at once, and a blocked write after 2 s. After those 2
s, the next signal ends the process wherever it waits. SIGHUP counts as SIGTERM, unless it is ignored.

**Cost.** A copy and a goroutine for each read and write.

**Test.** `TestInterruptEndsACommandWithBlockedStreams`. The original script passes.
