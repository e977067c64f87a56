# An abandoned transcript destroyed confirmed shares

**Found by.** A model-written review; an independent model-run test reproduced it on real processes.

**How it showed.** After `replace-executor` had started over and the second transcript was finished, the first was carried
to the survivors. They then refused every update, and the cluster issued no receipt.

**Cause.** An executor could not tell which of two requests was the later one, and each confirmation replaced its new
shares of the release key and of the collection keys. An earlier copy of the current transcript did the same, because a
dealer dealt again with new randomness.

**Fix.** Requests have a serial number, and an executor refuses one below the last that it has seen. A dealing is a
function of the executor's secret for that request, so a repetition gives the same shares. An executor confirms only one
share per request.

**Cost.** At g >= 2, a copy of the transcript that went to other dealers is refused, and the operator must use the latest
copy or start over.

**Tests.** `TestAbandonedTranscriptErasesNoConfirmedShare`, which now carries the abandoned transcript to its end, and
`TestEarlierCopyOfTranscriptErasesNoConfirmedShare`.
