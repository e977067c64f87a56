package node

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
)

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

// SubmissionStages divides the time of one class of submissions at their origin. Each is recorded once per submission.
type SubmissionStages struct {
	// Batching ends when the submission leaves in a batch, Ordering when its block is delivered, and Firewall when its replies leave.
	Batching, Ordering, Firewall Stage
}

// The classes of submissions. A read is one of a dependency. The first three belong to private collections.
var (
	StagesOfLocal      = newSubmissionStages("local")
	StagesOfCrossShard = newSubmissionStages("cross_shard")
	StagesOfLocalRead  = newSubmissionStages("local_read")
	StagesOfShared     = newSubmissionStages("shared")
	StagesOfSharedRead = newSubmissionStages("shared_read")
)

func newSubmissionStages(class Stage) SubmissionStages {
	prefix := "submission/" + class
	return SubmissionStages{prefix + "/batching", prefix + "/ordering", prefix + "/firewall"}
}

// LeaderStages divides a leader's time per block.
type LeaderStages struct {
	// Pacing runs from the first orderable batch to the proposal, and Notarization from there until the leader can propose again.
	Pacing, Notarization Stage
}

// The stages of the leaders of private and of shared collections.
var (
	StagesOfPrivateLeader = LeaderStages{"leader/private/pacing", "leader/private/notarization"}
	StagesOfSharedLeader  = LeaderStages{"leader/shared/pacing", "leader/shared/notarization"}
)

// BlockTracer is an Env that can tell an operator when each block finished each stage.
type BlockTracer interface {
	TraceStage(stage Stage, collection ledger.CollectionID, height uint64)
}

// RecordBlockStage is Env.RecordLatency for a stage that the block at height has just finished.
func RecordBlockStage(env Env, stage Stage, collection ledger.CollectionID, height uint64, latency time.Duration) {
	env.RecordLatency(stage, latency)
	if tracer, isTracer := env.(BlockTracer); isTracer {
		tracer.TraceStage(stage, collection, height)
	}
}
