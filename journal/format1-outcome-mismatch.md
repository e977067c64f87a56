# An outcome of format 1 cannot prove that a transaction is another one

**Problem.** Such an outcome has only the digest of one encoding. Executors took a different digest for different operations, and signed the refusal
`idempotency_key_reused`. A client that repeated its applied call with other declared keys thus got a proof that it was refused. Where the contract's versions differed, the refusal was
provisional instead, and the SDK searched for an encoding that would make it final. That failed for outcomes under two versions, for an expired version, and for a profile without the outcome query.

| Option | Verdict |
|---|---|
| Rebuild the original encoding | Built earlier, and incomplete as above. Its code in the SDK is deleted |
| A new reason only for calls | Rejected: v0.1.0 hashed the exact bytes of any transaction, and a sibling's outcome may be selected without the digest |
| A new reason for every mismatch, as "not executed" | Chosen. `key_used_before_upgrade` has no proof, and claims only what is known. The SDK does not retry it, and the gateway answers 422, since callers repeat a 504 |
| Put the earlier position into the reply | Rejected: a result that outgrows its reservation is sent again. `GetOutcome` returns the position and the result |
| Let outcomes of format 1 expire 25 hours into format 3 | Rejected: v0.1.0 promised to keep them, and the manual replaces an old receipt by a retry, which would then execute again. The cost is the lookups that format 2 also made |

The rule starts with format 3. In format 2, a provisional refusal now ends as unknown with `idempotency_key_reused`.
A transaction that writes none of the outcome's shards meets the SDK's fence instead, and is refused as with any other reused key.

**Tests.** `TestMismatchWithOutcomeOfFormat1IsNoRefusal` replaces three expected failures. `TestCallThatReusesKeyOfFormat1NeverApplies` runs on the data of v0.1.0.

**Review.** An independent model-written review found that a fence got the new reason too, which could end an applied transaction's retry as not sent. That is fixed.

That review also found [a forged refusal](bugs/unverified-peer/forged-refusal.md) in every format.
