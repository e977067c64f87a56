# An interrupted update of a newcomer's filter never finished

**Found by** a model-run test of changes of members, with random kills.

**How it showed.** Every repetition of `node apply` waited for a probe that needed the orderers' update, which its message forbade.

**Cause.** The repetition found the joined collection in the node's status. `apply` skipped an unstarted collection only at height 0, and a joined one starts at its join block.

**Fix.** A collection is unstarted below its first height.

**Cost.** None known.

**Test.** `TestRepeatedReloadDoesNotWaitForCollectionAtItsJoinBlock`.
