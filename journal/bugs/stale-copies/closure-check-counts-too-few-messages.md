# The check of a closure counted too few open messages

**Found by** a model-written review.

**How it showed.** If the scan failed or exceeded its 5 s, `collection close --check --profile` printed the number of messages until then, or nothing, as if none were open.

**Cause.** The count ignored errors, so that a stalled collection could still be closed.

**Fix.** After an error, the command prints that the number is unknown, and why. It still succeeds.

**Test.** `TestIncompleteCountOfOpenMessagesIsReportedAsUnknown`.
