# One read made all orderers of a lagging new member discard their stores

**Found by** a model-run test of additions, on v0.3.0.

**Symptom.** A company joined `orders` while it lagged in `all`. Its private collection then read `orders`, and each leader in turn logged `store is corrupt`.

**Cause.** A join block counted as usable although its vector named a block that the company lacked. The leader read that header, and an absent record counted as disk damage.

**Fix.** A join block becomes usable like any other block. A leader names only blocks that it holds. An absent or undecodable record is `kv.ErrInconsistent`,
which keeps the store, and which only shortens the answer to a peer's request.

**Cost.** The read waits until the company has caught up.

**Test.** `TestReadOfJoinBlockWaitsForTheBlocksThatItNames`, `TestAbsentRecordIsNoDiskDamage`, `TestAbsentRecordOnlyShortensTheAnswerToAPeer`
and `TestNoRequestAroundJoinBlockHorizonOrTipStopsAnOrderer`.
