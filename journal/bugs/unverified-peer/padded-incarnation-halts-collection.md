# A padded incarnation kept every restarted voter out

**Found by** an independent model-run test of the fix that added incarnations, with one lying orderer.

**Symptom.** A partner's orderer sent its incarnation with an unknown field of 32 MiB. Honest voters stored it and attached it to every
status, which then exceeded the message limit. No restarted voter could join, also after the liar was stopped.

**Cause.** Voters kept the received message instead of its signed fields.

**Fix.** They copy those fields.

**Cost.** None.

**Test.** `TestPaddingOfIncarnationIsNotStored`.
