# The executions that the second data path must survive

The design of [the second data path](second-data-path.md) listed 11 adversarial executions, at f=g=h=1 with a Byzantine node Z.
An independent model-written review mapped each part to a test, and found none missing. The numbers in the names
`TestExecutionNN` mostly follow an earlier list.

| | Execution | Tests |
|---|---|---|
| 1 | Origin Z gives a batch to only two peers, one of them slow | `TestBatchGivenToTwoPeersReachesItsWholeCluster` |
| | Z sends the filters other bytes | The same, and `TestExecution01SourceSendsOtherBytesOrNone` |
| 2 | Leader Z orders a certificate after every disk with the batch was replaced | `TestCertificateDoesNotOutliveItsCopies` |
| | Z orders a digest twice | `TestDigestIsNotOrderedTwice` |
| 3 | Z floods peers, filters and executors with batches and encapsulations that are never ordered | `TestFloodOfUnorderableBatchesFillsOnlyItsOriginsQuota`, `TestFloodingOriginFillsOnlyItsOwnQuota`, `TestUncommittedEncapsulationsHaveAQuota` |
| | Executor Z encodes secret bits in its acknowledgements during a flood | `TestExecution03RequestsFromInsideChangeNoOutwardMessage` |
| | Power fails between an availability vote and the commit | `TestAvailabilityVoteSurvivesPowerLoss` |
| 4 | Only Z vouches for a forged client signature | `TestBatchWithForgedClientSignatureIsNotOrdered` |
| | A short-lived key signs after a revocation | `TestShortLivedKeyCannotBeForgedOrOutliveRevocation` |
| | It signs in another collection, or with another credential | `TestShortLivedKeySignsOnlyWhatItIsCertifiedFor` |
| | An uncommitted batch fills one executor's certification cache | `TestUncommittedBatchInOneCertificationCacheChangesNoVerdict` |
| 5 | A prefetched record changes before its block executes | `TestPrefetchedRecordsChangeBeforeTheirBlockExecutes` |
| | The key epoch or the contract version changes between preparation and commit | `TestBatchPreparedUnderOneKeyEpochCommitsUnderTheNext`, `TestPreparedBatchFollowsALaterUpgradeAndRevocation` |
| 6 | Z reports false delays of every honest leader | `TestFalseDelaysUnseatNoHonestLeader` |
| | Z is fast until it leads, or only toward one voter | `TestLeaderThatIsFastUntilItLeadsIsVotedOut`, `TestLeaderThatIsFastTowardSomeVotersIsVotedOut` |
| | All nodes are slow | `TestLeaderStaysWhenEveryNodeIsSlow` |
| 7 | One executor merges long before another | `TestSnapshotMatchesModelWhateverTheLayoutOfTheIndex`, `TestCheckpointWaitsForSlowSnapshot` |
| | Z serves a wrong chunk, or history with an added or omitted record | `TestEmptiedExecutorRejectsWrongSnapshotAndHistory` |
| | A snapshot is replaced during its transfer | `TestSnapshotIsReplacedWhilePeerCopiesIt` |
| | A dependent collection or a sibling shard needs values from before a snapshot | `TestDependentCollectionReadsBelowSnapshot`, `TestSiblingShardGetsEarlierValuesOnlyAfterHistory` |
| 8 | A cross-shard retry meets its outcome's expiry while a shard lags | `TestLaggingShardAgreesOnRetriesAtTheExpiry` |
| 9 | Power fails at each step of a merge | `TestStoreMatchesModelWithCrashAtEveryStep`, `TestSnapshotResumesAfterPowerLossAtEveryStep` |
| | Power fails at each step of the migration | `TestConversionSurvivesPowerLossAtEveryStep`, `TestFormat1UpgradeSurvivesPowerLossAtEveryWrite` |
| | The migration starts from unequal heights, an unreleased bundle, a notarized block and an unexecuted forgery | `TestInterruptedFixtureOpens` |
| 10 | Executor Z sends one peer a wrong partial value that fits a faulty client's ciphertext | `TestWrongValueThatFitsCiphertextIsNotUsed` |
| | An encapsulation has a torsion component | `TestEncapsulationWithTorsionGivesEveryPairTheSameSession` |
| | An executor restarts while Z is silent | `TestRestartedExecutorCompletesWhileFaultyOneIsSilent` |
| 11 | An orderer gets the long-term secrets of one executor of every cluster | `TestSecretsOfOneExecutorPerClusterOpenNothing` |

The floods of execution 3 are tested in each tier separately, not in one run through all three.
