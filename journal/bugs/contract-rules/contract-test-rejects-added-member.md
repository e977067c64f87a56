# A contract's test failed a valid read of a collection that had gained a member

**Found by** a model-run comparison of the test runner with the ledger.

**How it showed.** A hospital had joined `maker+supplier`. The ledger executed its contract's read of that collection, and the test failed it.

**Cause.** The runner infers members from a collection's name, which a change of members keeps.

**Fix.** A test can declare the members with `t.set_members`, which the failure names.

**Rejected.** Without the inference, tests would again pass reads that the ledger refuses. The runner has no ledger to ask.

**Cost.** Such a test needs one more line.

**Test.** `TestDeclaredMembersDecideARead`.
