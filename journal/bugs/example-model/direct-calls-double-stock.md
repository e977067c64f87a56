# Direct calls of `ship` or `cancel_case` doubled a case's stock

**Found by** a model-written review of an earlier fix.

**How it showed.** A pack was both in stock and in transit, after a `ship` of a cancelled case, or a `cancel_case` whose
`receivers` omitted the one with the shipment.

**Cause.** Only the Go steps called `dispatch_case` before `ship`, and only they knew all receivers.

**Fix.** `ship` requires the result of `dispatch_case`, a digest of the receiver, the case and its contents. A dispatched
case returns to stock only after `cancel_shipment`, which excludes every later `ship`. `inventory` also stores the
company's receivers, and `cancel_case` requires all of them.

**Rejected.** Cancelling a case in every receiver's collection would show it to rivals and need all of them online, and
the same packs could still ship under another SSCC.

**A limit.** A client of the sender can compute the digest itself. [No design binds the sender](../../old-disks-and-false-data.md).

**Why no contract can prevent it.** Take two histories that differ only in the sender's private collection: in one the case is
dispatched, and in the other it is cancelled. The receiver's executors run `ship` on the same records in both, so only
an argument that the client cannot produce in the second can separate them. Whatever a contract returns is a function of records
and code that its callers can read, so that argument must be the executors' signature, which is a receipt.

| Design, none implemented | Why it fails |
|---|---|
| The receiver verifies the receipt of `dispatch_case` | It stops the forgery. But every receipt shows its collection's position and height, so each shipment would tell a distributor the volume of the sender's private steps, and thus of its rivals' shipments |
| `ship` requires a claim of the packs in `all` | It shows every shipment's time and size to rivals, and the same client can write the claim |
| `ship` requires a role, or a secret | The client that ships holds it |
| `ship` marks each pack, and `inventory` refuses marked packs | The client only has to forge after the private step instead of before it. A full case would also need 328 of a transaction's 256 keys |

**Cost.** A direct caller of `ship` needs one more transaction and argument. `CancelCase` needs a profile that covers
every receiver's collection.

**Tests.** `TestStepsConserveStock`; `test_only_a_dispatched_case_ships`, `test_cancellation_needs_all_receivers` and
`test_case_of_the_first_version_needs_all_receivers` in `TestContracts`.
