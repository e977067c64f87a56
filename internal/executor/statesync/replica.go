package statesync

import (
	"fmt"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// scope is what every part of a Replica needs in order to act on its collection.
type scope struct {
	*Service
	collection *ledger.Collection
}

func (s scope) getID() uint64 { return uint64(s.collection.ID) }

func (s scope) sendMessage(message *wire.ExecutorMessage, peers ...ledger.NodeID) {
	s.env.Send(&wire.Message{Collection: s.getID(), Body: &wire.Message_Executor{Executor: message}}, peers...)
}

func wrapMessage(body *wire.ExecutorMessage) *wire.Message {
	return &wire.Message{Body: &wire.Message_Executor{Executor: body}}
}

func (s scope) getHistoryGap() *wire.HistoryGap { return s.store.GetHistoryGap(s.getID()) }

func (s scope) getBase() *wire.Snapshot { return s.store.GetBase(s.getID()) }

// getInstalledHeight returns the height of the installed snapshot or base, or zero.
func (s scope) getInstalledHeight() uint64 {
	return max(s.getHistoryGap().GetSnapshot().GetHeight(), s.getBase().GetHeight())
}

// jobRunner is the type of runJob.
type jobRunner func(work func() error, done func())

// runJob runs work off the event loop, then done, and stops the node if work fails.
func (s scope) runJob(work func() error, done func()) {
	var err error
	s.env.RunAsync(func() { err = work() }, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("state transfer of collection %q: %w", s.collection.Name, err))
		} else {
			done()
		}
	})
}

// Replica fetches and serves the state of one collection. It belongs to the event loop.
type Replica struct {
	scope         scope
	isGenesisRoot func(records.GenesisRoot) bool
	// readers is aligned with the peers.
	readers   []peerReader
	history   *historyFetcher
	snapshots *snapshotRunner
	readiness *Readiness
	// storedHeight is the last block that the peers may copy with a RecentBlocksRequest.
	storedHeight uint64

	// isSearching is true once the running FetchState has started an originSearch.
	isFetching, isSearching bool
	// crossesStep makes the running FetchState use fetchSteps. No step starts through stepSearchHeight.
	crossesStep      bool
	stepSearchHeight uint64
	// survey is set once the running FetchState has completed one.
	survey *historySurvey
	// hasUsedStepList is true from an agreed wire.StepList until a FetchState commits. A later attempt then fetches every record twice.
	hasUsedStepList bool
	// transferCost is nil unless a FetchState is running, and has read the record of its checkpoint.
	transferCost *transferCost
	// finishCatchUp ends the current FetchState. retryTimer calls it after an abandoned snapshot.
	finishCatchUp  func(isCommitted bool)
	isOutdated     func() bool
	retryTimer     node.Timer
	abandonedCount int
	// refusedOrigins has the heights of the abandoned genesis and bases, with true if every peer has refused that one.
	refusedOrigins map[uint64]bool
	// suppliedHeight is that of the last abandoned snapshot whose chunk list a peer has supplied.
	suppliedHeight uint64
	// replaceableLogCost is the log's cost at the checkpoint of the running FetchState, or zero if that cannot use snapshots.
	replaceableLogCost uint64
}

// NewReplica returns the replica of the collection of readiness. isGenesisRoot checks a root against the descriptor, also in jobs.
// The StoreRecord of historySink gets the records before an installed snapshot.
func (s *Service) NewReplica(readiness *Readiness, isGenesisRoot func(records.GenesisRoot) bool, historySink RecordSink) *Replica {
	r := &Replica{scope: readiness.scope, readiness: readiness, isGenesisRoot: isGenesisRoot, refusedOrigins: map[uint64]bool{}}
	r.history = &historyFetcher{scope: r.scope, pacer: newPacer(r.scope), sink: historySink}
	r.snapshots = &snapshotRunner{scope: r.scope, pacer: newPacer(r.scope)}
	r.retryTimer = s.env.NewTimer(func() { r.finishCatchUp(false) })
	for _, peer := range s.peers {
		r.readers = append(r.readers, peerReader{scope: r.scope, replica: r, peer: peer})
	}
	s.replicas = append(s.replicas, r)
	return r
}

// AdvanceBackgroundWork fetches missing history, and computes the snapshots of schedule. The arguments are
// those of the stored progress, whose last checkpoint is synced.
func (r *Replica) AdvanceBackgroundWork(schedule *wire.SnapshotSchedule, logCost uint64) {
	r.snapshots.schedule, r.snapshots.logCost = schedule, logCost
	r.snapshots.advance()
	r.history.advance()
}

// AwaitSnapshotPace reports whether the next block must wait until the pending snapshot has advanced.
func (r *Replica) AwaitSnapshotPace() (mustWait bool) { return r.snapshots.awaitPace() }

// IsFetching reports whether FetchGenesis or FetchState has yet to call its done. Neither may be called until then.
func (r *Replica) IsFetching() bool { return r.isFetching }

// DescribeSource names what a transfer copies from.
func (r *Replica) DescribeSource() string {
	if len(r.scope.peers) == 0 {
		return "its salvage, a backup or a replay, since the cluster has no other executor"
	}
	return "the other executors of its cluster"
}
