# An interrupted `company update` could not be repeated

**Found by.** An independent model-run test of the upgrade.

**How it showed.** `dev up` was killed while it wrote a company's updates, and then always failed with `updates-a.partial:
file exists`. Depending on the moment, deleting that directory lost keys.

**Cause.** Nothing recorded whether a staging directory belonged to the saved state.

**Fix.** The company directory records the output before it stages it. The next command renames the staging directory if
the state was saved, and otherwise deletes it.

**Cost.** Three more syncs per command that writes bundles or updates.

**Tests.** `TestInterruptedOutputIsCompletedOrDeleted`.

## A kill during the restarts for format 3

`cordon dev up` was killed under load while it replaced the processes of v0.2.0, which left a filter and an executor stopped. The repeated
command skipped stopped nodes and restarted their neighbors, so a cluster had two faults. The restarted executor never became ready, and each
repetition waited for it. The command now starts the stopped nodes, and waits for them, before any restart.
`TestDevUpUpgradesDeploymentWithStoppedNode` ends at the command's timeout without that.
