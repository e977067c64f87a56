# The gateway asked callers to repeat a request for ever

The manual tells a caller to repeat a request after status 504 until it gets 200 or 409. Two reasons that no retry removes also got 504:
`history_pruned`, for a retry whose first receipt the retention has deleted, and `dependency_closed`. Both were added to the SDK after the gateway's table of
permanent reasons was written. Reading that table beside the manual showed the gap.

Both now get 422, with the codes `receipt_pruned` and `dependency_closed`. Status 400, which a query gets for `history_pruned`, would be wrong for a
transaction: it means "not sent", and a caller could answer it with a new idempotency key. `TestPermanentReasonHasStatusThatCallersDoNotRepeat` failed before the fix.
