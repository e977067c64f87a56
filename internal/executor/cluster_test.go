package executor

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/kvtest"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// reporter is the part of testing.T that rapid.T also has.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

// channel is one collection at the scripted last row of one cluster.
type channel struct {
	cluster    ledger.ClusterID
	log        *testLog
	deliveries []*wire.Message
	// senders is indexed by filter.
	senders    [2]stream.Senders
	checkpoint ledger.Checkpoint
	// releases holds the first copy of each sequence number, and signers its executors.
	releases map[uint64]*wire.Release
	signers  map[uint64]map[ledger.NodeID]bool
	// next is the first release without g+1 shares.
	next uint64
}

// world runs real executors behind scripted filters.
type world struct {
	*fixture
	t            reporter
	network      *simnet.Network
	all, private *testLog
	channels     []*channel
	executors    []ledger.NodeID
	stores       map[ledger.NodeID]*memorykv.Store
	// oldConfigs replaces the fixture's configuration at an executor's next start.
	oldConfigs map[ledger.NodeID]*wire.NodeConfig
	// writeObservers holds the functions that precede each write and sync of an executor, from its next start on.
	writeObservers map[ledger.NodeID]func()
	// freeBytes, if positive, is the free disk space that an executor measures, from its next start on.
	freeBytes uint64
	// updateFreeBytes, if set, runs before each measurement.
	updateFreeBytes  func()
	reserveDirectory *files.DiskDirectory
}

func newWorld(t reporter, f *fixture, seed uint64, companies ...ledger.CompanyID) *world {
	w := &world{fixture: f, t: t, network: simnet.New(seed, f.Parameters), stores: map[ledger.NodeID]*memorykv.Store{}}
	w.network.MaxJobDelay = 2 * time.Millisecond
	w.all = newTestLog(f, maker, "all", nil)
	w.private = newTestLog(f, maker, "maker", w.all)
	for _, company := range companies {
		for shard := range f.Parameters.ShardCount {
			w.addCluster(ledger.ClusterID{Company: company, Shard: shard})
		}
	}
	w.network.RunFor(10 * time.Millisecond)
	return w
}

func (w *world) addCluster(cluster ledger.ClusterID) {
	directory := w.GetMember(cluster.Company).Directory
	var channels []*channel
	for _, collection := range directory.Collections {
		c := &channel{cluster: cluster, releases: map[uint64]*wire.Release{}, signers: map[uint64]map[ledger.NodeID]bool{}, next: 1}
		switch collection.Name {
		case "all":
			c.log = w.all
		case "maker":
			c.log = w.private
		default:
			c.log = newTestLog(w.fixture, cluster.Company, collection.Name, w.all)
		}
		channels = append(channels, c)
	}
	w.channels = append(w.channels, channels...)
	for index := range 2 {
		w.addFilter(cluster.Filter(1, index), channels)
	}
	provisioned := memorykv.New()
	require.Value(records.NewStore(provisioned).InstallGenesisRecords(uint64(w.all.collection.ID), w.genesis[cluster.Shard]))
	for _, id := range w.Parameters.ListExecutors(cluster) {
		w.executors, w.stores[id] = append(w.executors, id), provisioned.Clone()
		w.network.AddHost(id, func(env node.Env) (node.Machine, error) {
			if config := w.oldConfigs[id]; config != nil {
				return New(env, config, require.Value(ledger.NewDirectory(config.Directory, w.suite)), w.stores[id])
			}
			if w.freeBytes > 0 {
				return New(env, w.findConfig(id), directory, smallDisk{w.stores[id], w.stores[id].GetFiles(), w, w.getReserve(id)})
			}
			if beforeWrite := w.writeObservers[id]; beforeWrite != nil {
				return New(env, w.findConfig(id), directory, &kvtest.ObservedStore{Store: w.stores[id], BeforeWrite: beforeWrite})
			}
			return New(env, w.findConfig(id), directory, w.stores[id])
		})
	}
}

func (w *world) addFilter(id ledger.NodeID, channels []*channel) {
	script, executors := &simnet.Script{}, w.Parameters.ListInnerNeighbors(id)
	receivers := make([]*stream.Receiver, len(channels))
	script.OnStart = func() {
		for index, c := range channels {
			collection := c.log.collection.ID
			c.senders[id.Index()] = stream.NewSenders(script.Env, collection, executors, func(height uint64) *wire.Message { return c.deliveries[height-1] })
			receivers[index] = stream.NewReceiver(script.Env, collection, executors, func(ledger.NodeID) *wire.Ack { return &wire.Ack{Next: c.next} })
		}
	}
	script.OnLinkUp = func(peer ledger.NodeID) {
		for _, c := range channels {
			c.senders[id.Index()].HandleLinkUp(peer)
		}
	}
	script.OnMessage = func(from ledger.NodeID, message *wire.Message) {
		index := slices.IndexFunc(channels, func(c *channel) bool { return uint64(c.log.collection.ID) == message.Collection })
		switch body := message.Body.(type) {
		case *wire.Message_Ack:
			channels[index].senders[id.Index()].HandleAck(from, body.Ack)
		case *wire.Message_Probe:
			receivers[index].AnswerProbe(from, nil)
		case *wire.Message_Release:
			w.addRelease(channels[index], from, body.Release)
			receivers[index].NoteProgress(len(body.Release.Body))
		}
	}
	w.network.AddHost(id, script.Build)
}

// addRelease requires a valid share of the same bytes from every executor.
func (w *world) addRelease(c *channel, from ledger.NodeID, release *wire.Release) {
	directory, id := w.GetMember(c.cluster.Company).Directory, c.log.collection.ID
	statement := require.Value(ledger.ParseStatement(id, c.cluster, release.Statement))
	share := crypto.Share{Index: from.Index(), Signature: release.Signature}
	if statement.CheckBody(release.Body) != nil || !require.Value(directory.GetReleaseVerifier(c.cluster)).VerifyShare(ledger.FrameStatement(release.Statement), share) {
		w.t.Fatalf("release %d of %s is invalid", statement.Sequence, from)
	}
	if first := c.releases[statement.Sequence]; first == nil {
		c.releases[statement.Sequence], c.signers[statement.Sequence] = release, map[ledger.NodeID]bool{}
	} else if !bytes.Equal(first.Statement, release.Statement) {
		w.t.Fatalf("release %d of %s differs from the first copy", statement.Sequence, from)
	}
	c.signers[statement.Sequence][from] = true
	for ; len(c.signers[c.next]) >= 2; c.next++ {
		if certified := c.releases[c.next]; len(certified.Body) == 0 {
			c.checkpoint = require.Value(directory.AdvanceCheckpoint(id, c.cluster, c.checkpoint, &wire.StableCheckpoint{
				Statement: certified.Statement, Attestations: w.attestMessage(c.cluster, ledger.FrameCheckpointAttestation(certified.Statement)),
			}))
			for _, senders := range c.senders {
				senders.SetCheckpoint(c.checkpoint)
			}
		}
	}
}

func (w *world) commitBlock(log *testLog, requests ...*request) {
	batches := log.appendBlock(requests)
	for _, c := range w.channels {
		if c.log == log {
			c.deliveries = append(c.deliveries, w.buildDelivery(c.cluster, log.header, batches))
			for _, senders := range c.senders {
				senders.SetRange(c.checkpoint.Height+1, log.header.Height+1)
			}
		}
	}
}

// commitRandomBlocks alternates between the collections, and lets time pass between blocks.
func (w *world) commitRandomBlocks(count int) {
	random := w.network.GetRandom()
	for index := range count {
		log := []*testLog{w.all, w.private}[index%2]
		w.commitBlock(log, log.drawRequests(random.IntN(12), random.IntN)...)
		w.network.RunFor(time.Duration(random.IntN(10)) * time.Millisecond)
	}
}

func (w *world) getStatus(id ledger.NodeID, name string) node.CollectionStatus {
	collections := w.network.FindHost(id).GetMachine().GetStatus().Collections
	return collections[slices.IndexFunc(collections, func(status node.CollectionStatus) bool { return status.Name == name })]
}

// waitUntilIdle requires that every running executor catches up and then stops all its timers.
func (w *world) waitUntilIdle() {
	w.t.Helper()
	isIdle := w.network.RunUntilQuiescent(5 * time.Minute)
	if err := w.network.CheckFailures(); err != nil {
		w.t.Fatalf("%v", err)
	}
	for _, c := range w.channels {
		for _, id := range w.Parameters.ListExecutors(c.cluster) {
			if host := w.network.FindHost(id); host.IsRunning() {
				status := w.getStatus(id, c.log.collection.Name)
				if status.Height != c.log.header.Height || status.WaitingFor != "" || !host.GetMachine().GetStatus().Ready {
					w.t.Fatalf("%s has status %+v, expected ready at height %d", id, status, c.log.header.Height)
				}
			}
		}
	}
	if !isIdle {
		w.t.Fatalf("the executors caught up, but messages or timers remain")
	}
}

// collectReceipts decrypts the certified replies.
func (w *world) collectReceipts(log *testLog) map[*request][]submission.Receipt {
	receipts, requests := map[*request][]submission.Receipt{}, map[ledger.SubmissionID]*request{}
	for _, r := range log.requests {
		requests[r.ID] = r
	}
	for _, c := range w.channels {
		for sequence := uint64(1); c.log == log && sequence < c.next; sequence++ {
			var bundle wire.Bundle
			if err := bundle.UnmarshalVTUnsafe(c.releases[sequence].Body); err != nil {
				w.t.Fatalf("decode bundle: %v", err)
			}
			var leaves [][]byte
			for _, entry := range bundle.Submissions {
				leaves = append(leaves, entry.Replies...)
			}
			tree, firstIndex := merkle.NewTree(leaves), 0
			for _, entry := range bundle.Submissions {
				message := &wire.Receipts{Statement: c.releases[sequence].Statement, FirstIndex: uint32(firstIndex), Replies: entry.Replies}
				for range entry.Replies {
					message.Paths = append(message.Paths, tree.BuildPath(firstIndex))
					firstIndex++
				}
				r := requests[ledger.SubmissionID(entry.SubmissionId)]
				receipts[r] = require.Value(r.OpenReceipts(message))
			}
		}
	}
	return receipts
}

// checkAgainstModel compares every reply and every stored record with the serial execution.
func (w *world) checkAgainstModel() {
	w.t.Helper()
	w.waitUntilIdle()
	for _, log := range []*testLog{w.all, w.private} {
		receipts := w.collectReceipts(log)
		for _, r := range log.requests {
			if w.stores[r.Cluster.Executor(0)] == nil {
				continue
			}
			if len(receipts[r]) != len(r.expected) {
				w.t.Fatalf("%d receipts for the submission at position %d, expected %d", len(receipts[r]), r.expected[0].Position, len(r.expected))
			}
			for index, expected := range r.expected {
				actual := &receipts[r][index]
				if !bytes.Equal(wire.Encode(&actual.Result), wire.Encode(expected.Result)) || actual.Position != expected.Position ||
					!slices.Equal(actual.DependencyPositions, expected.DependencyPositions) {
					w.t.Fatalf("%s: result %v at position %d, expected %v", log.collection.Name, &actual.Result, actual.Position, expected)
				}
			}
		}
		for _, id := range slices.Sorted(maps.Keys(w.stores)) {
			if w.network.FindHost(id).IsRunning() && log.collection.HasMember(id.Cluster().Company) {
				w.checkRecords(log, id)
			}
		}
	}
}

func (w *world) readRecord(log *testLog, id ledger.NodeID, key []byte) records.Value {
	return require.Value(records.NewStore(w.stores[id]).GetRecord(uint64(log.collection.ID), records.NamespaceUser, key, kv.LatestVersion))
}

func (w *world) checkRecords(log *testLog, id ledger.NodeID) {
	for _, key := range log.listKeys() {
		var expected *wire.Value
		if ledger.ComputeShard([]byte(key), w.Parameters.ShardCount) == id.Cluster().Shard {
			expected = log.state[key]
		}
		actual := w.readRecord(log, id, []byte(key))
		if actual.Exists != expected.GetExists() || actual.Position != expected.GetPosition() || !bytes.Equal(actual.Data, expected.GetData()) {
			w.t.Fatalf("%s stores %s of %s from position %d, expected position %d", id, key, log.collection.Name, actual.Position, expected.GetPosition())
		}
	}
}

func (w *world) hasReported(peer ledger.NodeID) bool {
	return slices.ContainsFunc(w.network.Misbehaviors, func(m simnet.Misbehavior) bool { return m.Peer == peer })
}

// findIndexes returns the first count key indexes on shard.
func (w *world) findIndexes(shard, count int) (indexes []int) {
	for index := 0; len(indexes) < count; index++ {
		if ledger.ComputeShard(formatBalanceKey(index), w.Parameters.ShardCount) == shard {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func getExecutorID(shard, index int) ledger.NodeID {
	return ledger.ClusterID{Company: maker, Shard: shard}.Executor(index)
}
