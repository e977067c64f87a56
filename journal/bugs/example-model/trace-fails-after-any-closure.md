# Closing any collection ended every trace

**Found by** a model-run test of the example with a closure.

**How it showed.** After an empty, unrelated collection was closed, `trace` and `events` failed with `dependency_closed`.

**Cause.** The view read every collection through the private one, which is impossible for a closed one.

**Fix.** The view tries that path when it opens, and reads a closed collection directly.

**Cost.** One more query for each shared collection.

**Test.** `TestRecallIsAlwaysShown`, with a closure.
