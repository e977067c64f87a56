# A survivor's prescribed backup lacked its new shares

**Found by.** An independent model-run test of the operators' procedures.

**How it showed.** A survivor whose `config.json` was restored during a replacement was ready, but refused the update that
ends the replacement. With both survivors restored, the cluster stopped for good.

**Cause.** The new shares, and the key that decrypts them from the transcript, were only in the live `config.json`.

**Fix.** A survivor derives that key from the request, its old share and its TLS key, which are all in the backup. The
company directory keeps the finished transcript, executors' updates carry it, and `node apply` recomputes missing shares.
Returning to the old generation was rejected on paper, since it would make the replaced executor's share valid again.

**Cost.** A survivor's configuration of the last revision before the resharing, together with the transcript, now yields
its new shares. Configurations of earlier revisions do not. An executor whose current `config.json` may be stolen must be
among the replaced ones.

That cost was [a bug of its own](../leaks/old-share-and-transcript-yield-current-share.md); the transcript no longer suffices.

**Tests.** `TestRestoredSurvivorRecoversItsNewShares`.
