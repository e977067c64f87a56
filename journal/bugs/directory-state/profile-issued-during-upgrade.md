# v0.1.0 could not read a profile that was issued after step 1 of the upgrade

**Found by** a model that fixed the operator's tools. No release had the bug.

**Symptom.** Until the nodes were upgraded, a new client failed with `unknown field "format_version"`.

**Cause.** The profile held the whole approved key rotation, including its format.

**Fix.** It holds only the collection, the epoch and the key. A client of v0.1.0 learns the current key from its first reply.

**Cost.** None.

**Test.** `TestProfileIssuedDuringUpgradeHasKeyRotationsOfFormat1` fails without the fix. So does a script in which the real v0.1.0
pays with such a profile, and which retries that payment after the upgrade.
