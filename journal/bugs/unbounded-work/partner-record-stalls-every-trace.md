# One partner's small records stalled every trace

**Found by** a model-run test of the example with a faulty client.

**How it showed.** Twenty records of 40 KB, each listing one part 600 times, kept a trace from ending within 60 s.

**Cause.** A view fetched and assembled every listed part, with repetitions and without a bound.

**Fix.** A view fetches a record's distinct parts, and assembles for each company at most four times the bytes that it has stored, plus 16 MiB. It skips that company's further large records, with a warning.
Refusing any repetition was rejected, since a valid event can repeat a part.

**Cost.** A valid event that mostly repeats one part of 180 KiB, beyond 16 MiB, is skipped.

**Test.** `TestRecallIsAlwaysShown`, with a record that repeats a part.
