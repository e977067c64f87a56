# With one executor down, a new collection left the others not ready

**Found by** an independent model-run test of the operators' tools.

**Symptom.** Two running executors signed receipts in a new, empty collection, but were never ready, and the next `node apply` failed.

**Cause.** Updates and bundles installed a genesis only if it had records. An executor takes a missing genesis for a lost disk, and then waits for all peers.

**Fix.** The directory by which an update declares a collection new now also installs an empty genesis. A first bundle has such a
directory for each collection. It costs nothing.

**Test.** `TestNewEmptyCollectionIsNotTakenForLostDisk`. The case passes.
