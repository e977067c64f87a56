package statesync

import (
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Service is the state that all collections of an executor share. It belongs to the event loop.
type Service struct {
	env       node.Env
	directory *ledger.Directory
	store     *records.Store
	// peers are the cluster's other executors, starting with the next one. There are none if g is 0.
	peers    []ledger.NodeID
	server   *server
	replicas []*Replica
	fetcher  *fetch.Fetcher
	// isRecoveringTable limits the memory for copies of tables to that of one tableRecovery.
	isRecoveringTable bool
	// isReservingSpace is true while updateReserve has a job or a timer.
	isReservingSpace bool
	// revision is the result of GetRevision. isAwaited is true if a block waits for the next one.
	revision       uint64
	isAwaited      bool
	handleRevision func()
}

// NewService returns the service of the executor self. It calls handleRevision after each change of GetRevision.
func NewService(env node.Env, directory *ledger.Directory, self ledger.NodeID, store *records.Store, handleRevision func()) *Service {
	executors := directory.ListExecutors(self.Cluster())
	peers := slices.Concat(executors[self.Index()+1:], executors[:self.Index()])
	return &Service{
		env: env, directory: directory, store: store, server: newServer(env), peers: peers,
		fetcher:  fetch.New(env, fetch.Config{Self: self, ClusterPeers: peers, FaultBound: len(peers) / 2, ServedBytesPerSecond: maxServedBytesPerSecond}),
		revision: 1, handleRevision: handleRevision,
	}
}

// HandleMessage reports whether message is a peer's request for state or part of an answer, and then processes it.
func (s *Service) HandleMessage(from ledger.NodeID, message *wire.Message) (isHandled bool) {
	peerIndex := slices.Index(s.peers, from)
	if peerIndex < 0 {
		return false
	}
	if s.fetcher.HandleMessage(from, message) {
		return true
	}
	body := message.GetExecutor()
	isVersion5Request := (body.GetRecentBlocksRequest() != nil || body.GetStepListRequest() != nil) && s.env.GetWireVersion(from) >= wire.Version5
	if body.GetRecordRequest() == nil && body.GetPartRequest() == nil && !isVersion5Request {
		return false
	}
	for _, r := range s.replicas {
		if r.scope.getID() == message.Collection {
			s.server.addRequest(&r.readers[peerIndex], message)
		}
	}
	return true
}

// HandleLinkChange runs when the link to any node breaks or comes up.
func (s *Service) HandleLinkChange(peer ledger.NodeID) {
	if slices.Contains(s.peers, peer) {
		s.fetcher.HandleLinkChange(peer)
	}
}

// GetRevision returns a positive number that increases after a snapshot is computed and after history is stored. A job
// that failed with records.ErrNoSnapshot or records.ErrHistoryMissing may succeed in a later revision than it started in.
func (s *Service) GetRevision() uint64 { return s.revision }

// AwaitRevisionAfter reports whether revision is still the current one. If so, background work stops pausing until the next.
func (s *Service) AwaitRevisionAfter(revision uint64) (mustWait bool) {
	mustWait = revision == s.revision
	s.isAwaited = s.isAwaited || mustWait
	return mustWait
}

// measureStoreCost returns wire.RecordPage.StoreCost. A collection with a history gap counts only with the size of its files.
func (s *Service) measureStoreCost() (totalCost uint64) {
	for _, r := range s.replicas {
		cost := s.store.MeasurePermanentBytes(r.scope.getID())
		if r.scope.getInstalledHeight() == 0 {
			cost = max(cost, r.snapshots.logCost)
		}
		totalCost += cost
	}
	return totalCost
}

// AdvanceRevision repeats the jobs that wait for a snapshot or for history.
func (s *Service) AdvanceRevision() {
	s.revision++
	s.isAwaited = false
	s.handleRevision()
}
