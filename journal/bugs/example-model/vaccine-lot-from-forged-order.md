# A lot was made from a forged order

**Found by** an independent model-run test of the vaccine example.

**How it showed.** A plain `put` of `order/1` in a distributor's collection let `MakeLot` apply. A supplier likewise unpacked a forged shipment.

**Cause.** `inventory` trusted these prefixes in collections in which no contract protects them.

**Fix.** `make_lot` accepts only suppliers, and `unpack` no supplier's collection. Only the maker makes lots, since a supplier
can read the same order and could use its material a second time.

**Cost.** None measured.

**Tests.** `test_unprotected_*` and `test_supplier_cannot_use_delivered_material` in `TestContracts`.
The case was ported to the new signatures with its scenario unchanged, and showed the bug before the fix.
