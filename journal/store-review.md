# Review of snapshots, expiry, the read path and the executor's pipeline

This is an independent model-written review of the record store, the executor, the queries and the conversion, from cc35e6f to
ecfae1d. Its author wrote none of that code, and wrote the fixes below except 515bbea. Nobody else has reviewed them.
Each test failed without its fix.

## Findings

| Severity | Execution | Fix | Test |
|---|---|---|---|
| Wrong answer at one executor | A backup copies Pebble, and then archives hard links, which still grow. If the executor installs a snapshot meanwhile, the archive gets the new progress record without the gap or the snapshot. The restored store returned version 78 of a key instead of 235, with no error | The value log starts a new segment after an installation, and no file is created while a backup links | `TestBackupGetsNoProgressPastLaterSnapshot`, `TestLinkAllOmitsFileCreatedDuringIt` |
| Honest executors disagree, in a rare case | A shard section applied a revocation, and its job then failed for a dependency's missing history. The repetition found the clients revoked, and wrote nothing. This needs one shard, format 1 and a misplaced cross-shard transaction | A failed run undoes its revocations | `TestRevocationIsWrittenByRepetitionAfterMissingHistory`, with a constructed plan |
| Data race, value unused | Sorting a memtable prefetched header bytes that a write changes | It loads only immutable bytes (515bbea, found independently) | `TestReadsRunConcurrentlyWithRewritesAndMaintenance` |
| Data race, value unused | Storing a block of format 1 copied the entries that the next block's job was indexing | It reads only their offsets | `TestWritesOfFormat1AreEncodedWhileTheyAreIndexed` |

Recording each file's length in the backup was rejected. The lengths must be taken after the copy of Pebble, which refers to
them, so an installation could still fall between the two.

## Suspicions that reading ruled out

| Suspicion | Why it cannot happen |
|---|---|
| Early sealing depends on timing, and skips the reply budget of a block with queries | A query is admitted only to a shard section, and such a section is never sealed early |
| An outcome query reads a dependency whose index has dropped more | It may name neither a dependency nor a position |
| A snapshot's root depends on when merges ran | Later versions never expire earlier, and merges keep the records of the certified and the pending snapshot |
| A refreshed cache entry hides a newer version after a transfer | Only a version at or above every run's highest position refreshes it |
| The block check rejects a healthy Pebble file | Pebble's source reads several blocks at once only to copy a table or a span of it, which the store never asks for. A new version of Pebble needs this check again |
| A scan of format 1 is charged otherwise than by v0.1.0 | `SkipKey` counts the same versions as the loop that it replaced |

## Limits

- A faulty peer that a transfer had chosen kept it while it sent one page per timeout. A later test confirmed that: a peer
  with a delay of 900 ms sent all 105 pages. Since the transfer compares its peers' latencies, that peer sends 14 of 106. A fixed minimum
  rate was rejected, because it would discard pages when every peer is busy. Chunks are not timed: they come from all peers, until
  one is invalid or unavailable.
- The tests of snapshots and expiry in package `executor` have g=1. The case g=2 was only reasoned about.
- That format 1 gives the same bytes rests on reading and on the compatibility fixtures. No new run of v0.1.0 was compared.
- The exchange of session keys, the derivation of salts and the orderers' use of reserved bytes were not examined.
