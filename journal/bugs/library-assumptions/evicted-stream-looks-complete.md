# An evicted stream of JSON lines looked complete

**Found by** a model-run test of the gateway under overload.

**How it showed.** About one scan in four returned 4 of 7 records with status 200 and a normal end.

**Cause.** The stream ignored the error of its last flush, assuming a broken connection. An eviction between two writes fails the later ones without breaking it.

**Fix.** A stream of lines breaks the connection unless its iteration and its last flush both succeeded.

**Cost.** None known.

**Test.** `TestLinesThatAreEvictedBetweenWritesBreakTheConnection`.
