# A slow clock exempted recent profiles from a restore's suspension

**Found by** a model-run test of restores.

**How it showed.** The company directory's replacement machine had a clock that was an hour behind. A client that had been issued and revoked within that hour read the restored records.

**Cause.** Orderers compared a certificate's time of issue with the time of the restore, which came from two different clocks.

**Fix.** A certificate that is issued during a suspension names it, and orderers refuse every other one.

**Rejected.** Refusing a clock that is behind the backups' reports would only narrow the gap.

**Cost.** None.

**Tests.** `TestSuspensionRejectsEarlierCertificatesUntilItIsLifted` now has the slow clock. The test of a restore with lost purges no longer waits for the next second before it issues a profile.
