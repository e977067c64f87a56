# `--after` read below the entries of a transaction ID

**Found by** an independent model-run test of the clients, on v0.1.0.

**Symptom.** With `--after 'region:1[all:2]'`, a disconnected company's write applied at `all:1`, before a recall.

**Cause.** The command discarded the brackets. The SDK sent minimums only for the collections that a transaction reads, so
`region:1` had no effect either.

**Fix.** The command observes every entry, and rejects malformed brackets. The SDK also sends an observed position of a
dependency if the transaction reads one of that dependency's supersets.

**Cost.** Such a read waits for the observed collection too.

**Test.** `TestSDK/entries_of_an_ID`. The original script passes.
