# Uploads to an unavailable collection blocked those to others

- **Found by:** a model-written review of the gateway.
- **Symptom:** With 256 MiB of transactions waiting for an offline partner, any body of 64 KiB or more waited, and got status 429.
- **Cause:** All collections shared one budget for request bodies.
- **Fix:** Each collection also has a reserve of 16 MiB, the largest body. A request waits for whichever has room first.
- **Cost:** Up to 16 MiB more of bodies per collection.
- **Tests:** `TestUploadsToSilentCollectionBlockNoOther` and `TestBodyReserveServesWaitingUploadsInTurn`.
