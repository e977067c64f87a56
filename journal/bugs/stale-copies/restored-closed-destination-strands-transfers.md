# After a restore, a closed collection never gave a verdict again

**Found by** a model-run test of restores.

**How it showed.** Each delivery was refused with a request for a new contract version, and each approval with `collection_closed`.

**Cause.** Every restart stopped transfers until the next version, because it may have lost one side of a transfer.

**Fix.** A shared collection restarts only after its closure, and has then lost only rejections and applied verdicts. Repeating those is safe, so from format 4 on
the check skips them. It still refuses a verdict whose handler declares a message, which would be sent again under another ID.

**A limit.** A closed private collection keeps the check, since its header does not say whether the restart preceded the closure.

**Test.** `TestRestoredClosedCollectionRepeatsOnlyDeliveriesWithoutMessages`.
