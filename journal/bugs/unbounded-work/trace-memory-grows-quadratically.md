# A trace needed gigabytes for one event with many inputs

**Found by** a model-run test of the example.

**How it showed.** One event with 6,000 inputs took over 1 GiB.

**Cause.** The lookup of each input parsed and kept its own copy of that event.

**Fix.** A view decodes each record once.

**Cost.** A view keeps its decoded events until it is dropped.

**Test.** `TestRecallIsAlwaysShown` requires that two lookups share an event.
