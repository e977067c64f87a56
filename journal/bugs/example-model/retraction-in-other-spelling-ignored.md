# An error declaration in another spelling did not retract its event

**Found by** an independent model-run test of the vaccine example.

**How it showed.** A retracted destruction stayed in the trace, and one inspection was shown twice.

**Cause.** The event ID had come to include a Digital Link's attributes, which a URN cannot state, and the trace matched
only by that ID.

**Fix.** Events are compatible if they have the same ID without attributes, and no attribute conflicts. A trace shows
compatible events once. A declaration retracts its exact match, or else the first compatible event, and also the other
copies where none can be the correction.

**Cost.** An event with attributes is hashed twice.

**Tests.** `TestTraceMergesCopiesWithoutConflictingAttributes` and `TestDeclarationRetractsCopiesButNoCorrection`.
`TestLegacyRetractionIgnoresLinkAttributes` had expected the wrong result for an absent lot, and now uses a conflicting
one.
