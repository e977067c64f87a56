# In format 2, two writes with one idempotency key both applied

- **Found by** a model-run test of a documented limit.
- **Symptom:** Two clients sent different writes for different shards with one key at once, and both got `applied`.
- **Cause:** Format 2 has no claims. The client's search of the other shards preceded the write, and was not atomic with it.
- **Fix:** The client takes a lock that format 2's frozen rules already provide: a write that is always refused, under a key derived from the idempotency key, with the transaction's digest. Its outcome refuses the lock of any other transaction.
- **Failed attempt:** By argument only: reading a record on the key's shard checks no outcome there, and writing one would change the transaction's digest and proof.
- **Cost:** In format 2, a write with a chosen key takes a third round trip, and stores a second outcome. If the lock's holder has no outcome after 3 s, both transactions may be refused.
- **What remains:** Clients of v0.3.0 and earlier take no lock.
- **Tests:** `TestExactlyOneConcurrentUseOfKeyExecutes`, which now also runs in format 2, and `TestLockWithoutOutcomeRefusesOtherOperations`.
