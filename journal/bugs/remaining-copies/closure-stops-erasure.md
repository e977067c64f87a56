# A closure left an accepted purge unfinished

**Found by** a model-written review of the retention, and reproduced by a model-run test.

**Symptom.** A collection was closed within one retention after a purge. The plaintext stayed on every member's executors, and a removed member's copy behaved alike.

**Cause.** The earliest position did not move in a closed collection.

**Fix.** It moves in format 4. The horizon is part of the signed state, so format 3 cannot change. But a closed log has one member, whose own approval takes it to format 4.
That also completes the purges of collections that v0.3.0 closed. Until then, `cordon status` reports the collection.

**Cost.** A closed collection with a retention now loses its history after that retention, like an open one. Its current records stay.

**Test.** `TestPurgeCompletesInClosedCollection` covers a closure and a removal, each starting in format 3 and in format 4.
