# A retry paid twice after a development profile of v0.1.0 was reissued

**Found by** a model-written review of the journal, and reproduced on real processes.

**Symptom.** v0.1.0 applied a payment of 100 with `--as a`. After the upgrade, a retry with a new profile named `a/0` made the total 200.

**Cause.** A reissued profile lists its name's earlier keys from the company directory, in which `cordon dev up` records no profile.

**Fix.** The upgrade of a development deployment first records them.

**Cost.** One file per profile. They appear in `cordon client list`.

**Test.** `TestInterruptedFixtureOpens` used to write that record itself. It no longer does, and fails without the fix.
