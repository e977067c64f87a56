# An idempotency key belongs to the client's name

Outcomes were stored under a hash of the client's public key, so a retry from a reissued profile applied again. They are now
stored under a hash of the company and the client's name. Step debts and revocations stay with the key.

A retry needs no further scope check: it gets the stored result only if it is the same transaction, whose keys admission has
checked. `GetOutcome` names no keys, so the record now lists the dependencies that its transaction read.

Outcomes of format 1 cannot be renamed, since they are part of the state digest and hold no name. The first version read them
only for the same key, which left the fault open for a profile that is reissued just after the upgrade. A credential now lists up
to 8 earlier keys of its name. Each costs 16 bytes in every submission, which is why the limit is low. That fix in turn leaked
results to a narrower profile, because an old record does not list its dependencies. Model-written reviews found both.

A 16-byte transaction digest would make the record smaller. It was rejected: with a collision, which takes 2^64 hashes, a
client could obtain a receipt for a transaction that never ran. `outcome-expiry.md` continues this.
