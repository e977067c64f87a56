# Replays of one call put its client in debt

- **Found by:** a model-written review of the code.
- **Symptom:** After an orderer had replayed one large call 32 times, the client's next call did not execute.
- **Cause:** A copy that ran out of its block's steps left no record, so each replay ran and was charged again.
- **Fix:** From format 2, a charge also writes a marker of that copy, which expires with the submission. A marked copy gets only the
  free steps. The marker is on the debt's shard, so it adds no wait. The SDK's retry is a new copy.
- **Cost:** One more lookup for each call that reads a debt, and one small record for each that is charged. Not measured.
- **Tests:** `TestReplaysOfAnUnexecutedCallAddNoDebt` and `TestReplaysInLaterBlocksAddNoDebt` fail without the fix.
