# Adding a member crashed the orderers that were updated last

**Found by** a model-run test of additions, on v0.3.0.

**Symptom.** An orderer without its update exited at the join block with `refusing to send`, and again at each restart.

**Cause.** Its log had the new seat and its directory did not. It sent to that seat, and its status looked up the company's name.

**Fix.** A shared log sends nothing to a member that the directory lacks, reports nobody for that member's messages and batches, and says that it waits for its update.
Omitting the receivers alone moves the crash to the status.

**Cost.** Every message of a shared log checks its receivers.

**Test.** `TestOrdererWithoutAddedMemberWaitsForItsUpdate`.
