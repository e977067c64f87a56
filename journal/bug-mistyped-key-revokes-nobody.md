# A mistyped `client revoke --key` succeeded

**Found by** an independent model-run test.

**How it showed.** The command warned, exited with 0, and revoked nobody.

**Cause.** It must accept keys without a record, such as those of `cordon dev up` or from before the recovery of a directory.

**Fix.** It refuses an unknown key of which one quarter occurs in an issued key, and names that client. That detects up to
three wrong digits.

**Cost.** None.

**Not covered.** A mistyped key that has no record still gets only the warning
(`TestKnownBugMistypedKeyOfUnrecordedClientIsAccepted`).

**Tests.** `TestRevocationRefusesMistypedKey`.
