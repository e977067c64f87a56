# The filters' virtual queue kept a company from catching up

**Found by** repeated runs of `TestConsortiumToleratesEveryVariant` on a loaded machine: 2 of 7 timed out.

**How it showed.** Each round took longer than the last. The maker's executors stayed 30 to 75 blocks behind in the shared collection,
with a full window, and waited for each other. The supplier was current.

**Cause.** A feedback loop. The private collection waited for the shared one, and each shard for the other, so the filters found releases
late and slowed their virtual queue. That held each checkpoint for up to 2 s. With a full window, only a checkpoint lets blocks in, so the
idle executors got one window in about 2 s, and the waits continued. It takes a log that fills its window in 2 s, which the tests' small
checkpoint interval allows. The failed runs did not record the queueing times. A simulation showed the same lasting lag in two of
three seeds, and the change below alone removed it.

**Fix.** A release stops queueing once the filter has accepted half a window of later blocks. That time depends only on outer traffic.

**Cost.** While a collection's backlog exceeds half a window, its late releases leave on the coarse grid, and so reveal more than the
budget. The guarantees already exclude releases that late. The timing channel was not measured again.

**Test.** `TestCompanyCatchesUpThroughFullWindows`. Without the fix, two seeds lag by 46 to 145 blocks, and with it by at most 3.

**Afterwards** `TestConsortiumToleratesEveryVariant` and `TestTwoFaultsPerTier` each passed 30 of 30 runs, five deployments at a time
beside other tests. An earlier series of eight at a time was stopped: the disk was saturated, and rounds took up to 90 s. Two of its six
runs of `TestTwoFaultsPerTier` timed out at about one block per second, while emptied executors were still catching up.
