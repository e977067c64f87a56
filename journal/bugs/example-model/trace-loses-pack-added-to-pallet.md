# A trace lost the pallet to which a pack was added, once its case was unpacked

**Found by** an independent model-run test of the vaccine example.

**How it showed.** The trace ended at the unpacking of the case, without the later damage to the pallet.

**Cause.** An earlier fix made the trace ignore an ADD to a container that already held the pack's parent.

**Fix.** The replay remembers these outer containers while they hold the parent without interruption. When the object
is unpacked from its parent, the innermost one becomes its parent. A later event also no longer extends an earlier
period in a container if the object's current parent has brought it back there.

**Cost.** None measured.

**Tests.** `TestTraceReplaysContainment`. Since each earlier fix had broken another sequence,
`TestTraceMatchesContainmentModel` compares the trace with a model that moves objects at random through four levels.
Its events have distinct times.
