# A mistyped `client revoke --key` succeeded

**Found by** an independent model-run test.

**How it showed.** The command warned, exited with 0, and revoked nobody.

**Cause.** It must accept keys without a record, such as those of `cordon dev up` or from before the recovery of a directory.

**Fix.** It refuses an unknown key of which one quarter occurs in an issued key, and names that client. That detects up to
three wrong digits.

**Second fix.** The directory cannot tell any other unknown key from that of a client that a recovery has forgotten, and refusing it would
make that client irrevocable. The command writes the file, and exits with 5. `dev up` now records the keys of its profiles.

**Cost.** A script that revokes a forgotten client must accept exit code 5.

**Tests.** `TestRevocationRefusesMistypedKey`, `TestRevocationOfUnrecordedKeyIsNoSuccess`.
