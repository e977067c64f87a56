# Nodes report their state to the company directory

**Problem.** The offline company directory knew what it had issued, and not what any node had applied. One update carried both the
executors' shares of a rotated key and the orderers' approval of it. If an orderer applied its part and the executors' parts were lost, a log
could switch to a key that nobody held. Escrow keys, a withdrawal command and four rules about `--from` files narrowed that, and
[one case stayed open](bugs/retired-keys/lost-orderer-blocks-key-withdrawal.md): with a lost orderer, nothing could tell whether a withdrawal was safe.

**Decision.** `node apply` writes a signed state, and `company confirm` stores it. A rotation takes two updates, and the approval is only
in the second. An unconfirmed key is then in no log, and the next rotation drops it. An executor without an update key generates one and
reports the public key, so the escrow, the chain of update secrets, the withdrawal and both `--from` flags are deleted.

| Question | Options | Choice |
|---|---|---|
| Which key signs? | The role's key, or the TLS key | The TLS key. Filters have no other, and a replacement already retires it |
| How many confirmations? | All 2g+1: one dead executor blocks a rotation, which is most urgent after a compromise. g+1 alone: g may be false, which leaves one share | g+1, and a copy in the directory of every other share. An executor without a copy must confirm, or be replaced |
| Keep the collection secret until the confirmation? | It would need no update keys | No. The whole key would stay on the provisioning machine, and in its backups, until an operator confirms |
| Does a state replace a known update key? | It would repair an executor that was restored from a very old backup | No. Such a backup can sign a state, and would redirect later shares |

**Found on the way.** The executors' updates carried the signed approvals, only to check public keys. A faulty executor could have passed the
64 bytes of a withheld signature through the timing channel to a faulty orderer. Those updates now have the rotations without signatures.

**Review.** An independent model-written review found that dropping a key let the executors accept an update that omits any key epoch, also one from
an old copy of the directory. Updates now name each dropped epoch. Such a copy can still mark one approved key as dropped. The executors keep their
shares, the orderers refuse that update, and the recovery clears the mark (`TestOldDirectoryCopyCannotDropApprovedKey`).

**What a state discloses.** A faulty executor chooses its version string, keys and signature, so the provisioning machine receives those bytes
from the execution segment. That machine already sees collection secrets and resharing transcripts. Outer tiers see only whether, and with which
update, an approval is issued.

**Cost.** A rotation needs a second `company update`, and a trip back from the executors. The first update may skip the other tiers.

**Approving a format.** `collection upgrade` needs the state of every node, and not of a quorum: an upgrade is never urgent, and a node of the
earlier program would stop at the switch. The state describes the running process, because a stopped node's service may still start the old binary.
Each member's offer of a new collection names its highest format, and the descriptor takes the minimum. Version 0.2.0 ignores that field, and
signs format 2 like the others. A field in the manifest was rejected, since v0.2.0 verifies a manifest by encoding its known fields again.
An independent model-written review noted that a node can be rolled back after its confirmation, so one now counts for 24 hours. Within that time, such a
node refuses its update, and is one fault of its cluster until it has the new program.

**The same cause elsewhere.**

- A flag in the directory recorded that `accept` still owed a format change, and `company recover` lost it. The command now derives that from
  the descriptors and approvals (`TestRepeatedAcceptAfterRecoveryChangesFormat`).
- A configuration of v0.1.0 had no checksum, and a node started on it. Only `node apply` now turns one into a node's configuration, and
  replaces or verifies every value (`TestFirstUpdateRepairsOrRefusesDamagedConfig`).
- The upgrade from v0.1.0 assumed that every member would approve. With a departed member, every command succeeded and the collection stopped
  for good. `company update` now refuses until each member's manifest shows that it has begun. A new acknowledgement message would prove more,
  but a partner on v0.2.0 would never send it (`TestUpgradeFromFormat1IsRefusedUntilEveryMemberHasBegun`).

**Changed tests.** The tests of the escrow keys, the withdrawal and the chain of update secrets are deleted with that code. `withheld_keys_test.go` has their
losses: of the first update, of an orderer, and of the directory. Tests that need an approval at an orderer now confirm the executors first.
The fixtures' tests that start nodes before the format change add the configurations' checksums themselves.
