# A trace omitted a recall that stated a quantity

**Found by** an independent model-run test of the vaccine example.

**How it showed.** The recall of 10 packs of a lot of 10 was in no pack's trace.

**Cause.** Every event with an amount counted as one about another part of the lot.

**Fix.** An amount that reaches the lot's size concerns the whole lot. A partner may not know that size, so an event that adds,
deletes, holds or destroys a part, or has a disposition that is not routine, is shown too, as `10 of the lot`.

**Cost.** A trace can show a marked event that concerns other packs of the lot.

**Tests.** `TestTraceSelectsQuantitiesOfTheLot`.
