# Voters accepted a dependency position that had been stale for 20 s

**Found by** an independent model-run test of the core, on v0.1.0.

**Symptom.** A leader that was cut off from a dependency got votes for a position before a recall, which the voters had held
for 20 s.

**Cause.** A voter kept three samples of the usable height. A new block overwrote the newest one, however old, so the
required height fell for 1 s.

**Fix.** A voter keeps every advance of the last 16 s and the one before them, so the bound is exact.

**Cost.** 32 bytes for each such advance. A leader that lags by 1 to 2 s under steady load is now replaced too.

**Test.** `TestFreshHeightIsHighestOneUsableForTheBound`. The original script passes.
