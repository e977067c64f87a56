# An operation's null field was ignored

**Found by** an independent model-run test of the clients.

**Symptom.** With `"from": null` a condition checks the transaction's own collection, and with `"min": null` an addition has no bound.

**Cause.** `DecodeOperations` decodes null as an omitted field, although the OpenAPI specification allows no null there.

**Fix.** Null in `from` is an error.

**Failed attempt.** Rejecting null in `min` and `max` too was undone. Callers serialize an absent bound that way, as the gateway client of
`test/promises` does, and each of their unbounded additions would fail. That part is open (`TestKnownBugNullBoundIsIgnored`).

**Cost.** A caller that writes `from` as null must omit it. An operation whose text contains `null` is parsed twice.

**Test.** `TestNullSourceIsRejected`.
