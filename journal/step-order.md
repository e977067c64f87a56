# Steps that the company directory refuses

**Problem.** Only the manual enforced the order of some steps, because the offline directory did not know what the nodes had.

| Wrong order | Now |
|---|---|
| Survivors erased their old shares before their cluster accepted the new ones, and receipts paused | No update is written before the states confirm that. The check in `node apply`, which covered only a running survivor, is deleted |
| Over f orderers were replaced before a new collection had started, so it never could | That replacement needs a state in which it has started |
| A second update hid that the first had disconnected an orderer | The node's machine records the moved peers until it works again |
| After a recovery, an old manifest overrode the addresses that the orderers use | Such a manifest needs an explicit `--exchange` |

**Rejected on paper.** An ordinary update could instead withhold the new share keys until the states confirm them. It would then have to issue
rotated keys to a cluster that is between two generations. A refusal needs a remedy for lost updates, so `finish-reshare` keeps copies, and can be repeated.

**Cost.** A replacement of an executor takes one more `company confirm`, unless the states are in its output directory.
A faulty node can confirm falsely, which only restores the earlier risk.

**Tests.** `internal/deploy/company/step_order_test.go`, `TestLaterUpdateAwaitsPeersThatEarlierOneDisconnected`,
`TestStaleManifestKeepsRecoveredAddress` and `TestOperationsReplaceExecutorAfterLostUpdates`.

An independent model-written review read the steps that `cordon company status` computes after a loss, and found no fault. A tolerated number of faulty nodes cannot make the directory refuse updates. It ran no test.
