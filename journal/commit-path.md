# Shortening the commit path

## Problem

At 20,000 tx/s on separate 2-core machines, a block took 14 ms from its proposal to its delivery. These are means over the critical paths of one run.

| Step | ms |
|---|---|
| The proposal's hop, and checking its availability votes | 2.7 + 0.7 |
| Checking its clients' signatures | 0.9 |
| Two syncs, before the notarize and the finalize vote | 3.8 |
| The votes' hops | 3.8 |
| The hop of the attestations and of the block to the followers | 2.4 |

## Options

Only the first was built. The gains are estimates from that table, and none has been measured by itself.

| Option | Gain, ms | Decision |
|---|---|---|
| Sync the notarize vote while the block is checked | 1.3 | Built. The voting rules and their model are unchanged, since a recorded vote that is never signed only restricts its voter |
| No sync before the finalize vote | 1.7 | A restarted voter may have finalized a block whose certificate it has lost, and so cannot report. If all restart after a leader has equivocated, no term can start |
| Commit on 3f+1 notarize votes | 2 to 3 | The next leader must extend a block that f+1 reports name and that has no certificate. That changes the leader change, the argument for lost disks, fetching and the audit. It also waits for the slowest voter |
| Finalize votes to the followers, in place of attestations | 2 | Filters and executors need a second kind of proof, and followers need uncommitted blocks. To tolerate a slow voter, each voter makes 12 socket writes to followers instead of 6 |

The built option has one new case. The record may be durable while the check is unfinished or has failed, and a restarted voter used to repeat
its recorded vote. It would then vouch for signatures that it never checked. The record now says whether the check had passed. The first
version therefore never repeated a vote after a restart. The record is now written again when a vote times out.
