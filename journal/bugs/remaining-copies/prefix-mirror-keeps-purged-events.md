# A mirror of a prefix kept a purged record's events

**Found by** a model-run test of the connectors.

**How it showed.** A call wrote under the prefix and outside it. After a purge of the outside key, the feed omitted the call's events, and the mirror kept them.

**Cause.** The mirror stored a transaction's events, but saw only the purges under its prefix.

**Fix.** The mirror reads the whole feed and selects the prefix itself. It stores a digest of each outside key [with the events](mirror-keeps-purged-events.md). A profile that may not read the whole feed gets no events.
Storing no events with a prefix was rejected, since it would break existing reports.

**Limit.** Events that v0.3.0 stored lack their outside keys. The changelog says to start such a mirror again.

**Cost.** A mirror of a prefix reads as much from the ledger as a full one.

**Test.** `TestMirrorErasesEveryCopy`, with a purge under another prefix.
