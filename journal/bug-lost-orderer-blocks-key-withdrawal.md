# The loss of the orderers' first updates and of one orderer blocks later updates (open)

**Found by** a model, as a lead about the [escrow keys](../docs/keys.md#update-keys), and reproduced in a Go test.

**How it shows.** The first update after the upgrade has a key rotation. The orderers' copies and one orderer's `config.json` are lost. The other
orderers refuse every later update, even if all executors have the keys, and `company recover` withdraws nothing without the lost file.

**Cause.** The directory can exclude neither that an executor lacks the keys, nor that the lost orderer has put their approval into a log.
Dropping either check could leave a collection with a key that no executor has.

**Design, not attempted.** Let `company update --from` also read the revision and the TLS certificate of every executor. If each certificate is
from an update since the upgrade or recovery, the executors can decrypt all issued keys, and the orderers need no escrow secret. The directory
must record those certificates, since a restored copy of it can repeat a revision. If the executors' updates are lost too, a withdrawal needs
evidence from each log that it has not ordered the approval.

**Workaround.** Restore a backup of the company directory from before the rotation, and recover it from f+1 surviving orderers.

**Test.** `TestKnownBugLostOrdererAndFirstUpdatesBlockLaterUpdates`, an expected failure, which also checks the workaround.
