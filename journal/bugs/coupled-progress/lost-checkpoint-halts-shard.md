# A shard halted after the loss of both orderers that had its checkpoints

**Found by** an independent model-run test of the loss of 2f disks.

**Symptom.** Two followers made several checkpoints stable while the other two were down, and then lost their disks. Every node was ready, and the shard gave no receipt.

**Cause.** The filters resumed from the survivors' old checkpoint, and the executors had dropped the bundles after it.

**Fix.** An executor sends a dropped bundle's stored statement if the filter has declined the body, so the orderers attest the checkpoints again.
That alone did not help: acknowledgements followed only releases, so the executors never learned of the declined bodies. Orderers and filters now also
acknowledge after a stall.

Requiring 2f+1 holders for a stable checkpoint was tried first, and dropped. A cluster with only 2f running orderers would stop at its window, and four
existing tests rely on 2f holders.

**Cost.** One timer per collection at each orderer and filter, and at most one more acknowledgement per second during a stall.

**Test.** `TestShardResumesAfterLossOfAllCheckpointHolders`. The original script passes.
