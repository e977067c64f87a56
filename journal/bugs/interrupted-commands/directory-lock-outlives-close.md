# A company directory stayed locked after it was closed

- **Found by:** one failure of `TestInterruptedFixtureOpens`, with `another command is using`.
- **Cause:** Inferred, since it did not recur: a child process holds a copy of every descriptor between fork and exec, and an
  `flock` lasts until all copies are closed.
- **Fix:** `Close` unlocks first.
- **Cost:** One system call.
- **Test:** `TestCloseReleasesLockDespiteInheritedDescriptor`.
