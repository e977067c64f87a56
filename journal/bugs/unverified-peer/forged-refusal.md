# A modified client got a proof that its applied transaction was refused

- **Found by:** an independent model-written review, with a test. All formats had it.
- **Symptom:** A client repeated its applied call with false declared keys on another shard. It got a final refusal, and `IsProofOf` accepted the proof.
  The reasons could be `idempotency_key_reused` after its own fence, `contract_failed`, `contract_not_found`, or that of an earlier operation.
  Looking for the same fault showed a second form, which needs no call: a repeated or unknown protobuf field makes the same operations a reuse of their key.
- **Cause:** Executors answer one encoding, and a verifier reads it as operations. The verifier has no contract, so it cannot check declared keys.
- **Fix:** A proof shows the request only if its bytes are the normal encoding, and if a refusal came after the contracts had confirmed the keys of every
  call. The rest of such a proof still verifies. The verifier applies this in every format. From format 3 the executors also commit to no request in such a
  reply, since the client could otherwise open the request in one proof and the result in another.
- **Cost:** An honest client cannot prove which call got `contract_failed` or `idempotency_key_reused`, or was refused by an operation before it.

| Option | Why not |
|---|---|
| Run the key functions before every final refusal | It would add metered steps to the paths that now run none, and leave the released formats open |
| Reject such a proof | Honest receipts of released formats must verify |
| Withhold the request of every refused call | That a contract refused a call is what applications want to prove |

**What remains.** A client that skips its claim can execute a call again after an upgrade has moved its keys, and the new version may really refuse it.
That proof is true of the version that it names. Preventing it would make executors wait for the key's shard. An execution after the key has expired is the same case.
A reply of format 1 or 2 can still be opened in two proofs, so a third party must require request and result in one.

An independent model-written review of the fix found no further form.

**Tests.** `TestAppliedTransactionHasNoProofOfRefusal`, and `TestRefusalAfterConfirmedKeysHasProof` for the limit.
