# The lot in a Digital Link was ignored

**Found by** an independent model-run test of the vaccine example.

**How it showed.** `capture` dropped an event that corrected the lot in a pack's link, and a trace lacked the recall of such a lot.

**Cause.** The event ID and the trace saw only the canonical identifier, which has no lot, expiry or other attribute.

**Fix.** The ID includes these attributes, unless they repeat the event's master data, and a trace follows the lot.
Records of v0.1.0 keep their IDs and their retractions. If one occupies the ID of a different event, `capture` stores that event
under the ID with a suffix.

**Cost.** An event that names a pack by URN and one that adds the lot in a link are now two events; the demo relied on the opposite.
A capture that finds known events reads their records back.

**Tests.** `TestIDIncludesLinkAttributes`, `TestTraceFollowsTheCorrectedLotOfADigitalLink` and `TestCorrectionOfALegacyEventIsStored`.
