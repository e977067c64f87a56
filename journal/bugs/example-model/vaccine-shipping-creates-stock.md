# `ShipCase` created stock

**Found by** an independent model-run test of the vaccine example.

**How it showed.** A case that was already shipped, not packed, or of unknown packs shipped and was unpacked: 4 packs became 10.

**Cause.** The step never consulted the sender's inventory, which a shared collection cannot read.

**Fix.** The private, idempotent call `dispatch_case` first compares the case with what was packed and assigns it to one receiver.
For a case that v0.1.0 packed, it also looks for a shipment in every other receiver's collection.

**Cost.** One private read and one private transaction per shipment. The profile must cover the private collection.

**Tests.** `TestStepsConserveStock`, and `test_case_shipped_before_the_upgrade_stays_shipped` in `TestContracts`.
The case was ported to the new signatures with its scenario unchanged, and showed the bug before the fix.
