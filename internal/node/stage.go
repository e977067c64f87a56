package node

// Stage is a step of a transaction's path whose latency a node records.
type Stage string

// The stages, in the order of the path. Each is recorded once per batch or block.
const (
	// StageOrdering runs from an origin's batch to the delivery of its block there.
	StageOrdering Stage = "orderer/ordering"
	// StageSync is one group commit, of which ordering takes two.
	StageSync Stage = "orderer/sync"
	// StageFirewall runs from a delivery to its bundle, and includes the stages below.
	StageFirewall Stage = "orderer/firewall"
	// StageDeadline runs from a filter's acceptance of a block until its release is due.
	StageDeadline Stage = "filter/deadline"
	// StageCertification runs from that acceptance until the release is certified, and includes the stages below.
	StageCertification Stage = "filter/certification"
	// StagePreparation runs from a block's arrival until it is decrypted and authenticated.
	StagePreparation Stage = "executor/preparation"
	// StageQueue is the wait for earlier blocks and for dependencies.
	StageQueue Stage = "executor/queue"
	// StageShardSection includes the preparation of a small block that found its executor
	// idle, and the cross section of a block that needs no exchange.
	StageShardSection Stage = "executor/shard_section"
	// StageExchange is the wait for the other shards' values.
	StageExchange Stage = "executor/exchange"
	// StageCrossSection executes the slice.
	StageCrossSection Stage = "executor/cross_section"
	// StageSigning seals and signs the replies. With few replies left to seal, that is part of the previous stage.
	StageSigning Stage = "executor/signing"
	// StageExecutorTotal runs from a block's arrival until its bundle is signed, and includes the stages above.
	StageExecutorTotal Stage = "executor/total"
	// StageStorage stores a block after its bundle was signed. For a small block without replies, that is usually part of an earlier stage.
	StageStorage Stage = "executor/storage"
)
