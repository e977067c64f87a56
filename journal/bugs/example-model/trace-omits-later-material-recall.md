# A trace omitted the recall of a raw material after its use

**Found by** a model-run test of the example, as an observation.

**How it showed.** A raw material was recalled a day after it went into a lot. No trace of that lot's packs showed it, although that is the usual order.

**Cause.** The trace selected a material's events only until its use, recalls included.

**Fix.** It also selects the later recalls of the material and of its lot, but not those of a container that once held it.

**Limit.** The trace asks the contract `lots` only for the lots that the pack may have, so a material's recall must be captured as an event.

**Cost.** None: the events were already fetched.

**Test.** `TestTraceShowsRecallOfRawMaterialAfterItsUse`.
