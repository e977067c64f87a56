# Retired contracts and a partner's proposals filled the limit

- **Found by:** an independent model-run test of contracts.
- **Symptom:** After 64 retirements, every new name was refused.
- **Cause:** The limit counted all entries of the manifest.
- **Fix:** From format 2 it counts the contracts that are not retired, and the approving company's own proposals. A
  retired entry stays, so that version numbers never repeat, up to 4,096 names. Every approval drops the expired
  versions of all entries.
- **Cost:** A longer manifest, within the same 1 MiB.
- **Tests:** `TestRetiredContractsDoNotCount`, `TestProposalsOfOneMemberDoNotBlockAnother`.
