# An unstarted dependent delays a state transfer while another executor is down

**Open.** Found by a model-run test of memberships, on the real programs. It is a cost of [an earlier fix](../irreplaceable-base/transfer-skips-needed-versions.md).

**Symptom.** An executor was stopped until its peers had installed a later base of `all`. Its company then added `a+b`, which the partner did not start.
A second executor stopped, and the first returned. The company got no receipt in `all` for 60 s, and service resumed with the second executor's return.

**Cause.** While a peer is silent, a transfer fetches a base only if a stable checkpoint of each dependent has passed it. An unstarted dependent has no checkpoint.
The peers had installed the base before they knew that dependent, but the returning executor has no proof of that.

| Rejected, without being built | Why |
|---|---|
| Skipping a dependent without a known block or checkpoint | A dependent can have committed reads before its first checkpoint, and a returning executor may not have heard of them. One faulty peer could then make it skip their versions |
| Comparing the dependent's creation with the base | The check has no certified record that orders the two |

**Workaround.** Start or replace the stopped executor. The wait also ends once the partner has started the dependent, and that has a checkpoint after the base.

**Test.** `TestKnownBugUnstartedDependentDelaysTransferFromOnePeer`, which also requires the receipt after the stopped executor's return.

## With all peers up

The transfer then succeeds, and the executor signs results. But its readiness needs the same proof, so it reports not ready for as long as the partner has not started the dependent.
Its status advises `cordon retention advance`, which cannot help. `TestKnownBugUnstartedDependentKeepsRebuiltExecutorUnready` shows five minutes of that.
