# Leader change

## Problem

The design called for Simplex with a stable leader, whose nullify votes are binding: a voter that has asked to skip the
rest of a term may not finalize later blocks of it ([prior-work.md](prior-work.md)). With f orderers of a required cluster
down, one more that times out alone then stops finalization for the rest of the term. In a committee of up to three
clusters, every cluster is required. A proposal must also be justified by a nullification of each skipped term, so voters
must keep and fetch a chain of them.

## Options

These were compared by argument. Only the last was built, so there are no measurements.

| Option | One lone timeout | Kept for a new term | Cost |
|---|---|---|---|
| Binding nullify votes | Stops finalization until the term ends, if f are down | A nullification per skipped term | None in messages |
| A skip vote per height | Bars one height | A certificate per skipped height | Unsafe if one certificate skips a whole term, so a stable leader is slow to replace |
| Non-binding complaints, then reports (chosen) | No effect | The highest notarization and the last complaint certificate | One more message delay and sync per leader change, and a quorum of reports in the term's first block |

The normal case is unchanged. [docs/internals/protocol.md](../docs/internals/protocol.md) has the rules and the safety argument.

The choice has a price in recovery. A quorum that has complained about term t may still commit in t. An orderer may
therefore report for t+1, lose its disk, and see its recovery batch commit in t. If it then finalized a block of t, its
forgotten report would let the next leader fork below that block. So it votes only from t+1, and the commit of a recovery
batch makes voters complain. Voters cannot verify that a disk was lost, so a faulty orderer can end terms too. The first
limit, one in 3 s, was too generous; it is now four in a row and then one in 30 s.

## An independent model-written check

A language model that did not write the protocol wrote the search in `internal/consensus/model_test.go` and reviewed the
replica. The search calls the production `Rules` and `IsQuorum`. One orderer per cluster signs anything, and every leader
proposes anything. With disk loss, a second orderer in each cluster may lose its disk, all at one moment.

A global state is a set of certificates. For each one, the search explores every run of a single voter, and then assigns
runs to voters, up to symmetry, so that each certificate has a quorum. The cost therefore hardly depends on the committee's
size, and the counts were equal for every size. It covers the rules, not the replica around them, and not liveness.

| Clusters | Terms | Heights | Notarized blocks | Disk loss | Global states | With a fork | Voter states | Violations |
|---|---|---|---|---|---|---|---|---|
| 1, 2, 4 | 4 | 3 | 5 | no | 517 | 482 | 2,335,112 | 0 |
| 1, 2, 4 | 3 | 2 | 3 | yes | 4,207 | 3,386 | 3,692,926 | 0 |
| 1, 4, 8 | 4 | 4 | 7 | no | 3,045 | 2,975 | 113,596,338 | 0 |
| 1, 4, 8 | 3 | 3 | 4 | yes | 21,680 | 19,057 | 71,776,207 | 0 |

The last two rows need `-large-model`, and take about 150 s and 65 s of one core per committee size.

Each weakened rule gives two conflicting finalized blocks, confirmed with the certificates in a causal order:

| Weakened rule | Global states until the violation |
|---|---|
| 2f orderers vote for a cluster, or half of the clusters are a quorum | 6 |
| No report check, or a finalize vote after leaving the term | 7 |
| Two votes in a round | 14 |
| A vote other than the first opens a term | 18 |
| Rejoining in the recovery batch's term | 517 |
| Complaining before the term is durable | 1,980 |

The last row was a real bug, found in review. A complaint binds its signer to nothing, so it was sent without a sync. A
quorum could complain about t+1, crash and resume in t, while one orderer reported for t+2 and lost its disk. That orderer
rejoined in t+1 with a forgotten report for a later term. A complaint now waits for the voting record.

## What failed in the check

- Treating complaints and reports as free-standing certificates in every state did not finish in 45 s. Complaints now
  count only before a disk loss, and otherwise reports are added with the block that needs them: 0.4 s for 3 terms.
- With a single disk loss, the two recovery weaknesses gave no violation for 2 or 4 clusters. Two quorums there share two
  clusters, and the one without a loss preserves safety. The model now allows a loss in each cluster.
