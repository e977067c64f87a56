package executor

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/executor/exchange"
	"pinegate.example/cordon/internal/executor/release"
	"pinegate.example/cordon/internal/executor/sessionkeys"
	"pinegate.example/cordon/internal/executor/statesync"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// Executor is the node.Machine of an executor.
type Executor struct {
	transfers     *statesync.Service
	maintainer    *maintainer
	store         *records.Store
	pipelines     []*pipeline
	pipelinesByID map[ledger.CollectionID]*pipeline
	sessions      *sessionkeys.Exchange
	links         *linkChecker
}

// worker is the immutable context of one collection's jobs. It is safe for concurrent use.
type worker struct {
	directory  *ledger.Directory
	collection *ledger.Collection
	cluster    ledger.ClusterID
	store      *records.Store
	keys       epochKeys
	releases   *release.Builder
	// replayHeight is the height from before "cordon node replay", or zero, and replayDigest the state digest there.
	replayHeight uint64
	replayDigest []byte
}

// New returns an executor that resumes from the progress records in store.
func New(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (*Executor, error) {
	self := ledger.NodeID(config.GetNode())
	if self.Role() != ledger.RoleExecutor || !directory.IsNode(self) {
		return nil, fmt.Errorf("node %s is not an executor", self)
	}
	signer, nextSigner, err := keyring.LoadReleaseSigners(config, directory.Suite)
	if err != nil {
		return nil, fmt.Errorf("release share: %w", err)
	}
	keyrings, err := loadKeyrings(config, directory)
	if err != nil {
		return nil, err
	}
	recordStore := records.NewStoreWithLimits(store, computeStoreLimits(directory.Parameters, self, store.GetFileMemoryBytes()))
	e := &Executor{store: recordStore, pipelinesByID: make(map[ledger.CollectionID]*pipeline)}
	e.links = newLinkChecker(env, directory, self)
	e.sessions = sessionkeys.New(env, self, directory.ExecutorCount())
	e.transfers = statesync.NewService(env, directory, self, recordStore, func() {
		for _, p := range e.pipelines {
			p.advance()
		}
	})
	e.maintainer = &maintainer{env: env, store: recordStore, transfers: e.transfers}
	shared := sharedServices{
		checkpointsByTag: map[ledger.Hash]taggedCheckpoint{},
		sessions:         e.sessions, transfers: e.transfers, maintainer: e.maintainer,
		quotas: newFirewallQuotas(directory.Parameters), siblingThrottle: peers.NewThrottle(env),
		siblingSender: exchange.NewSender(env, directory.ShardCount),
	}
	var ids []uint64
	for _, collection := range directory.Collections {
		ids = append(ids, uint64(collection.ID))
		// Opening the collection reports the error too.
		if needsRebuild, _ := recordStore.NeedsIndexRebuild(uint64(collection.ID)); needsRebuild {
			env.Logger().Info("building the index of an earlier release again, from the whole value log", "collection", collection.Name)
		}
	}
	err = recordStore.OpenCollections(ids, func(index int, err error) error {
		collection := directory.Collections[index]
		// A restarted process can read unsynced state, which no checkpoint share may cover.
		if err == nil {
			err = recordStore.Sync(uint64(collection.ID))
		}
		if err == nil && collection.JoinBlock != nil {
			err = recordStore.UseDeletionDigests(uint64(collection.ID))
		}
		if err != nil {
			return fmt.Errorf("open collection %q: %w", collection.Name, err)
		}
		p, err := newPipeline(env, self, &worker{
			directory: directory, collection: collection, cluster: self.Cluster(), store: recordStore,
			keys: keyrings[collection.ID],
			releases: &release.Builder{
				Directory: directory, Collection: collection, Cluster: self.Cluster(), Store: recordStore,
				Keys: keyrings[collection.ID], Signer: signer, NextSigner: nextSigner,
				ShareGeneration: ledger.FindEncodedClusterKeys(config.Directory, self.Cluster()).GetShareGeneration(),
			},
		}, shared)
		if err != nil {
			return fmt.Errorf("collection %q: %w", collection.Name, err)
		}
		e.pipelines = append(e.pipelines, p)
		e.pipelinesByID[collection.ID] = p
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, p := range e.pipelines {
		p.supersets = make(map[ledger.CollectionID]*pipeline)
		for _, id := range p.worker.collection.Supersets {
			p.supersets[id] = e.pipelinesByID[id]
			if superset := p.supersets[id]; superset != nil {
				superset.pruner.readers = slices.Insert(superset.pruner.readers, len(superset.pruner.readers)-1, p)
			}
		}
		if p.worker.collection.MayLackVersionHold() {
			p.pruner.unfinishedAdditions = config.UnfinishedAdditions
		}
	}
	return e, nil
}

// Start implements node.Machine.
func (e *Executor) Start() {
	for _, p := range e.pipelines {
		p.outbox.Start()
		p.readiness.Start(p.progress.scheduleHeight)
		p.advance()
	}
}

// HandleMessage implements node.Machine.
func (e *Executor) HandleMessage(from ledger.NodeID, message *wire.Message) {
	if check := message.GetExecutor().GetLinkCheck(); check != nil {
		e.links.handleCheck(from, check)
		return
	}
	if e.sessions.HandleMessage(from, message) {
		return
	}
	if e.transfers.HandleMessage(from, message) {
		// A transfer writes to the store without advancing a pipeline.
		e.maintainer.startIfNeeded()
		return
	}
	if p := e.pipelinesByID[ledger.CollectionID(message.GetCollection())]; p != nil {
		p.handleMessage(from, message)
	}
}

// HandleLinkUp implements node.Machine.
func (e *Executor) HandleLinkUp(peer ledger.NodeID) {
	e.links.handleLinkChange(peer)
	e.transfers.HandleLinkChange(peer)
	for _, p := range e.pipelines {
		p.outbox.HandleLinkUp(peer)
		p.exchange.HandleLinkUp(peer)
		p.readiness.GetHolders().HandleLinkEvent(peer)
	}
}

// HandleLinkDown implements node.Machine.
func (e *Executor) HandleLinkDown(peer ledger.NodeID) {
	e.links.handleLinkChange(peer)
	e.transfers.HandleLinkChange(peer)
	for _, p := range e.pipelines {
		p.readiness.GetHolders().HandleLinkEvent(peer)
	}
}

// GetStatus implements node.Machine. The executor is ready once every collection
// has its genesis and history, runs no state transfer, and has caught up with the filters
// and its peers. It stays ready while g of them hold its checkpoints, and it could replace any of them.
func (e *Executor) GetStatus() node.Status {
	status := node.Status{Ready: true}
	status.SetUnreadyCause(e.links.describeBrokenLink())
	for _, p := range e.pipelines {
		if status.Ready = status.Ready && p.isReady(); p.isBehindReleases() {
			status.SetUnreadyCause(fmt.Sprintf("it is over %s behind its peers in %s; check its disk and its load", node.ContributionTimeout, p.worker.collection.Name))
		}
		status.Collections = append(status.Collections, node.CollectionStatus{
			Name:              p.worker.collection.Name,
			Height:            p.progress.height,
			Position:          p.progress.position,
			CheckpointHeight:  p.inbox.checkpoint.Height,
			Format:            p.progress.format,
			ErasedPosition:    p.getErasedPosition(),
			RetentionBlockers: append(p.listPruningBlockers(), p.listErasureBlockers()...),
			WaitingFor:        p.describeWait(),
		})
	}
	return status
}
