# An import of many files took twice the documented memory

**Found by** an independent model-run test of the import.

**Symptom.** 67 files took 736 MiB for one shard on 32 cores, against about 350 MiB for one file.

**Cause.** One file per core was read at once, each with over 4 MiB of buffers.

**Fix.** At most two files per shard are read at once.

**Cost.** Less parallel parsing; its effect on the time was not measured separately.

**Test.** `TestConcurrentReadersDoNotGrowWithTheCoreCount`. The original script passes.
