# A trace showed the wrong containers

**Found by** an independent model-run test of the vaccine example.

**How it showed.** It lacked the pallet of a case that was loaded before it was filled, and showed containers that the pack had left.

**Cause.** Each aggregation opened its own interval, which only a strictly later unpacking ended.

**Fix.** The trace replays each object's aggregations with one parent at a time, and intersects the periods of nested containers.
An ObjectEvent DELETE ends a period, every scan of a container is shown, and a serialized material's lot ends at its use.
A pallet's scan that lists the packs of its cases does not move them.

**Cost.** None measured.

**Tests.** `TestTraceReplaysContainment` and `TestTraceFollowsTheLotOfASerializedMaterialUntilItsUse`.
