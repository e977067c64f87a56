# At an added member, a replay reset the orderers although the executors refused it

**Found by** a model-run test of the operator's procedures, on v0.3.0.

**Symptom.** The orderers discarded their checkpoints, the executors refused, and the collection answered nothing.

**Cause.** The command looked for a retention only in the company's own approvals. An added member has it from its join block.

**Fix.** Every node also refuses for a retention in the join block. Any later one needs the company's approval.

**Cost.** None.

**Test.** `TestAddedMemberRefusesAReplayUnderARetention`.
