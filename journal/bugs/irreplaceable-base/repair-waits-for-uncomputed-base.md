# A repair waited for a base that no executor had

- **Found by:** a model-run test of disk faults with a retention.
- **Symptom:** Each executor had one changed byte in another record. All logged `abandoned a snapshot` forever.
- **Cause:** A transfer insisted on the certified base, which exists only as hashes until it is installed, and each repair had discarded those.
- **Fix:** After three failures, a transfer tries each earlier base, and last the block records after its own state. If a peer reports those
  as deleted and none supplies them, it starts again with the certified base. A cluster's only executor does the same with its own salvage.
- **Rejected:** A one-way fallback to the block records. It hangs in a quiet collection if the peer with the base was only offline.
- **Cost:** Such a recovery fetches the block records twice, once to find the earlier bases.
- **Test:** `TestClusterRecoversFromDamageWithEveryOrigin`.
