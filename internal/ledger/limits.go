package ledger

import "time"

// Limits of the topology.
const (
	MaxCompanyID  = 1023
	MaxShardCount = 64
	MaxFaultBound = 7
)

// Limits of a transaction.
const (
	MaxKeyBytes            = 1 << 10
	MaxValueBytes          = 256 << 10
	MaxKeysPerTransaction  = 2048
	MaxIdempotencyKeyBytes = 64
	// MaxFormat2Keys is MaxKeysPerTransaction without Rules.AllowsWideTransactions.
	MaxFormat2Keys = 256
	// MaxResultBytes bounds the values that one transaction returns.
	MaxResultBytes = 2 << 20
)

// Limits of the log.
const (
	MaxSubmissionBytes           = 2 << 20
	MaxTransactionsPerSubmission = 256
	MaxBatchBytes                = MaxSubmissionBytes + 1<<10
	MaxTransactionsPerBatch      = 2048
	MaxBatchesPerBlock           = 2048
	// MaxFormat2AddedDependencies bounds the dependencies that a collection gains after its descriptor, without Rules.HasLongVectors.
	MaxFormat2AddedDependencies = 128
	// MaxVectorLength exceeds the number of collections that a company may have.
	MaxVectorLength = 4096 + MaxFormat2AddedDependencies
	// MaxMessageBytes bounds a frame on any link, except for Collection.ComputeMaxReleaseBytes.
	MaxMessageBytes = 32 << 20
)

// Each of these is the highest value that any format gives the field of HeaderNumbers with its name. They size buffers and timeouts.
const (
	MaxBlockBytes           = 4 << 20
	MaxTotalBlockBytes      = 16 << 20
	MaxTransactionsPerBlock = 16384
	MaxBlocksPerCheckpoint  = 256
	CheckpointTimeout       = 10 * time.Second
	MinPinnedBytes          = 128 << 10
	BlockOverheadBytes      = 1 << 10
)
