# An executor that v0.1.0 had replaced received plaintext after the upgrade

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** The retired machine ran at its address while its replacement was stopped. Its memory then held a
record that was written after the format change.

**Cause.** Every certificate of v0.1.0 has generation 0, and the upgrade left the nodes in that generation.

**Fix.** `collection upgrade` increases the generation of every executor. The next update, which the upgrade applies to
stopped nodes, retires all earlier certificates. Client profiles omit the executors' generations, so that v0.1.0 still
reads one that is issued in between.

**Failed attempt.** With that alone, an upgrade of running nodes stalled in `TestFixturesOpen`: `apply` waited for the first
executor, which refused its peers. For this update it now waits only until the executor has loaded it.

**Cost.** An executor without that update has no link to those with it. Orderers and filters, which carry only
ciphertext, keep generation 0, so one that v0.1.0 replaced must be replaced again.

**Tests.** `TestUpgradeRetiresEarlierExecutorCertificates`.
