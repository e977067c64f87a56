# After a rollback, a dropped key blocked every update

**Found by** a model-run test of upgrades.

**How it showed.** A rotation was repeated, which dropped its first key, and the company then returned to v0.2.0. Every executor without that key refused its updates.

**Cause.** `company.json` listed the dropped key among the rotated ones, with a flag that v0.2.0 ignores.

**Fix.** The file lists dropped keys in a field of their own, and reserves their epochs.

**Rejected.** Omitting them under a later recovery time would let an old copy of the directory omit keys in use too.

**Cost.** None known.

**Test.** `TestStateFileListsNoDroppedKeyAsRotated`.
