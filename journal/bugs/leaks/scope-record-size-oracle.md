# A scoped client measured records outside its scope

- **Found by:** an independent model-run test of credentials.
- **Symptom:** An unauthorized cross-shard read used the load budget, so a second transaction's retry gave the record's
  exact length.
- **Cause:** Format 1 plans and loads the keys of a cross section before admission.
- **Fix:** Format 2 already planned only admitted transactions. Its prefetching still read the keys of unauthorized
  ones, and charged their sizes to the prefetch budget. It now skips them.
- **Cost:** One more scope check per transaction; not measured.
- **Tests:** `TestKeyOutsideTheScopeIsNeitherLoadedNorPrefetched`, which checks that no key is loaded at all. The
  original script assumes format 1's budget and batching. A port to format 2, whose client puts the forbidden read into
  the same submission, passes. It derives the length of a readable value, and all four forbidden lengths if rejected transactions are planned.
