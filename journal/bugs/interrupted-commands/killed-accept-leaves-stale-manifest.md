# A killed `collection accept` left a stale manifest

**Found by** an independent model-run test of the operator's tools, by reading.

**How it showed.** In a unit test, the company could not decrypt a partner's next key message, although it had repeated `accept`.

**Cause.** `accept` saves the new message key before it writes the manifest, and a repetition returned before that write.

**Fix.** The repetition writes the stored manifest, and still reports that every collection is accepted. There is no cost.

**Test.** `TestRepeatedAcceptWritesManifestOfInterruptedCall`.
