# A retention that its company had replaced still committed

**Found by** a model-run test of retentions, on the real programs.

**Symptom.** One member approved a short retention with a purger, and replaced it with `forever` before any update. Its partner then approved the first setting. That committed, deleted the member's history, and let the partner purge.

**Cause.** A company directory keeps every approval, and the orderers offered each revision above the log's.

**Fix.** A later revision withdraws the earlier ones, as a removal withdraws an addition. The company's orderers neither offer them nor vote for them. That also covers the directories of v0.3.0.

**Rejected.** Deleting the earlier approval from the directory. Nodes refuse an update that lacks an approval of theirs, as one from an old copy.

**Limit.** The signature stays valid. With four or more members, a quorum can omit the company, so a faulty leader that gets the signature from one of its orderers can still commit the change.

**Why no rule removes the limit.** Take two runs in which the company has signed revision 1, and its messages are then delayed. In one run it also signs revision 2. The other members receive the same messages in both.
In the run without revision 2 they must commit revision 1, since a quorum must progress without one member. They therefore commit it in the other run too. Requiring the company's vote on that block only moves the last
moment of a withdrawal to that vote, which a leader can also hold back. Only the commit of a later revision ends an earlier one. `cordon collection retain` and the manual say so, and claim no withdrawal.

**That argument was wrong.** It assumes that a quorum must commit a retention without the company, but an honest leader already waited for every approver's current offers. Since v0.5.0 a voter requires f+1 of
them from one cluster of each approver, which one faulty orderer cannot supply. An offer that honest orderers have sent still counts until its replacement arrives.

An expiry of the offers was built and dropped. The fear was endless leader changes while an approver is down and only some voters remember its offers. But replacing a leader for its inaction takes a quorum that could also vote for the change.

**Cost.** While an approver is down, a leader that still has its offers can lose its term.

**Tests.** `TestReplacedRetentionDoesNotCommit`, `TestRetainStatesThatAnEarlierRevisionCanApply`, `TestFaultyLeaderCannotCommitReplacedRetention` and `TestRetentionWaitsForStoppedApproverUnderOneLeader`.
