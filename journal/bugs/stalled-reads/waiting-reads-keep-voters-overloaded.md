# Waiting reads keep the voters overloaded

**Found** in [a run on 352 machines](../../separate-machines-latency.md#open-problems), and reproduced on one machine by two model-run tests.

**Symptom.** Once voters lack CPU time, dependency reads stall for a minute or more, leaders change again and again, and the backlog drains only after the load has ended.

**Reproduction.** Four companies with one shard get 300 tx/s for 60 s, 85% of them reads of `all`. From the seventh second, SIGSTOP and SIGCONT limit the voters of three companies to 0.37 times the CPU time that they had used.
The other test offers `pinegate.json` at 40,000 tx/s to 352 processes on one machine, about six times its capacity.

**Cause.** A voter's work grew with the time for which a read had waited, in two ways.

| Work | Profile |
|---|---|
| Each announcement, commit and selection evaluated every waiting batch against all members, and computed the leader timeout for it. The earlier rate limit was per collection, and at least 13 scans per second. Each urgent batch scanned the whole queue too | 37% of all CPU time in the overloaded `pinegate` |
| A client's signature was verified in the queue of each voter that forwarded the overdue batch, again after each deferral of 5 s, in each proposal, and in each batch of the client's retries | 77% of a limited voter's time, once the first was fixed. In one collection, it verified 21,267 signatures for 2,897 submissions |

No profile exists of the run on 352 machines, so that it had these causes is an inference from the same symptoms.

**Fix.** A scan asks the gate about the oldest waiting read of each dependency, submitter and section. The announcements of one turn of the event loop cause one scan, and urgent batches scan a long queue at a bounded rate.
A batch has one verification job at a time, and an orderer caches its recent valid submissions.

These are all runs of the first test, on four cores of a busy machine. The limit follows the CPU time that each run first measured, so it varies.

| Build | The slowest read, at a limit in cores |
|---|---|
| v0.3.0 | 64 s at 0.066, 68 s at 0.056, 63 s at 0.061, 62 s at 0.069, 60 s at 0.067. Under 1 s without a limit |
| 98c05a55, with format 4's fixed bounds and without this fix | 43 s at 0.068, 18 s at 0.059 |
| With this fix | 6 s at 0.067, 19 s at 0.058, 13 s at 0.065, 10 s at 0.070. **At 0.043, some reads got no receipt,** and the median took 16 s |

The last run had [further causes](#the-remaining-stall).

With only the first fix, `pinegate`'s backlog after 30 s of load drained in 22 to 27 s, against 60 s or more with v0.3.0, in three alternating runs of each.

**Failed attempts.** Limiting only one company's voters, to a tenth for 10 s and then to half, caused no lasting stall in v0.3.0: its origins stop forming batches, so the backlog stays small. The first fix alone did not end the stall of the limited voters.

**Cost.** The cache takes up to about 4 MiB, and one short hash per submission.

**Tests.** `TestEvaluationsOfReadsDoNotGrowWithBacklog`, `TestUrgentBatchesScanLongQueueAtBoundedRate`, `TestWaitingSubmissionIsVerifiedOnce` and `TestBatchThatEveryVoterForwardsHasOneVerificationJob`.

## The remaining stall

**Reproduction.** The same load ran for 45 s on a faster machine, where a voter used 0.09 to 0.11 cores without a limit. At 0.043, 0.022 and 0.014 cores, the slowest read took 1.2, 2.9 and 12.7 s.
At 0.009, which is below what the load needs, the backlog stopped draining 25 s after the load, and 2,700 transactions were open when the limit was lifted after 60 s. With writes instead of the reads, it drained.

**Cause.** The profile showed no dominant function. The status did: origins waited for their own cluster to deliver a block of `all` that all of its orderers had.

1. A read needed 2f+1 announcements of each member within 300 ms. Voters that get a core about once per second rarely answer that close together.
2. An origin took the missing announcements for a stalled dependency, and rejected its waiting reads. Their batches stayed in its outbox, and the clients sent them to the next origin.
3. Each retry formed a further batch, which became overdue and went to every voter. One voter received about 3,600 submissions for its 840, and 9.5 MB of batches.
4. [The repetitions of offers and complaints](../overload/repeated-messages-prolong-overload.md) grew with the number of those batches.

**Fix.** If fewer than 2f+1 announcements are recent, the latest 2f+1 since the read arrived count. A seat of the reading collection that answers late is no stall for 5 s.
A retry joins the batch that holds its submission. The first two rules affect no validity rule, and all apply to format 3.

These are all runs at such limits, on a machine whose load varied. The limit was lifted 60 s after the load.

| Limit and load | Build | Longest commit gap, s | Slowest transaction, s | Drained at the limit |
|---|---|---|---|---|
| 0.009 cores, 45 s | Before | 90, 30 | 108, 58 | No, yes |
| | After | 27, 23, 47 | 48, 50, 61 | Yes, in all three |
| | Before, with writes instead of reads | 37 | 60 | Yes |
| 0.008 cores, 30 s | Before | 54, 49 | 90, 80 | No, no |
| | After | 42, 28 | 49, 31 | Yes, in both |

The gaps remain long, as they are without reads. With 0.03 cores in bursts about a second apart, the slowest transaction took 10 and 13 s before, and 8 and 7 s after.

**Cost.** An old announcement can make a leader propose a height that has become stale, which costs a leader change. The height is still one that the leader itself held 500 ms earlier, or a fixed bound.
An origin keeps one map entry per unordered submission.

**Tests.** `TestReadIsOrderedAlthoughVotersAnnounceAtDifferentTimes`, `TestRetriesFormOneBatchAtEachOrigin` and `TestBacklogOfReadsDrainsAtOverloadedVoters`.
