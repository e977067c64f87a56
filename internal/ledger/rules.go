package ledger

import "time"

// HeaderNumbers are the numbers of a format that decide whether a header is valid, and whether it is a checkpoint.
type HeaderNumbers struct {
	MaxBlockBytes           uint64
	MaxTransactionsPerBlock int
	// With CountsPerShard those two limits apply to each shard, and MaxTotalBlockBytes to the whole block.
	CountsPerShard     bool
	MaxTotalBlockBytes uint64
	// MaxBundleVectorEntries bounds a block's transactions times its dependencies, with HasLongVectors.
	MaxBundleVectorEntries int

	// MaxBlocksPerCheckpoint sets the fixed charge that each block adds to LogBytes.
	MaxBlocksPerCheckpoint uint64
	// ReservedBytesPerCharge of reserved results add the fixed charge once more, with HasReplyReservations.
	ReservedBytesPerCharge uint32
	// TransactionWork is the work of one transaction. SessionWork is the key exchange for each BytesPerEncapsulation
	// of submissions and of reserved results. Declared steps count as reserved bytes, which makes each about 18 ns.
	TransactionWork, SessionWork time.Duration
	// CheckpointWork fills a checkpoint interval, with ChargesWork.
	CheckpointWork time.Duration

	// A checkpoint is due CheckpointTimeout after the blocks since the last one have reached MinPinnedBytes, with HasTimedCheckpoints.
	CheckpointTimeout time.Duration
	MinPinnedBytes    uint64
	// BlockOverheadBytes is a filter's memory for a block's attestations, bookkeeping and release.
	BlockOverheadBytes uint64

	// MinClockStepBack and MaxLogTimeStep apply with HasClockEras. The constants of the same names describe them.
	MinClockStepBack, MaxLogTimeStep time.Duration
	// MaxLogTimeDebt bounds what one clock error of any size adds to a retention period, with RepaysClockErrors.
	MaxLogTimeDebt time.Duration
	// MaxIndebtedStep is the most that a block adds to the log time unless it repays the whole debt.
	MaxIndebtedStep time.Duration
}

// Rules names everything in which the validity or the execution of a block depends on its format. Code tests a field
// of the block's Rules, and never compares formats.
//
// Executors sign their results, so the rules of a released format never change. A new behavior gets a new field,
// which only the unreleased format sets. Each format's value is in its own file. The values are read-only.
type Rules struct {
	HeaderNumbers

	// Ordering.

	// AcceptsSubmissions: orderers admit new submissions. Without it, a log only drains and changes its format.
	AcceptsSubmissions bool
	// HasHeaderExtension: a header also has the fields of wire.Format3Header.
	HasHeaderExtension bool
	// HasSingleHeaderMessage: a header decodes as wire.Header alone, and has all of its fields.
	HasSingleHeaderMessage bool
	// HasMembershipChanges: a change may remove members or close the collection.
	HasMembershipChanges bool
	// HasClockEras: a timestamp may step back, which starts a clock era and expires earlier submissions.
	HasClockEras bool
	// HasReplyReservations: section summaries and the log size include the bytes reserved for replies.
	HasReplyReservations bool
	// HasRemoteSections: the voters of a private collection hold only the digests of other shards' batches.
	HasRemoteSections bool
	// CertifiesCrossBatches: in a private collection, the availability votes of its origin's cluster may replace the voters' check of a cross-shard batch.
	CertifiesCrossBatches bool
	// HasLanes: a voter of a shared collection may hold a single-shard batch through the reports of that shard's cluster.
	HasLanes bool
	// RotatesAuthorities: a header names the authority keys that verify its block's changes, credentials, revocations and attestations.
	RotatesAuthorities bool
	// HasDelegationKeys: a seat in the descriptor may name a delegation key.
	HasDelegationKeys bool
	// AdvancesOnlyReadDependencies: a minimum declares a read. Only such entries of the vector must be fresh and may be raised.
	AdvancesOnlyReadDependencies bool
	// MeasuresFreshnessAtArrival: a read must be fresh as of its batch's arrival at the voter, instead of the proposal's.
	MeasuresFreshnessAtArrival bool
	// DefersIsolatedReads: a read waits while a member is cut off from its dependency, unless its submission allows stale reads.
	DefersIsolatedReads bool
	// HasLongVectors: a collection may add any number of dependencies, a header may omit
	// the unchanged entries, and a block has fewer transactions if it has many dependencies.
	HasLongVectors bool
	// HasBlockBudget: overloaded clusters request block intervals, which leaders obey and timeouts include.
	HasBlockBudget bool
	// HasCollectionIntervals: a cluster whose releases are late may also request a block interval for that collection alone.
	HasCollectionIntervals bool
	// DeliversByFinalization: in a private collection, 2f+1 finalize votes can replace the attestations of a block.
	DeliversByFinalization bool
	// ChargesWork: a block's declared work counts towards the checkpoint interval, and delays votes during a backlog.
	ChargesWork bool
	// HasByteSlowdowns: a backlogged cluster may request a slowdown above 32, which applies to the work of a block's bytes.
	HasByteSlowdowns bool
	// HasTimedCheckpoints: blocks that the filters have held for CheckpointTimeout cause a checkpoint.
	HasTimedCheckpoints bool
	// HasRestarts: the authority of a private collection may continue its log in this block, at a higher position.
	HasRestarts bool
	// HasLogRetention: orderers may delete the blocks before this one, so every voter must cope with that.
	HasLogRetention bool
	// HasVersionRetention: a change may limit how long past positions stay readable.
	HasVersionRetention bool
	// RetainsAfterClosure: the earliest position also moves in a closed collection, which executes its owner's purges.
	RetainsAfterClosure bool
	// RepaysClockErrors: after the timestamp has stepped back, the log time is slower until it has lost as much.
	RepaysClockErrors bool
	// CopiesUnsharedEntries: closure copies an entry that names a block which a member of the collection lacks, without checking that
	// block. It skips an entry that only shares its ID with one of the company's collections.
	CopiesUnsharedEntries bool
	// AdoptsAfterRemoval: members approve each dependency that has the remaining members and more, also if it lacks a removed founder.
	AdoptsAfterRemoval bool
	// HasVersionHolds: a block may start or end a hold, during which the earliest position does not move.
	HasVersionHolds bool
	// HasJoiningMembers: two members that add a third remain a quorum until that one has changed its seat.
	HasJoiningMembers bool
	// RecordsDependencySplits: a change may record that a dependency has omitted some of the members, which ends the reads of it.
	RecordsDependencySplits bool

	// Decryption and authentication.

	// HasSessions: submissions share HPKE sessions, and are signed outside the ciphertext.
	HasSessions bool
	// HasPermissions: a credential may have several roles, prefixes and users. Contracts and histories show the roles.
	HasPermissions bool
	// MarksFeedQueries: a submission with the mark of a feed query executes nothing else.
	MarksFeedQueries bool
	// MinClientFormat: a submission executes only if its envelope names this format, or a later one. Zero admits every submission.
	MinClientFormat Format

	// Outcomes and retries.

	// HasExpiringOutcomes: outcomes are stored under the client's name in the expiring key space, with their reads.
	HasExpiringOutcomes bool
	// HasOutcomeCopies: a cross-shard transaction stores and checks its outcome on several shards.
	HasOutcomeCopies bool
	// MarksProvisionalRefusals: a call of a replaced contract version, or of version 0, is refused as upgraded, and
	// Result.Provisional decides whether the refusal is stored.
	MarksProvisionalRefusals bool
	// ReportsFormat1Mismatch: a transaction whose key has another digest in an outcome of format 1 is not executed, instead of refused.
	ReportsFormat1Mismatch bool
	// OwnsIdempotencyKeys: a write executes only if it checks the shard of its idempotency key, or has a claim from it.
	OwnsIdempotencyKeys bool
	// RecordsClientKey: an outcome has the key of the client whose copy executed, and the reply to a retry names that key.
	RecordsClientKey bool
	// WithholdsUnconfirmedRequests: no proof shows the request of a refusal that false declared keys could have caused.
	WithholdsUnconfirmedRequests bool
	// ComparesCanonicalCalls: a call is a retry of one whose arguments are the same JSON value in another spelling.
	ComparesCanonicalCalls bool
	// ChecksVersionsFirst: a call of a version that is not installed gets no refusal that its keys cause.
	ChecksVersionsFirst bool
	// ConfirmsBindings: a refusal is provisional if a call names a future version, or other keys than its contract declares.
	ConfirmsBindings bool
	// ChecksOtherEncodings: a call's result is recorded only if it has checked each shard on which another encoding may have an outcome.
	ChecksOtherEncodings bool
	// KeepsPrunedStatus: an outcome keeps its verdict and its reason after the earliest position has passed it, and its whole
	// receipt if that has no erasable data.
	KeepsPrunedStatus bool
	// CopiesNoErasableValues: no repetition stages a purged value, and an extended outcome from before the earliest position loses its result.
	CopiesNoErasableValues bool

	// Budgets.

	// PlansOnlyAdmitted: transactions that are not admitted, such as a revoked client's, get no share of a budget.
	PlansOnlyAdmitted bool
	// RanksExpensiveRetries: each client's first expensive retry gets a larger share, in an order that rotates.
	RanksExpensiveRetries bool
	// LoadsFairly: a section loads only the values that it needs, within a share and a limit per transaction.
	LoadsFairly bool
	// ExemptsSubmittedBytes: the write budget excludes the size of the transaction itself.
	ExemptsSubmittedBytes bool
	// HasChargeMarkers: a copy of a transaction adds step debt only once, and compilation adds debt too.
	HasChargeMarkers bool
	// InterleavesQueries: the queries of a block share its query budget by client.
	InterleavesQueries bool
	// ScalesQueryBudget: the query budget of a block grows with the size of its sections.
	ScalesQueryBudget bool
	// DeclaresSteps: a transaction gets the steps that its envelope declares, instead of a share of the block and a debt.
	DeclaresSteps bool
	// AllowsWideTransactions: a transaction may have MaxKeysPerTransaction keys. A call finds one in a bounded number of
	// steps, and a condition on metadata reads no value.
	AllowsWideTransactions bool
	// RequiresStepsPrefix: voters refuse a block with a batch for which OmitsStepsPrefix holds.
	RequiresStepsPrefix bool
	// StagesValues: a client may store the large values of a cross-shard transaction on their shards beforehand.
	StagesValues bool
	// HasCompactStaging: a staged transaction may have one digest for each shard, instead of one for each value.
	HasCompactStaging bool

	// Contracts.

	// HasCorrectedDialect: new contract versions get the corrected built-in functions and the check of their source text.
	HasCorrectedDialect bool
	// RejectsLossyJSON: a conversion from or to JSON that would lose information fails.
	RejectsLossyJSON bool
	// HasStableMessages: a failure's message does not depend on the interpreter's wording.
	HasStableMessages bool
	// HasOrderedApprovals: approvals record their position, and may be tentative, reviewed or superseded.
	HasOrderedApprovals bool
	// PrunesAllContracts: an approval drops the expired versions of every contract.
	PrunesAllContracts bool
	// CountsContractsPerCompany: other companies' proposals do not count towards the limit of contracts.
	CountsContractsPerCompany bool
	// HasMessages: contracts can send messages to other collections, and bundles attest them.
	HasMessages bool
	// AttestsOnlyCommonState: a copy attests no message record that the other members' log may lack or have superseded.
	AttestsOnlyCommonState bool
	// SettlesAfterClosure: a collection that is closed for all members applies verdicts, also forwarded ones, and a restore does not stop
	// its deliveries. The owner of a copy may replace a contract that has channels.
	SettlesAfterClosure bool
	// DecidesFollowUpsOnce: the messages that the copies of a closed source send under one nonce get one verdict, also if their data differs.
	DecidesFollowUpsOnce bool
	// RefundsAfterDeparture: a source refunds the messages that a signer had not attested when it left the destination, and sends no more.
	// A destination rejects a message that lacks a removed signer.
	RefundsAfterDeparture bool
	// SendsOnlyFromMajority: a message leaves a collection only from a block that more than half of its members share. A closure by
	// exactly half is that of a minority, a closed copy runs no handler that sends, and no follow-up of an earlier format arrives.
	SendsOnlyFromMajority bool
	// HasReverseScans: a scan can ask for descending keys.
	HasReverseScans bool
	// HasDiscoveredKeys: a contract can permit prefixes, and a transaction can list keys under them.
	HasDiscoveredKeys bool
	// RecommendsDryRuns: the message for an error of the interpreter names the dry run.
	RecommendsDryRuns bool
	// QueriesContracts: a get can read the manifest and the sources of the contracts, also those of a dependency.
	QueriesContracts bool
	// HasScanRanges: a scan can name an end, and ask for keys that divide its remainder into pages.
	HasScanRanges bool
	// ReportsLogTime: the result of an inspection includes the log time.
	ReportsLogTime bool
	// RefusesUnreachedPositions: a condition may not name a position after the state that its transaction reads.
	RefusesUnreachedPositions bool
	// ProtectsFromPurges: a protected key can be purged only if its contract declares it purgeable.
	ProtectsFromPurges bool
	// LimitsVersionsByTimestamp: the limit of a contract's versions omits those that are old by timestamp, although not in log time.
	LimitsVersionsByTimestamp bool
	// StoresOnlyLiteralRejections: a message's record keeps the text of its rejection only if that is a part of the contract's source.
	StoresOnlyLiteralRejections bool

	// Block records and replies.

	// KeepsWriteOrder: a block record lists the writes in the order of execution, instead of sorted.
	KeepsWriteOrder bool
	// StoresBundlesSeparately: a reply bundle is stored with its query pages, outside the block record.
	StoresBundlesSeparately bool
	// ReleasesEmptyBundles: a cluster releases a bundle even if none of its submissions in the block decrypts.
	ReleasesEmptyBundles bool
	// HasSnapshots: blocks count towards the snapshot schedule.
	HasSnapshots bool
	// ExpiresTombstones: a move of the earliest position expires the tombstones through it, which bases then omit.
	ExpiresTombstones bool
	// HasSecretSaltSeeds: a record's salt seed depends on the collection's key, and on every submission that writes to it.
	HasSecretSaltSeeds bool
	// HidesUnreadablePositions: replies and query pages show only the dependency positions that the credential may read.
	HidesUnreadablePositions bool
}

var rulesByFormat = [CurrentFormat + 1]*Rules{
	Format1: new(buildFormat1Rules()), Format2: new(buildFormat2Rules()), Format3: new(buildFormat3Rules()), Format4: new(buildFormat4Rules()),
	Format5: new(buildFormat5Rules()),
}

// GetRules returns the rules of the format. Parsers reject an unknown format. So that an unchecked field cannot cause a
// panic, it has the rules of the nearest known one.
func (f Format) GetRules() *Rules { return rulesByFormat[min(max(f, Format1), CurrentFormat)] }

// GetRules returns the rules of the block.
func (h *Header) GetRules() *Rules { return h.GetFormat().GetRules() }
