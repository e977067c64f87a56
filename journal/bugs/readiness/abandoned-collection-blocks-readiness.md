# A collection that a partner abandoned kept the orderers from being ready

**Found by** an independent model-run test of the operator's tools.

**How it showed.** One member accepted a collection and updated its nodes, and the other never did. The first one's orderers never
reported ready, so no replacement could finish.

**Cause.** Readiness needed a quorum in every collection, and an accepted collection cannot be withdrawn: smaller collections may have
adopted it as a dependency.

**Fix.** Readiness [ignores a shared collection](../../../docs/internals/catch-up.md#catch-up-and-readiness) that 2f+1 orderers of the seat report as never
started. `cordon status` still reports it as stalled, and says why.

**Elsewhere.** Its members could never agree on another collection, since a set of companies has only one. Nor could some of them agree on
a smaller one with a member that lacked it, since their lists of dependencies differed. No directory can tell that a member has given up, so
the consortium file now lists such a collection under `abandoned`.

**Cost.** Each start of an orderer takes 15 s to readiness while such a collection exists. An orderer with a new key is ready only
[once the collection is listed as abandoned](replacement-ready-before-collection-starts.md). In a collection of four members, the others may have started without a company that has never
reached them.

**Tests.** `TestAbandonedCollectionDoesNotBlockReadiness`, in which the collection also starts after every disk of the seat was replaced.
`TestStartedCollectionWithoutBlocksWithholdsReadiness` and `TestOrdererThatMissesStartOfCollectionIsNotReady` bound the exception. On real
processes, two orderers and an executor were replaced and a key was rotated; without the fix, the orderers stayed unready.
`TestAbandonedCollectionBlocksNoLaterAgreement` covers the agreements.
