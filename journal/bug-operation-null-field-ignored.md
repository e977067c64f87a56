# An operation's null field is ignored (open)

**Found by** an independent model-run test of the clients.

**Symptom.** With `"from": null` a condition checks the transaction's own collection, and with `"min": null` an addition has no bound.

**Cause.** `DecodeOperations` decodes null as an omitted field, although the OpenAPI specification allows no null there.

**No fix was attempted**, for lack of time. Rejecting null outside `arguments` would fix it, and break callers that write unused fields as null.

**Test.** `TestKnownBugNullFieldIsIgnored`.
