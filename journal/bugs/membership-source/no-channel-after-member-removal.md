# No channel could connect two collections after the removal of a common member

**Found by** a model-run test of changes of members, on v0.3.0.

**Symptom.** `cordon channel create` named the removed company as a signer, and the executors refused that line.

**Cause.** A profile did not record removals.

**Fix.** A profile has its company's approvals of removals, and the signers are the remaining members.

**Cost.** The command needs a profile from after the removal.

**Test.** `TestChannelOmitsARemovedMember`.
