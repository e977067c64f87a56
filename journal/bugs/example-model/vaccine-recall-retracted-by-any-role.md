# Any client could remove a recall from a trace, or add one

**Found by** an independent model-run test of the vaccine example.

**How it showed.** A maker's warehouse client retracted the recall's event, and the distributor's trace lost the recall. So it did
if the events with the pack's lot were retracted, or if `lots.recall` was called without an event. A supplier's captured
event made a released lot read `recalled`.

**Cause.** The trace read only events, which any client of a company can capture and retract.

**Fix.** The trace reads the lot's status from `lots`, and the pack's lot also from `inventory` and `shipping`. A recorded recall is
always shown. An event that claims the recall of a released lot reads `unconfirmed recall; the lot is released`. It is not hidden,
since it may precede the real recall, and the contract cannot refuse it, since it does not parse EPCIS.

**Cost.** A few more private reads per trace.

**Tests.** `TestTraceTakesRecallsFromTheContract`. The case was ported to the new signatures with its scenario unchanged, and showed
the bug before the fix.
