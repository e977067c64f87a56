# One member's purge deleted a protected record

**Found by** a model-run test of erasure.

**Symptom.** A hospital that was allowed to purge patient data purged the maker's recall, which a contract protected. The contract then dispensed the recalled lot.

**Cause.** A purge skipped the protection on purpose, so that personal data under a contract stayed erasable. No member could limit that to prefixes.

**Fix.** In format 4, a purge of a protected key gets `key_protected`, unless its contract lists it in `PURGEABLE_PREFIXES`. Every member approves that source.
Executors take the list from the compiled program, so it also counts in a version that format 3 installed.

In format 3, the SDK applies the same rule before it sends. That does not bind a purger's own client, so `collection retain` accepts a new purger
for a shared collection only in format 4, or with the explicit `--purge-protected`.

**Rejected.** Prefixes in the retention: every header repeats it, within 160 bytes, and members of v0.3.0 would ignore them.

**Cost.** In format 3, a purge first reads the contracts, which takes one more round trip.

**Tests.** `TestPurgeOfProtectedKeyNeedsPurgeablePrefix`, `TestPurgeOfProtectedKeyIsNotSentInFormat3`, `TestNewPurgerNeedsFormat4OrConsent`.
