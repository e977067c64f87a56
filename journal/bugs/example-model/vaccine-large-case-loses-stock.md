# A case of 100 packs could neither ship nor be unpacked

**Found by** an independent model-run test of the vaccine example.

**How it showed.** `PackCase` applied, `ShipCase` exceeded 256 keys, and no step returned the packs to stock.

**Cause.** Nothing enforced the limit of 80 packs, and the status `packed` was final, also for a cancelled order.

**Fix.** `pack` refuses more than 80 packs. `CancelCase` returns an unshipped case to stock. If the case is assigned to a receiver,
it first writes a cancellation in that collection, since an absent shipment there might still be pending.
A returned pack is still refused: the example has no collection in which a pack can travel back, and the check detects duplicates.

**Cost.** One more step in the API. A cancelled case's SSCC cannot be used again.

**Tests.** `TestStepsConserveStock`, and `test_case_with_a_pending_shipment_stays_packed` in `TestContracts`.
The case was ported to the new signatures with its scenario unchanged, and showed the bug before the fix.
