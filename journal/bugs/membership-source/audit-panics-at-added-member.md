# The audit panicked at a member that joined after a founder's removal

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** A nil pointer in `confirmCurrent`, on every run.

**Cause.** It looked up each founder's manifest, and ignored the added members' retired keys.

**Fix.** It checks every member whose manifest the directory has.

**Cost.** None.

**Test.** `TestAuditAtMemberThatLacksARemovedFounder`.
