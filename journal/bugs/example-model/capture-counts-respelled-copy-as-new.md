# `capture` counted a copy with another link attribute as new

**Found by** an independent model-run test of the vaccine example.

**How it showed.** An event named a pack by its URN, and its copy by a link with the lot. `capture` printed `1 new`,
and `events` printed both. v0.1.0 counted it once.

**Cause.** The event ID had come to include link attributes, so that corrections are stored, and both commands compared
only IDs.

**Fix.** The copy is still stored, since it may state the lot, or precede the declaration that makes it a correction.
The contract reports that another event has the same ID without attributes, and `capture` then reads these events.
It counts, and `events` prints, what `RemoveCopies` leaves. The demo uses the link with a lot again.

A declaration without attributes also chose between two conflicting events of one transaction by their hashes, and so
could retract the correction. It now retracts neither.

**Cost.** One or two more keys per captured event, and one scan for each identifier with a possible copy.

**Tests.** `TestCaptureAndQuery`, `TestRemoveCopiesKeepsFirstTextsAndCorrections` and
`TestDeclarationRetractsNoConflictingEventsOfOneTransaction`.
