# An executor ran on the store of another shard

**Found by** an independent model-run test of recovery.

**Symptom.** With the data directories of another shard, two executors signed that a confirmed record was absent. Under load, a single
diverged executor stayed ready through 11 stable checkpoints. Orderers accepted a peer's store too, with its voting record.

**Cause.** Only the genesis root tied a store to its cluster, and all empty collections have the same root. A checkpoint was compared
only if it arrived at exactly the executor's height, and no block was compared with its parent.

**Fix.** The [owner record](restore-accepts-backup-of-another-ledger.md) names an executor's cluster, and an orderer itself, also in
the initial store of a bundle. In a store of v0.1.0, the first bundle statement shows the cluster. Each block's parent hash is checked,
and each stable checkpoint is compared with the stored digest of its height.

An orderer's store of v0.1.0 does not say whose votes it holds. Its first start with this version binds it to the node that starts it.

**Cost.** One read per checkpoint.

**Tests.** `TestNodeRefusesForeignStore`, `TestOrdererRefusesInitialStoreOfItsPeer`, `TestBlockWithAnotherParentIsNotExecuted` and
`TestDivergenceIsDetectedAfterPassingTheCheckpoint`. Both variants of the case pass.
