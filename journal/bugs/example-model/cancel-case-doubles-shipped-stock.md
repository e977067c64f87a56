# `CancelCase` and `ShipCase` doubled a case that `shipping.ship` alone had shipped

**Found by** an independent model-run test of the vaccine example.

**How it showed.** Four commissioned packs became eight.

**Cause.** The steps trusted the dispatch record to name the only possible receiver, but a direct call does not update
it.

**Fix.** Both steps always read the shipment in the collections of all receivers. A shared collection cannot read a
private one, so a direct call after the dependency position of the step is still not detected. A direct caller of
`inventory` must list the receivers itself, since a contract cannot list collections.

**Cost.** One more key per receiver in these private transactions.

**Tests.** `TestStepsConserveStock`.
