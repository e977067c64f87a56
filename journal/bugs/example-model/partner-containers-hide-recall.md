# A partner's containers removed recalls from a trace

**Found by** a model-run test of the example, on the real programs.

**How it showed.** A hospital captured 510 nested containers around a pack. The trace then warned of its limit, and omitted the recalls of the pack's lot, of its case's lot and of a raw material.

**Cause.** All companies' events shared [one limit of lookups](../unbounded-work/partner-containers-delay-trace.md), and a lot whose lookup was refused counted as visited. With 10,000 stated lots, the limit of identifiers had the same effect.

**Fix.** The trace first follows the maker's events alone, with limits of their own. The second pass follows all events, and what the first has looked up is free.

**Rejected.** Following the lots before the containers leaves the case's lot and the limit of identifiers. A limit for each company has to decide who pays for what a partner's link leads to.

**Limit.** One partner can still displace what only another partner's events lead to. The trace then warns.

**Cost.** At most twice the lookups at the limits. Below them, the first pass looks up what the second needs, plus any container that a partner's event has ended.

**Test.** `TestPartnersStatementsDisplaceNoRecallOfTheMaker`.
