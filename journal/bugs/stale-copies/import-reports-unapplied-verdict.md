# An import reported a final status for a verdict that it had not applied

**Found by** a model-run test of a deployment.

**How it showed.** A member imported the verdict of a follow-up before the verdict that sends it. The command printed `rejected`, and the message later stayed open.

**Cause.** The client took a message that is not open for a settled one. That holds only for a message from the common log.

**Fix.** The verdict of a follow-up that the copy does not have open gets the status `not_open`, and the command says what to import.

**Cost.** A repeated import of such a verdict gets that status too, since a copy keeps no record of a settled follow-up.

**Test.** `TestClosedSourceReturnsGoodsAfterItsCopiesHaveSentDifferentData`.
