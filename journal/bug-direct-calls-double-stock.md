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

**Still open.** A client of the sender can compute the digest itself. No contract can prevent that: `ship` sees only
its arguments and shared records, none of which the private collection can write or authenticate, since contracts hold
no secrets and verify no receipts. `TestKnownBugForgedDispatchDigestDoublesStock` is an expected failure.

**Cost.** A direct caller of `ship` needs one more transaction and argument. `CancelCase` needs a profile that covers
every receiver's collection.

**Tests.** `TestStepsConserveStock`; `test_only_a_dispatched_case_ships`, `test_cancellation_needs_all_receivers` and
`test_case_of_the_first_version_needs_all_receivers` in `TestContracts`.
