# A member that is cut off reads a dependency at an old position

**Found** by a model-written review of the guarantees.

**Symptom.** Company a reaches no other member of `a+b+c+d`. A minute after b's receipt, a read in a's private collection still gets the position before it. The read is exact at the position in its receipt,
and respects its minimum. A cluster that had lost only its own company's seat did the same, with any number of members.

**Cause.** Freshness was measured only against the blocks that the reading collection's voters hold. An idle dependency and an unreachable one both deliver nothing.

**Fix.** An orderer has a lowest fresh height for each dependency, which exceeds every height while the others could commit without its hearing of it. The leader orders no read below it, and voters defer one.

- A seat derives it from its links: the unreachable members must be a quorum. It broadcasts each change to its company.
- A cluster without its seat derives it from its standby's fetch, which now runs for any shared collection.
- After the isolation it is the height that the dependency has reached. A flag would release the waiting reads at the old height, before the missed blocks arrive.

The first version also applied to format 3, and had no exemption. That [broke the example's override](isolation-blocks-override.md), so the wait is now a rule of format 4.

**Gaps of the first attempt,** found by a model-run test and a model-written review. A follower took the bound that 2f+1 orderers of its seat had last broadcast, and zero without one.
It therefore read old positions for about 3 s after a start beside a silent seat, and without limit if two of the seat's four orderers were stopped. It now needs f+1 connected orderers that show a height
to be fresh, and at least their heights at the connection. The seat also counted members instead of asking the committee for a quorum, which missed a joining member.

**Rejected on paper.** Asking the dependency's quorum before each read adds a round trip between companies, shows them every read, and stops reads during any outage of that quorum.
A lease needs traffic in idle collections, and stops them likewise. A standby that polls without a read adds traffic to every outage.

**Cost.** Reads of a dependency wait while a quorum of its other members is unreachable, even if those are merely down. They also wait while both the company's seat and all other members' seats are.
No node can tell those cases from the partition. The first read after a pause waits for one fetch while the seat is down. `TestOutageOfAnyClustersMatchesModel` no longer permits a stale read, and expects these waits.

**What remains.** A silent link times out after 20 to 25 s. A seat that is connected but lags reads at its own height, and one faulty partner can give a standby an old block as its latest.

**Tests.** `TestIsolatedMemberReadsNoStalePosition`, `TestVotersOfIsolatedMemberAcceptNoStaleRead`, `TestClusterWithoutItsSeatReadsNoStalePosition`,
`TestSeatWithStoppedOrderersStillShowsIsolation`, `TestRestartedClusterReadsNoStalePosition` and `TestIsolatedJoiningMemberAnnouncesNoFreshHeight`.
