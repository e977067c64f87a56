# A feed and a mirror completed at a lost position

- **Found by** a model-run test of the clients after restores.
- **Symptom:** `--until` with the ID of a transaction that a restore had lost succeeded without that write. The mirror stored the position, and could not continue.
- **Cause:** A feed's queries do not name its end, so no executor compared it with the restarts.
- **Fix:** In a log that has had a restart, the feed confirms its end with a query before it completes.
- **Cost:** One more query for such a feed.
- **Tests:** `TestFeedDoesNotCompleteAtLostPosition`.
