# A repeated `ReserveDoses` reserved twice

**Found by** an independent model-run test of the vaccine example.

**How it showed.** A reservation of 40 doses timed out while a partner was paused. Its repetition left 80 reserved.

**Cause.** Nothing identified a reservation.

**Fix.** The step takes a reservation ID, which the contract records per company and allocation. A repetition succeeds and changes
nothing. An idempotency key would expire, and would hold for one client only. The other steps still refuse a repetition, on purpose:
a second `DispensePack` of a pack must not report success.

**Cost.** `ReserveDoses` and `reserve` take one more argument, and each reservation stores a record.

**Tests.** `test_repeated_reservation_counts_once` in `TestContracts`.
The case was ported to the new signatures with its scenario unchanged, and showed the bug before the fix.
