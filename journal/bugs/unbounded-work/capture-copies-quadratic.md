# Counting copies loaded a lot's commissioning event once per pack

- **Found by:** an independent model-run test of the fix that counts copies. No release had the bug.
- **Symptom:** Capturing 1,000 copies took 78 s, if one event named all 20,000 packs of their lot.
- **Cause:** The count loaded and parsed each pack's events separately.
- **Fix:** It merges the packs' indexes first, and loads each record once.
- **Cost:** Those records are in memory together.
- **Test:** `TestEventOfManyPacksIsLoadedOnce` checks the merge. Only the original script measures the time.
