# A faulty orderer answered a repeated read with an earlier receipt

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** A gateway read a balance, added 100, and repeated the read with the same idempotency key within one second. One
faulty orderer returned the first read's receipts, and the SDK accepted the old balance.

**Cause.** A reply was bound to a hash of the signed request, which omitted the session's counter. Equal requests of one second
had one hash.

**Fix.** Format 2 derives a reply's salts from the submission's ID, which covers the counter and the encapsulations. It needed no
further change, and has no cost of its own.

**Tests.** `TestReplyToEqualEarlierReadIsInvalid` fails if the salts ignore the ID. The original script recognized a repeat by its
envelope, which now varies with the reservation. A copy that uses the ciphertext's length, and requires that a receipt was replayed,
shows the bug on v0.1.0 and passes now.
