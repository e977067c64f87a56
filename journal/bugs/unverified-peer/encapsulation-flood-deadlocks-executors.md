# A flood of encapsulations deadlocked a partner's executors

**Found by** an independent model-run test of the core, with one lying orderer.

**Symptom.** The orderer offered 40 MiB of submissions that each reserved 5 MiB, and so had 320 encapsulations. The partner's three
executors then waited for each other to decrypt one block, also after the orderer was gone and after their own restart.

**Cause.** An executor answered a peer only for a session that was cached, pending or in a stored block. Between its eviction from
the cache and the storing of its block, nobody answered, and each executor needed such a session to store its own block. Also,
only the origin's admission bounded reservations, so a block could have 130,000 encapsulations.

**Fix.** An executor answers for every encapsulation of a verified block. Voters refuse a batch that reserves over 15 MiB, and
a section that reserves over 64 MiB. Reservations count in an origin's share of a block.

**Failed attempt.** The first version of the test passed without the fix, because two peers had evicted different sessions.

**Cost.** Not measured. A section may still reserve four times what its bundle can return.

**Tests.** `TestExecutorServesEvictedSessionsOfUnstoredBlock`, `TestReservationsOfBatchAndSectionAreBounded`,
`TestLeaderSelectsValidReservationsAndOtherOriginsBatches` and `TestReservationsOfManyClientsAreSplitIntoValidBatches`.
