# Deterministic simulation

The orderer, filter and executor were each tested alone. Their recovery paths meet only when several tiers fail at once,
which tests on real processes reach rarely and cannot replay. `internal/sim` runs them together from one seed.

    go run ./internal/sim/cmd/simulate --first-seed 1 --seeds 10000 --parallel 12
    go run ./internal/sim/cmd/simulate --first-seed 9 --trace        # or --trace-messages

## Decisions

- **Faults last until 200 receipts have arrived**, not for a fixed time, so that transactions commit through them. A run
  that needs over 120 virtual seconds is counted as `run/fault phase timed out`.
- **Each run omits about a quarter of the fault kinds** and quadruples another quarter.
- **Only lost disks, wrong clocks, lasting outages and Byzantine nodes use the fault budget.** Any number of nodes may
  crash or be cut off for a while. In half of the runs, nodes within the budget stay down until all receipts are in.
- **Quiescence is required twice**, before and after the readback, because a new block repairs a stuck replica and hides
  it. Bugs 1, 2 and 5 showed as a timer that never stopped.
- **Seeds share 1,024 topologies**, each provisioned once per process. Provisioning was 6% of a run of 1,126 seeds.
- **A seed names a run only for one version of the code.** Failed seeds stay in `regression_test.go`, and every cause
  but bug 2 also has a scripted test there, which was seen to fail without its fix.

A wrong guess: uniform loss and crashes at random times would be enough. After bug 1 they found nothing in 1,126 seeds.
The other bugs came after faults by message type, faults without load, and disks replaced in turn were added.

## Bugs

| # | Seeds | Symptom | Cause | Fix |
|---|---|---|---|---|
| 1 | 9, 54; 272 of 2,000 | Endless complaints; retries never answered | A leader dropped every batch that it had recently committed. A restarted voter had forgotten the commit, and a client's retry forms an identical batch | An offer states its sender's height, and is dropped only if the commit is above that |
| 2 | 1733, 2581 | A batch sent again after 50 s | Its deadline was up to 36 times the *current* timeout after the first offer, and the timeout grew meanwhile | Each timeout starts at the previous offer, and is at most 2 s |
| 3 | 3813, 5887, 10160, 21536, 21829, 22621, 22917 | **A cluster's state lost** although disks were replaced one at a time | A restarted filter announces height 0, so an empty executor was ready at once | It is marked as recovering on disk until it reaches g+1 intact peers, or all peers |
| 4 | 20477, 20800, 21893 | **A collection stalled for good** | The orderers and row 0 lost power before the stable checkpoint was synced. Row 1 had dropped the releases through it, and never passes a checkpoint outward | A checkpoint vote is synced before it is sent, and repeated with the threshold signature, so one honest voter suffices |
| 5 | 20496 | Two voters complain forever | A restarted leader cannot propose its round again, and only a minority held the pending batch | After a second complaint a voter sends one such batch to all |
| 6 | 20332, 21466 | A follower never ready | A Byzantine probe with end 0 read as "no announcement yet" | The end is at least 1 |
| 7 | 37164 | A collection stalled for good | An emptied orderer skipped to a filter's first release, and kept that cursor when the filter restarted from the genesis | The cursor follows a filter back; peers send the stable checkpoint on reconnection |
| 8 | 1003410, 1012941, 1017379, 1037065, 1052799, 1069211, 1085512, 1093236 | **A collection stalled for good** | An emptied orderer was ready before the end of its recovery was synced. The next disk was replaced, a power loss undid the first recovery, and no quorum was left | It votes, and so is ready, only after that sync |

For bug 4, letting a filter take the checkpoint from an inner row was rejected: the choice among valid proofs would be
a channel outward. For bug 3, asking the peers after every start was rejected: one silent peer would keep an intact
executor from being ready.

The fault budget changed once. At first an executor with an *old* disk counted against g only until it was ready. It
cannot know that its disk is old, so it now counts, like an orderer, until it has a block proposed after its start.
An independent model-written review showed that this hid a fault: behind restarted filters such an executor reported ready at
its old height, so restoring all three in turn lost the cluster's state. Every executor now asks its peers at every start,
and a silent peer delays an intact one by 1 s. The rejection of that above was wrong.

## Two bugs that no seed reached

Both were found by reading the code, and are within the fault budget. `disk_replacement_test.go` scripts them, and both
scripts failed before the fix.

**An emptied executor was ready at height 0**, with g=2: a liar and two lagging peers made g+1, although the one honest
holder had reported height 13. A report now carries the stable checkpoint, which the executor must reach and can copy
without the filters, and it waits 30 s for all peers before g+1 suffice. Waiting without a timeout would be safe, but one
silent peer would withhold readiness forever. No rule has both properties: a slow holder looks like a crashed peer, and a
nonce that made the orderers' answer fresh would be a channel outward.

**A collection stalled for good** after the disks of four followers were replaced while they reached only the seat, and
row 0 then restarted. Each had been ready without the stable checkpoint. An orderer that starts without one now asks its
peers until 2f have answered, and is not ready before. Admission and voting do not wait for that.

## 100,000 seeds

Seeds 1000000 to 1099999 ran at commit cbec50c, at 0.41 CPU seconds each on a saturated machine. **Eight failed**, all with
bug 8; none gave a wrong result. They pass with the fix, applied to that commit and to the later code. The whole range was not run again;
seeds 2000000 to 2009200 passed after the last fix.

The runs had 21,114,263 receipts during faults, 726,844 leader changes and 2,947,252 lost unsynced batches. In 7
of them the faults were stopped before 200 receipts had arrived. 24,995 had Byzantine nodes at every bound of every cluster. Each of
the 68 Byzantine variants acted at least 9,931 times. f, g and h were 2 in 9,764, 7,805 and 6,449 runs.

Those 7 seeds were not kept. At b3c7aec, the fault phase timed out in 1 of 829 seeds, 92000208. Its only cluster had 35 total power losses,
30 clock errors of all orderers and 172 emptied orderer disks in those 120 s, and gave no receipt. All 203 transactions had one within 7 s
of the last fault. So that timeout is no stall: nothing bounds the rate of passing faults.

| Fault | Count | Fault | Count |
|---|---|---|---|
| byzantine executor | 76,056 | message loss | 245,316 |
| byzantine filter | 68,738 | message reordering | 164,670 |
| byzantine orderer | 133,924 | old executor disk | 71,886 |
| clock jump | 46,212 | old orderer disk | 81,715 |
| clock skew | 85,100 | partition, noticed | 164,487 |
| connection reset | 85,915 | partition, one-way | 165,555 |
| crash just after a send | 132,928 | partition, silent | 164,924 |
| empty executor disk | 129,516 | pause | 245,667 |
| empty orderer disk | 235,931 | power loss of all nodes | 91,424 |
| lasting outage | 290,037 | power loss of some nodes | 246,332 |
| loss of one message type | 329,523 | process kill | 243,727 |
| machine reset | 247,680 | rolling disk replacement | 78,571 |
| message delay | 165,655 | slow disk and workers | 85,294 |
| message duplication | 86,282 | storage error | 140,249 |

## After the change to format 2

| Failure | Cause | Fix |
|---|---|---|
| `TestCheckpointSurvivesReplacedOrdererDisks` at h=0: **a collection stalled for good** | With one row, an emptied orderer was ready without the stable checkpoint, since executors could repeat every release. They now delete the bundles before that checkpoint | Every orderer waits for 2f answers |
| Seed 91210035: a balance that nobody had written | A false alarm. The faulty client's submission that had expired 2 minutes earlier was valid while all clocks were 21 hours behind. Changing that submission's value changed the balance | It expires 2 minutes before the collection's block time |
| Seed 530568: a refused read | A false alarm. The final read of all records had 2.13 MB of results, and the limit is 2 MiB | The read is divided |
| `TestCheckpointThatReachesOneOrdererBecomesStable`: two reads without a receipt | Only one orderer could reply, and the simulator's client always reached it with a copy that had already executed | That client retries at once after `replayed`, as the SDK does |

## Sensitivity

Each defect was put into a copy of the product, and seeds from 1 were run.

| Defect | Failed seeds | Check |
|---|---|---|
| No sync before a vote | over 100 of at most 400 | Conflicting votes |
| A cluster votes with 2f orderers | 18 of 400 | Different blocks at one height |
| An orderer with an empty disk votes at once | 5 of 400 | Conflicting votes |
| No executor sync at a checkpoint | 109 of 214 | Receipts |
| No duplicate detection | over 200 of at most 400 | Outcome of a retry; history |
| A dependency is read at its latest position | over 200 of at most 400 | Equal releases; history |
| A leader ignores closure when it chooses a vector | **0 of 400** | None. Voters still checked closure, so this could cost only a leader change |

## Cost

A seed runs about 45,000 events and 16 virtual seconds. It took 0.22 to 0.25 CPU seconds without Byzantine nodes, and
0.23 to 0.33 with them in half of the seeds, on 10 to 12 cores of a machine with a load average above 60. The profile is
flat: allocation is 27%, and no function has over 5% by itself. About 35,000 runs were made while the bugs were fixed;
seeds 50000 to 54480 passed after the last fix.

## Limits

- With g of 2 or more, an emptied executor is still ready early if a peer lies, the filters announce too little, and the
  only honest holder of the checkpoint is unreachable for 30 s or has restarted and forgotten its proof.
- An emptied orderer hears 2f peers, so it can miss a checkpoint that at most f others know. If their disks are replaced
  before they pass it on, and row 0 restarts, the inner rows must be restarted too.
- A crash keeps whole batches of writes. Torn writes and corrupt files are left to the tests of `pebblekv`.
- Links have no bandwidth or queue limit, and machines take no virtual time to compute.

## Fresh seeds after the second data path

| Commit | Seeds | Failures |
|---|---|---|
| Shortly before 4af55aa | 18,400 | None |
| 49d228e | 109,195 | 93620905 lost a committed batch, 93121043 stalled for good, and in 93200735 an orderer was ready one block early |
| c46a56c | 102,964 | 94350570 and 94550641 stalled for good, both because an orderer was ready before its key change was durable |
| e4b9a1c | About 19,400, and 7,700 more with a batch lifetime of 24 blocks | None |
| 187b7ed | 111,315, and 8,971 more with that lifetime | None |

All five failing seeds pass since 37b4d24. A failure appeared about once in 40,000 seeds, so the smaller runs show little. Ordinary seeds are too
short for an emptied orderer to start at an anchor, which the shorter lifetime changes. A seed takes about 1.4 CPU seconds, and 100,000 take about five minutes on 63 eight-core VMs.

## Fresh seeds with changes of members

Before the release run, 6,761 fresh seeds from 95000000, 95010000 and 97000000 ran on commits from c67f6f7b on, and 7 failed. Another 3,215 seeds from 96000000 ran on a temporary build that skipped
topologies of one company, and ended every other run with changes of members, weighted toward removals and closures. Of those, 3 failed. No failure was a safety violation.

| Seeds | Cause | In |
|---|---|---|
| 95010096, 95012031 | [An approver that missed a closure stalled](bugs/coupled-progress/approver-misses-closure.md) | The product |
| 95001004 | [A filter's ticks continued after a clock step](bugs/timer-guesses/idle-clock-step-keeps-filter-ticking.md) | The product |
| 95001334 | The wait for quiescence ended before a timed checkpoint | [A check](test-changes.md) |
| 95001782, 97000628 | A faulty client asked for a change notice in wire version 2 | [A check](test-changes.md) |
| 96000965, 96002034 | A company had to refuse its invitation | [The scenario](test-changes.md) |
| 95002258, 96000406 | A simulated client panicked at a repeated receipt after it got a new profile | The simulator |

**The release run** had seeds 98000000 to 98009999 at commit cb1083e7, divided into processes of 25 seeds. It equals:

    go run ./internal/sim/cmd/simulate --first-seed 98000000 --seeds 10000

**9,999 passed, and one failed.** In 98009707 the simulator's own Byzantine leader panicked, because its company was an added member and lacked a dependency. That seed passes with the fix, which changes
only the path that panicked. The range was not run again. A seed took 2.3 CPU seconds. The runs had 2,124,631 receipts during faults, 720 additions, 450 removals and 1,289 closures. In 12 of them
the faults were stopped before 200 receipts had arrived. The runs of the previous section had about one failure in 40,000 seeds, which a run of this size would usually miss.

The counter `event/leader change` gave 2.1 × 10¹² for this run, so it is not usable. It probably counts the high bits of the terms in which members change.
