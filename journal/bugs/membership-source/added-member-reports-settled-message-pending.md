# An added member reported a settled message as pending

**Found by** a model-written review, and reproduced in a test of the SDK.

**Symptom.** After a channel's line was deleted, the retry of a shipment at an added member ended as `pending`, with `unknown contract`.

**Cause.** The SDK searches the replaced versions of all contracts for the line. It stopped at a source that was replaced before the member joined, which its executors lack.

**Fix.** The search skips such a version, as [that for a call's outcome](added-member-cannot-call-contract.md) does.

**Cost.** None.

**Test.** `TestAddedMemberFindsAMessageDespiteSourcesThatItLacks`.
