# A collection that was abandoned in format 2 stayed open, and stopped every erasure

**Found by** a model-run test of retentions.

**How it showed.** A company listed a collection as abandoned under v0.2.0, upgraded, and approved a retention in a superset. It never erased a version there, and `company status` named no step.

**Cause.** Only `collection propose` closed abandoned collections, and it skipped them before the approval of format 3. Executors keep versions for every open dependent.

**Fix.** `collection upgrade` closes each abandoned collection that no confirmed state shows as started. `company status` names any other that is open.

**Rejected.** Closing them in every update. A closure is final, a collection may have started after it was listed under v0.2.0, and `company recover` can guess a listing wrongly.

**Cost.** A faulty node that reports a false start leaves the closure to the step in `company status`.

**Test.** `TestApprovalClosesUnstartedCollectionThatFormat2HasAbandoned`.
