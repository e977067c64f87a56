# Mutation tests and fuzzing

A passing suite does not show that it would notice a missing safety check. `go run ./test/mutation` disables 88 checks,
one at a time, and names the first test that fails. It replaces text through `go test -overlay`. Switches in production
code were rejected, since they would ship. The price is that a mutation can stop matching its file, which a default test
reports.

## What survived at first

| Mutations | Why no test noticed | Added |
|---|---|---|
| 14 of the 20 in `consensus`, against that package's tests: every signature and quorum check on a received message, both checks of a fetched block, the restored vote, recovery | The model check covers the rules and not the parsing before them. The fuzz target's seeds reached none of these cases | `validation_test.go`, `join_test.go` |
| All in `orderer` | The package had no tests | Its unit tests |
| A section's digest | Every altered section also had another size or count | `TestSectionRejectsOtherBatchOfSameSize` |
| The executor's sync at its start, and after a state transfer | No test lost power right after either | `executor/durability_test.go` |
| The root of a copied genesis | The existing test ran for over 3 minutes instead of failing: the executor asked for chunks without end | `TestChunkListOfAnotherShardIsInvalid` |

The two mutations of the SDK's signature cache got their test before their first run.

Eleven mutations also ran against `internal/sim/scenarios` alone. It caught six: 2f+1, the sync before voting, closedness,
in-order release, duplicate detection and the versioned read. It missed the f+1 attestation count, the signature check in
either filter row, g+1 agreement on values and the client's signature. Whole-system tests therefore do not replace the
tests of one check. No mutation ran against the seeded simulation.

## Panics are not detections

The runner first counted runtime errors as detections, and later every panic. It now skips a test that panics and looks
for a failed assertion in the others. Only the checks in `panicGuards` are exempt.

289 mutations ran under this rule, including all that were added between v0.1.0 and cc35e6f. 95 older ones did not.

| Mutation | Finding | Change |
|---|---|---|
| Budget: priority rotates | Survived. The large transaction came last, when unused shares had returned to the pool | It now precedes the other clients' last transactions |
| A later copy supplies a missing body | Survived the filter's tests and the short scenarios | `TestCertifiedReleaseTakesCopiesUntilItHasBody` |
| Unanimity needs all values; reads only of dependencies | The replacement made tests panic, or no assertion failed within 10 minutes | Replacements that give a wrong result |
| A change for a new dependency; genesis chunks | Another case of the same test ended the run | Subtests, and another order of the cases |
| Blob files before a compaction; rejected transactions | The code can only panic without the check | Listed in `panicGuards` |

One gap remains. Package `rapid` and the seeded simulation recover a panic and fail the test, which the runner takes for
an assertion.

## Results

Each run stops at the first failing test of the nearest package.

| Check | Mutation | Caught by |
|---|---|---|
| Quorum: 2f+1 orderers per cluster | `consensus/committee.go`: `>= 2*c.faults+1` becomes `>= 2*c.faults` | `consensus.TestQuorumMatchesNaivePredicate` |
| Quorum: over two thirds of the clusters | `consensus/committee.go`: `>= 2*len(set)/3+1` becomes `>= len(set)/2+1` | `consensus.TestQuorumMatchesNaivePredicate` |
| Certificate: quorum | `consensus/tally.go`: `!r.committee.IsQuorum(signers)` is false | `consensus.TestOnlyValidVotesCommit` |
| Certificate: signatures | `consensus/tally.go`: `ballot.Frame(r.Collection.ID), unverified)` becomes `ballot.Frame(r.Collection.ID), unverified[:0])` | `consensus.TestOnlyValidVotesCommit` |
| Vote: signature | `consensus/tally.go`: `ballot.Frame(r.Collection.ID), needed)` becomes `ballot.Frame(r.Collection.ID), needed[:0])` | `consensus.TestOnlyValidVotesCommit` |
| Proposal: from the leader | `consensus/proposal.go`: `from != r.committee.GetLeader(header.Term)` is false | `consensus.TestOnlyValidProposalGetsVote` |
| Proposal: quorum of reports | `consensus/proposal.go`: `!r.committee.IsQuorum(signers)` is false | `consensus.TestOnlyValidProposalGetsVote` |
| Proposal: signatures of reports | `consensus/proposal.go`: `slices.Contains(r.Directory.Suite.VerifyBatch(items), false)` is false | `consensus.TestOnlyValidProposalGetsVote` |
| Proposal: extends its parent | `consensus/proposal.go`: `CheckExtends(e.Header, parent); err != nil` becomes `CheckExtends(e.Header, parent); false` | `consensus.TestOnlyValidProposalGetsVote` |
| Proposal: batches match the header | `consensus/proposal.go`: `err = e.Header.CheckBatches(e.Batches)` becomes `err = nil` | `consensus.TestOnlyValidProposalGetsVote` |
| Fetched block: has its own certificate | `consensus/fetch.go`: `certificate.Kind == kindComplain \|\| string(certificate.BlockHash) != string(header.Hash[:])` is false | `consensus.TestFetchedBlockMustMatchItsCertificate` |
| Fetched block: batches match the header | `consensus/fetch.go`: `err = header.CheckBatches(batches)` becomes `err = nil` | `consensus.TestFetchedBlockMustMatchItsCertificate` |
| One vote per round | `consensus/rules.go`: `!round.IsAfter(r.Voted)` is false | `consensus.TestNoConflictingBlocksAreFinalized` |
| A term extends its highest report | `consensus/rules.go`: `highestReport.IsAfter(parent)` is false | `consensus.TestNoConflictingBlocksAreFinalized` |
| No finalize vote for an earlier term | `consensus/rules.go`: `round.Term == r.Term && ` becomes `` | `consensus.TestNoConflictingBlocksAreFinalized` |
| Sync before voting: replica | `consensus/replica.go`: `r.storage.Sync(then)` becomes `r.storage.Sync(func() {}); then()` | `consensus.TestNoSignatureIsSentBeforeSync` |
| Sync before voting: disk | `orderer/disk.go`: `err = d.store.Sync()` becomes `err = nil` | `orderer.TestVotesAndAttestationsFollowSync` |
| Sync before attesting | `orderer/store.go`: `s.disk.awaitSync(writeCount, then)` becomes `s.disk.awaitSync(0*writeCount, then)` | `orderer.TestVotesAndAttestationsFollowSync` |
| Restart restores the last vote | `consensus/replica.go`: `Round{record.GetVotedTerm(), record.GetVotedHeight()}` becomes `Round{}` | `consensus.TestRestartedVoterDoesNotVoteTwiceInRound` |
| No vote after a lost disk | `consensus/replica.go`: `record == nil \|\| record.Recovering` is false | `consensus.TestVoterWithoutRecordSignsNothingUntilTermAfterRecoveryBatch` |
| Rejoin only in the next term | `consensus/join.go`: `j.rejoinTerm = block.Header.Term + 1` becomes `j.rejoinTerm = block.Header.Term` | `consensus.TestVoterWithoutRecordSignsNothingUntilTermAfterRecoveryBatch` |
| Limit on terms ended by recovery batches | `consensus/join.go`: `debt <= (recoveryBurst-1)*recoveryInterval` becomes `true` | `consensus.TestRecoveryBatchesEndFourTermsAndThenOneInThirtySeconds` |
| Vector: monotonic | `ledger/header.go`: `height < parent.DependencyHeights[index] \|\| header.DependencyPositions[index] < parent.DependencyPositions[index]` is false | `ledger.TestHeaderMustBeWellFormedAndExtendItsParent` |
| Vector: committed and held | `orderer/dependencies.go`: `deferral = consensus.ErrDeferred` becomes `_ = consensus.ErrDeferred` | `orderer.TestVectorMustBeHeldAndClosed` |
| Vector: position ends the named block | `orderer/dependencies.go`: `named.GetLastPosition() != position` is false | `orderer.TestVectorPositionMustEndItsBlock` |
| Vector: closed | `orderer/dependencies.go`: `header.DependencyHeights[ownIndex] < named.DependencyHeights[namedIndex]` is false | `orderer.TestVectorMustBeHeldAndClosed` |
| Vector: the leader chooses a closed one | `orderer/dependencies.go`: `header.DependencyHeights[index] > target.dependencies.usable.Height` is false | `orderer.TestLeaderChoosesLatestClosedVector` |
| Vector: fresh | `orderer/dependencies.go`: `height < target.dependencies.getFreshHeight(receivedAt)` is false | `orderer.TestVectorMustBeFreshExceptInFirstBlockOfTerm` |
| Vector: submissions' minimums | `orderer/voter.go`: `!batch.IsSatisfiedBy(header.DependencyPositions)` is false | `orderer.TestVectorMustMeetMinimums` |
| Timestamp: not ahead of the clock | `orderer/voter.go`: `offset > maxClockError` is false | `orderer.TestTimestampMustBeNearTheClock` |
| Timestamp: not behind the clock | `orderer/voter.go`: `offset < -maxClockError` is false | `orderer.TestTimestampMustBeNearTheClock` |
| Attestations: f+1 to accept | `ledger/delivery.go`: `len(attestations) != d.OrdererFaults+1` becomes `len(attestations) == 0` | `ledger.TestVerifyDeliveryNeedsAttestationsAndBothSections` |
| Attestations: distinct signers | `ledger/delivery.go`: `attestation.GetSigner() <= attestations[index].GetSigner()` is false | `ledger.TestVerifyDeliveryNeedsAttestationsAndBothSections` |
| Attestations: one cluster | `ledger/delivery.go`: `NodeID(attestation.GetSigner()).Cluster() != cluster` is false | `ledger.TestVerifyDeliveryNeedsAttestationsAndBothSections` |
| Attestations: the receiver's company | `ledger/delivery.go`: `attester.Company != receiver.Company` is false | `ledger.TestVerifyDeliveryNeedsAttestationsAndBothSections` |
| Attestations: signatures | `ledger/delivery.go`: `d.VerifyOrdererSignatures(message, attestations)` becomes `d.VerifyOrdererSignatures(message, nil)` | `ledger.TestVerifyDeliveryNeedsAttestationsAndBothSections` |
| Attestations: f+1 to deliver | `orderer/attester.go`: `len(attestations) <= faults` is false | `orderer.TestDeliveryNeedsValidAttestationOfPeer` |
| Attestations: a peer's signature | `orderer/attester.go`: `[]*wire.Signature{attestation}); err != nil` becomes `nil); err != nil` | `orderer.TestDeliveryNeedsValidAttestationOfPeer` |
| Delivery: sections match the header | `ledger/header.go`: `!bytes.Equal(actual.Digest, expected.Digest)` becomes `bytes.Equal(nil, []byte{0})` | `ledger.TestSectionRejectsOtherBatchOfSameSize` |
| Stable checkpoint: the own cluster's | `ledger/release.go`: `attester != cluster` is false | `ledger.TestAdvanceCheckpointTakesOnlyLaterAttestedCheckpoints` |
| Orderer verifies releases | `orderer/release_verifier.go`: `v.finish(release, verdicts[index])` becomes `v.finish(release, verdicts[index] \|\| true)` | `orderer.TestInvalidReleaseDoesNotConsumeTheReceipt` |
| Orderer trusts only a whole row | `orderer/release_verifier.go`: `== v.orderer.directory.RowCount()` becomes `> 0` | `orderer.TestInvalidReleaseDoesNotConsumeTheReceipt` |
| Share threshold: the key | `deploy/provision/company.go`: `c.Parameters.ExecutorFaults+1,` becomes `max(c.Parameters.ExecutorFaults, 1),` | `filter.TestInvariantWithFaultyFilterAtEveryLocation` |
| Share threshold: the filter | `filter/filter.go`: `true, directory.ExecutorFaults+1` becomes `true, max(directory.ExecutorFaults, 1)` | `filter.TestHonestClusterVerifiesEachReleaseOnce`, since [replaced](agreement.md) |
| Last row verifies signatures | `filter/certify.go`: `indexes[batchIndex]; !isValid` becomes `indexes[batchIndex]; !isValid && !c.isCombining` | `filter.TestInvariantWithFaultyFilterAtEveryLocation` |
| Outer rows verify signatures | `filter/certify.go`: `indexes[batchIndex]; !isValid` becomes `indexes[batchIndex]; !isValid && c.isCombining` | `filter.TestInvariantWithFaultyFilterAtEveryLocation` |
| Filter verifies bodies | `filter/certify.go`: `candidate.statement.CheckBody(candidate.body)` becomes `error(nil)` | `filter.TestInvariantWithFaultyFilterAtEveryLocation` |
| In-order release | `filter/pending.go`: `index := int(statement.Sequence - w.first)` becomes `index := 0` | `filter.TestHonestClusterVerifiesEachReleaseOnce`, since [replaced](agreement.md) |
| Filter verifies attestations | `filter/deliveries.go`: `r.directory.VerifyDelivery(r.descriptor, r.cluster, header, encoded)` becomes `r.directory.VerifyDelivery(r.descriptor, r.cluster, header, encoded); if err != nil { delivery, err = &ledger.Delivery{Header: header}, nil }` | `filter.TestInvariantWithFaultyFilterAtEveryLocation` |
| Filter enforces the window | `filter/deliveries.go`: `!r.directory.IsInWindow(header, r.checkpointLogBytes)` is false | `filter.TestCachesStopAtWindowWithoutStableCheckpoint` |
| Duplicate detection | `executor/run.go`: `stored.Exists` is false | `executor.TestSlicesMatchSerialExecution` |
| Idempotency key of another transaction | `executor/run.go`: `!bytes.Equal(outcome.TransactionDigest, t.body.Digest[:])` is false | `executor.TestSlicesMatchSerialExecution` |
| Rejected transactions do not execute | `executor/run.go`: `t.rejection != wire.Reason_REASON_UNSPECIFIED` becomes `t.rejection == wire.Reason_REASON_MALFORMED` | `executor.TestSlicesMatchSerialExecution` |
| Reads only of dependencies | `executor/run.go`: `t.hasInvalidRead` is false | `executor.TestSlicesMatchSerialExecution` |
| Versioned dependency read | `executor/budget.go`: `state.dependencyPositions[dependency]` becomes `1<<62` | `executor.TestSlicesMatchSerialExecution` |
| Wait for a dependency's position | `executor/pipeline.go`: `p.progress.position >= position` becomes `true` | `executor.TestSlicesMatchSerialExecution` |
| Exchange: g+1 agreement | `executor/exchange.go`: `matchCount > e.pipeline` becomes `matchCount >= e.pipeline` | `executor.TestWrongValuesFromOneExecutorPerShardAreIgnored` |
| Sync before a checkpoint share | `executor/record.go`: `err = w.store.Sync()` becomes `err = nil` | `executor.TestRandomFaultsKeepSerialResults` |
| Sync at the start | `executor/executor.go`: `store.Sync()` becomes `error(nil)` | `executor.TestRestartSyncsWhatThePreviousProcessWrote` |
| State transfer: the checkpoint's MAC | `executor/transfer.go`: `!bytes.Equal(w.computeStateMAC(digest), t.checkpoint.StateMAC)` is false | `executor.TestEmptyExecutorRecoversDespiteLyingPeer` |
| State transfer: the hash chain | `executor/transfer.go`: `!isFirst && digest != cursor.digest` is false | `executor.TestEmptyExecutorRecoversDespiteLyingPeer` |
| State transfer: joins the stored state | `executor/transfer.go`: `cursor.digest != t.base.digest` is false | `executor.TestDivergedStateStopsExecutor` |
| State transfer: sync | `executor/transfer.go`: `true, w.store.Sync()` becomes `true, nil` | `executor.TestTransferredStateIsDurable` |
| State transfer: the genesis root | `executor/genesis.go`: `err != nil \|\| !w.isGenesisRoot(root) { return root, nil,` becomes `err != nil { return root, nil,` | `executor.TestChunkListOfAnotherShardIsInvalid` |
| State transfer: genesis chunks | `storage/records/genesis_receiver.go`: `!r.list.matchesChunk(index, chunk)` is false | `storage/records.TestReceiverRejectsBadInputAndResumesAfterCrash` |
| Client signature | `submission/opener.go`: `isAuthentic = isValid` becomes `isAuthentic = isValid \|\| true` | `submission.TestAdmitChecksCredential` |
| Submission expiry | `submission/opener.go`: `blockSeconds > envelope.Expiry` is false | `submission.TestAdmitChecksEnvelope` |
| Submission in the right section | `submission/opener.go`: `shard != int(envelope.Shard) \|\| isCrossShard != envelope.CrossShard` is false | `submission.TestAdmitChecksEnvelope` |
| Credential: of the replying company | `submission/opener.go`: `o.credential.Company != envelope.Company` is false | `submission.TestAdmitChecksCredential` |
| Credential: of a member | `submission/opener.go`: `!collection.HasMember(ledger.CompanyID(envelope.Company))` is false | `submission.TestNonMemberIsUnauthorized` |
| Credential: the authority's signature | `submission/credential.go`: `!company.Authority.Verify(frameCredential(c.signed.Credential), c.signed.Signature)` is false | `submission.TestAdmitChecksCredential` |
| Credential: not before | `submission/credential.go`: `c.NotBefore <= unixSeconds` becomes `true` | `submission.TestAdmitChecksCredential` |
| Credential: not after | `submission/credential.go`: `unixSeconds <= c.NotAfter` becomes `true` | `submission.TestAdmitChecksCredential` |
| Credential: collection | `submission/credential.go`: `ledger.CollectionID(c.Collection) == collection.ID` becomes `true` | `submission.TestAdmitChecksCredential` |
| Credential: read-only | `submission/credential.go`: `key.IsWritten && c.ReadOnly` is false | `submission.TestAdmitChecksCredential` |
| Credential: readable dependencies | `submission/credential.go`: `slices.Contains(c.ReadableDependencies, uint64(key.Collection))` becomes `slices.Contains([]int{0}, 0)` | `submission.TestAdmitChecksCredential` |
| SDK: threshold signature | `client/request.go`: `if !isValid {` becomes `if false {` | `client.TestFailoverFromFaultyOrderer` |
| SDK: cache of verified signatures | `client/verifier.go`: `append(append(buffer[:0], signature...), statement...)` becomes `append(buffer[:0], signature...)` | `client.TestCacheAcceptsOnlyWhatWasVerified` |
| SDK: caches only valid signatures | `client/verifier.go`: `if verdicts[index] {` becomes `if index >= 0 {` | `client.TestCacheAcceptsOnlyWhatWasVerified` |
| Receipt: threshold signature | `submission/receipt.go`: `!verifier.Verify(ledger.FrameStatement(statement), signature)` is false | `submission.TestEveryByteOfReceiptsIsVerified` |
| Receipt: Merkle path | `submission/receipt.go`: `!bytes.Equal(root[:], statement.ReplyRoot)` is false | `submission.TestEveryByteOfReceiptsIsVerified` |
| Receipt: commitment | `submission/receipt.go`: `!bytes.Equal(commitment[:], reply.Commitment)` is false | `submission.TestReplyToAnotherRequestIsInvalid` |
| Transport: sends only to members | `transport/send.go`: `!isPermitted(collection, peer)` is false | `transport.TestCollectionStaysAmongItsMembers` |
| Transport: receives only from members | `transport/receive.go`: `!isPermitted(n.directory.FindCollection(ledger.CollectionID(message.Collection)), peer)` is false | `transport.TestCollectionStaysAmongItsMembers` |
| Transport: the certificate's issuer | `transport/authentication.go`: `CheckSignatureFrom(authority); err != nil` becomes `CheckSignatureFrom(authority); false` | `transport.TestAcceptorChecksIdentityAndPath` |
| Transport: only adjacent tiers connect | `transport/accept.go`: `!isListed && peer.Role() != ledger.RoleClient \|\| !n.directory.IsPathAllowed(n.self, peer)` is false | `transport.TestAcceptorChecksIdentityAndPath` |
| Orderer: messages only from members | `orderer/orderer.go`: `!log.collection.HasMember(from.Cluster().Company)` is false | `orderer.TestMessageFromNonMemberIsDropped` |
| Descriptor: every member's signature | `ledger/collection.go`: `!company.Authority.Verify(message, signed.Signatures[index])` is false | `ledger.TestNewDirectoryRejectsAlteredInput` |
| Scan: later versions are not charged | `query/page.go`: `newestPosition > p.Horizon` is false | `query.TestLaterVersionsChangeNeitherPageNorBudget` |
| Query: no position past the horizon | `query/reader.go`: `position > horizon` is false | `query.TestFuturePositionIsNotAnswered` |
| Query: no page past the horizon | `query/page.go`: `if p.position <= source.Horizon {` becomes `if true {` | `query.TestFuturePositionIsNotAnswered` |
| Feed: later blocks are not read | `query/feed.go`: `lastPosition > p.Horizon` is false | `query.TestLaterVersionsChangeNeitherPageNorBudget` |
| Query: work bound of a page | `query/page.go`: `p.work >= p.allowance` is false | `query.TestPageWorkIsBoundedWithoutRows` |
| Query: work bound of a block | `query/page.go`: `p.allowance == 0` is false | `query.TestBlockDividesItsWork` |
| Feed: waits for every shard | `query/follower.go`: `min(r.returned, s.through)` becomes `min(r.getEnd(), s.through)` | `query.TestFeedHasNoGapOrDuplicate` |
| Query: one position on all shards | `query/reader.go`: `answer.Page.StableSince <= *s.Position` becomes `answer.Page != nil` | `query.TestReadersMatchModelDuringWrites` |
| Feed: waits for a dependency's block records | `executor/pipeline.go`: `dependency.progress.position < position` is false | `executor.TestFeedOfDependencyWaitsForBlockRecords` |
| Omitted page: waits for its dependency | `executor/query_pages.go`: `record.header.DependencyPositions[index] >= storedEnds[index]` is false | `executor.TestOmittedPagesAreComputedAgain` |
| Omitted page: matches the statement | `executor/query_pages.go`: `statement.CheckBody(body) != nil` is false | `executor.TestPageThatDiffersIsNeitherSentNorFatal` |

## Fuzzing

| Source of bytes | Decoders | Targets |
|---|---|---|
| A link | Frames, certificates | `transport`: `FuzzFrames`, `FuzzIdentity` |
| A peer | Batches, headers, deliveries, checkpoints, genesis chunks | `ledger`: `FuzzParseBatch`, `FuzzParseHeader`, `FuzzVerifyDelivery`, `FuzzAdvanceCheckpoint`; `records`: `FuzzReceiveChunks` |
| A peer with valid keys | Every message of every role | `sim/fuzz`: `FuzzVoter`, `FuzzFollower`, `FuzzFirstRowFilter`, `FuzzLastRowFilter`, `FuzzExecutor`; `consensus`: `FuzzReplica`; `filter`: `FuzzHandleMessage` |
| A client | Submissions, credentials, transactions | `submission`: `FuzzOpen`; `contract`: `FuzzParseAndExecute` |
| An orderer or a third party | Receipts, proofs | `submission`: `FuzzReceiptsAndProofs` |
| Any of these | Keys, signatures, ciphertexts, Merkle paths | Six targets under `crypto` |
| A disk | Keys, records, manifests, both roles' state | `pebblekv`: `FuzzKeyEncoding`; `records`: `FuzzDecodeStoredData`; `sim/fuzz`: `FuzzStoredRecords` |
| A user's file | Configuration, directory, consortium, inventory, operations, workload, history | `config`: `FuzzDecode`; `ledger`: `FuzzNewDirectory`; `specfile`: `FuzzParse`; `wiring`: `FuzzParseInventory`; `clientcli`: `FuzzParseOperations`; `workload`: `FuzzParse`; `check`: `FuzzCheckHistory` |

The JSON that the launcher and the benchmark write for themselves, and that of the local administration and supervisor
sockets, has no target.

The targets of `sim/fuzz` forge messages inside a running simulation. Replaying a recording into one machine would be
faster, but the machine's own nonces and proposals would differ from the recorded ones, so most replies would be stale.
An input takes about 0.2 s. Each of these targets ran for 1 to 5 minutes on 2 cores, and each of the others for 8 to 40 s.
None found a panic or a call of `Env.Fail`. The checks of memory and convergence found these:

| Defect | Measured | Fix |
|---|---|---|
| A batch of empty submissions, or an envelope of empty minimums, was decoded before any count was checked | 66 and 53 times the message, from a faulty orderer or any client | A field limit and an envelope limit before decoding |
| An orderer decoded a bundle before verifying it | 71 times the message, from one faulty filter | A field limit |
| An executor's buffered values, deliveries and requests kept their frames alive, and its quotas counted only the decoded fields | Weak pointers to forged frames stayed set. By the limits, 16,384 frames of 32 MiB fit in a quota of 16 MiB | Copy before buffering |
| A probe with `end` 0 erased the end that a follower had heard, so it never became ready | No convergence | The end is at least 1; the input is `probe-with-end-zero` |

The executor target also showed a limit that stays. An executor with an empty disk needs the heights of g+1 peers, so at
g=1 one peer that claims an unreachable height keeps it from reporting ready. That is two faults in one cluster.
