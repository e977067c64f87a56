package apply

import (
	"fmt"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// State is what execution keeps between the blocks of one collection. One job at a time may use it and its Run.
type State struct {
	loader    Loader
	directory *ledger.Directory
	cluster   ledger.ClusterID
	// registry holds the contracts after registryPosition.
	registry         *contract.Registry
	registryPosition uint64
	revocations      revocationSet
}

// NewState returns the state of collection at cluster. It catches up with the store when a block starts.
func NewState(
	directory *ledger.Directory,
	collection *ledger.Collection,
	cluster ledger.ClusterID,
	store *records.Store,
) *State {
	loader := Loader{Store: store, Collection: collection.ID, FirstHeight: collection.GetFirstHeight()}
	return &State{loader: loader, directory: directory, cluster: cluster, registry: contract.NewRegistry(directory, collection)}
}

// Answer is the outcome of a transaction that this cluster replies to.
type Answer struct {
	Transaction *plan.Transaction
	Result      *wire.Result
	// Position is that of the first execution, or zero if the transaction was not executed.
	Position uint64
}

// Run is the execution of one block.
type Run struct {
	// Block is the plan without revoked clients.
	Block *plan.Block
	// Outgoing holds, by shard, the encoded values for its slice. It does not change after the shard section.
	Outgoing [][]byte
	// CrossKeyCount and CrossReadBytes measure this shard's load for the cross section. They are set with Outgoing.
	CrossKeyCount, CrossReadBytes int
	// Answers and Events are complete after the cross section, which only appends to Answers.
	Answers []Answer
	Events  []byte
	// StartsHorizonStep is set after the cross section if this block may later be the first one that is retained.
	StartsHorizonStep bool

	state *State
	// horizon is nil if the collection has never had a version retention.
	horizon *wire.VersionHorizon
	// loader reads the state after the parent block.
	loader Loader
	cross  sectionRun
	// Only the jobs that execute this block or a later one use the index of writes.
	writes writeList
	// environment is reused by each transaction. Its registry is the current one.
	environment contract.Environment
	changes     query.ChangeLog
	replyBudget Budget
	// addedRevocations holds the clients that the block has added to state.revocations.
	addedRevocations []*wire.Revocation
	// hasIndexedClients is true if the block has written a client index that is not empty.
	hasIndexedClients bool
	// lastOutcomeExpirySeconds is the latest expiry of the outcome records that the block has written on this shard, or zero.
	lastOutcomeExpirySeconds uint64

	// The remaining fields save allocations.
	arguments  []*wire.Value
	outcome    wire.Outcome
	markerKeys []contract.MarkerKey
	repeatData []byte
}

// sectionRun is the state of one section's execution.
type sectionRun struct {
	*plan.Section
	// values holds the current value of each slot, or nil if that exceeded the load budget.
	values []*wire.Value
	// writeBudget, usedSteps and shardDebts serve a shard section. shardDebts holds, by client, the loaded debt records.
	writeBudget Budget
	usedSteps   int
	shardDebts  map[ledger.Hash]*wire.Value
	// markerPositions holds the write markers that the section has updated.
	markerPositions map[contract.MarkerKey]uint64
	// searches holds, by first marker slot, how far the section has been searched for writes that concern a proposal.
	searches map[int32]*writeSearch
	window   callWindow
	// precomputed is nil, or the window's entry for the current transaction.
	precomputed *contract.Precomputed
}

// RunShardSection executes the shard section of planned, and loads this shard's values for the cross section.
// unstored holds, in order, the completed runs of all earlier blocks whose writes the store may still lack.
// It may be repeated after records.ErrHistoryMissing.
func (s *State) RunShardSection(planned *plan.Block, unstored []*Run) (*Run, error) {
	header := planned.Header
	parent := Snapshot{
		Height: header.Height, Position: header.FirstPosition - 1, Vector: header.GetVector(),
		Rules: header.GetRules(), logSeconds: header.GetLogSeconds(), joinPosition: header.GetLastAddedMember().GetPosition(),
	}
	if err := s.loadThrough(parent.Position); err != nil {
		return nil, err
	}
	b := planned
	if !s.revocations.isEmpty() {
		b = planned.ExcludeRevoked(s.revocations.isRevoked)
	}
	r := &Run{Block: b, state: s, loader: s.loader, replyBudget: NewReplyBudget(b), environment: contract.Environment{
		Rules:           parent.Rules,
		TimestampNs:     header.TimestampNs,
		Vector:          parent.Vector,
		RejectsMessages: header.Membership.GetClosedForAll(),
		Restarts:        header.Restarts,
		AuthorityEpochs: header.AuthorityEpochs,
		LogTimeOffsetNs: header.LogTimeOffsetNs,
		Registry:        s.registry,
		AddedMembers:    s.directory.ListAddedMembers(header),
		JoinPosition:    parent.joinPosition,
		RemovedMembers:  header.Membership.GetRemovedMembers(),
	}}
	r.reserveMemory()
	for _, earlier := range unstored {
		r.loader = r.loader.includeWrites(earlier)
	}
	if err := r.writeClientIndex(unstored); err != nil {
		return nil, err
	}
	var err error
	if header.VersionRetention != nil {
		if r.horizon, err = r.loader.LoadHorizon(parent.Position); err != nil {
			return nil, err
		}
		parent.earliestPosition, parent.tombstoneExpiry = r.GetEarliest().GetPosition(), r.horizon.TombstoneExpiry
	}
	err = r.executeShardSection(parent)
	if err == nil {
		err = r.loadCrossValues(parent)
	}
	if err != nil {
		s.revocations.removeClients(r.addedRevocations)
		return nil, err
	}
	return r, nil
}

func (r *Run) executeShardSection(state Snapshot) error {
	b := r.Block
	if len(b.Local.Transactions) == 0 {
		return nil
	}
	values, err := r.loader.includeWrites(r).loadValues(b.ListLocalLoads(), state)
	if err != nil {
		return err
	}
	return r.executeSection(&sectionRun{Section: &b.Local, values: values, writeBudget: newWriteBudget(b)})
}

// loadThrough reads storage only after a start or a state transfer.
func (s *State) loadThrough(position uint64) error {
	if s.registryPosition != position {
		registry, err := s.registry.Reload(s.loader.newSystemLoader(position))
		if err != nil {
			return fmt.Errorf("load contracts: %w", err)
		}
		s.registry, s.registryPosition = registry, position
	}
	return s.revocations.loadThrough(s.loader, position)
}

func (r *Run) loadCrossValues(state Snapshot) error {
	b := r.Block
	r.cross = sectionRun{Section: &b.Cross, values: make([]*wire.Value, len(b.Cross.Keys))}
	if len(b.Cross.Keys) == 0 {
		return nil
	}
	list := b.ListCrossLoads(b.Shard)
	state.unexpiredPositions = map[string]uint64{}
	r.CrossKeyCount, state.readBytes = len(list.Keys), &r.CrossReadBytes
	values, err := r.loader.includeWrites(r).loadValues(list, state)
	if err == nil {
		err = r.loader.checkSkippedOutcomes(list.Keys, values, state)
	}
	if err != nil {
		return err
	}
	r.addLoadRecords(list.Keys, state)
	for slot := range b.Cross.Keys {
		if b.Cross.Keys[slot].Need == plan.NeedNothing {
			r.cross.values[slot] = skippedValue
		}
	}
	for index, value := range values {
		r.cross.values[list.Slots[index]] = value
	}
	r.Outgoing = make([][]byte, b.ShardCount)
	for target := range r.Outgoing {
		if b.Targets.HasShard(target) {
			r.Outgoing[target] = encodeValues(
				values,
				func(index int) bool { return b.Readers[list.Slots[index]].HasShard(target) },
			)
		}
	}
	return nil
}

// RunCrossSection executes this shard's slice, and completes the block. incoming holds, for
// each of Block.Sources, the encoded values on which g+1 of that shard's executors agree.
func (r *Run) RunCrossSection(incoming [][]byte) error {
	if err := r.decodeIncomingValues(incoming); err != nil {
		return err
	}
	if err := r.executeSection(&r.cross); err != nil {
		return err
	}
	header := r.Block.Header
	// As one of the writes, the summary is hashed and copied with them.
	if key, data := r.changes.BuildSummary(header); key != nil {
		r.addWrite(records.NamespaceSummary, key, header.GetLastPosition(), data)
	}
	r.addVectorRecord()
	r.advanceHorizon()
	// A chain of loaders would retain every earlier run.
	r.loader.unstored = nil
	r.Events = r.changes.GetEvents()
	r.state.registry, r.state.registryPosition = r.environment.Registry, header.GetLastPosition()
	r.state.revocations.position = header.GetLastPosition()
	return nil
}

// estimatedWriteBytes is about what the encoding of a write adds to the bytes that its transaction brings.
const estimatedWriteBytes = 44

// reserveMemory sizes the block's lists, so that they seldom grow.
func (r *Run) reserveMemory() {
	local, cross, shardCount := &r.Block.Local, &r.Block.Cross, r.Block.ShardCount
	keyCount := len(local.Keys) + len(cross.Keys)/shardCount
	r.Answers = make([]Answer, 0, len(local.Transactions)+len(cross.Transactions))
	r.writes.entries = make([]writeEntry, 0, keyCount*5/4)
	r.writes.encoded = make([]byte, 0, local.EncodedBytes+cross.EncodedBytes/shardCount+estimatedWriteBytes*keyCount)
}

func (r *Run) addWrite(namespace records.Namespace, key []byte, position uint64, data []byte) {
	r.writes.appendWrite(&wire.RecordWrite{Namespace: uint32(namespace), Key: key, Position: position, Data: data})
}

// CountWrites returns the number of writes of a completed run.
func (r *Run) CountWrites() int { return len(r.writes.entries) }

// GetEncodedWrites returns the writes of a completed run, as its block record encodes them. The result is read-only.
func (r *Run) GetEncodedWrites() []byte {
	if !r.environment.Rules.KeepsWriteOrder {
		return r.writes.encodeSorted()
	}
	return r.writes.encoded
}
