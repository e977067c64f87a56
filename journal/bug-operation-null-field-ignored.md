# An operation's null field was ignored

**Found by** an independent model-run test of the clients.

**Symptom.** With `"from": null` a condition checks the transaction's own collection, and with `"min": null` an addition has no bound.

**Cause.** `DecodeOperations` decodes null as an omitted field, although the OpenAPI specification allows no null there.

**Fix.** Null in `from`, `min` or `max` is an error.

**Cost.** A caller that writes those fields as null must omit them. An operation whose text contains `null` is parsed twice.

**Test.** `TestNullSourceOrBoundIsRejected`.
