# A pallet event that listed a pack removed the pack's case from its trace

**Found by** an independent model-run test of the vaccine example.

**How it showed.** The trace omitted the damage to a case from which the pack was later unpacked.

**Cause.** Every ADD moved the pack, and so did an OBSERVE unless an event had put the case on the pallet.

**Fix.** An ADD to an outer container moves nothing. Where the nesting is unknown, a later unpacking by name, or a scan
of the case to which the pack was added, extends the period in the case. Without either, the events are those of a move
to another container, and are read as one.

**Cost.** None measured.

**Tests.** `TestTraceReplaysContainment` and `TestLaterEventConfirmsContainment`.
