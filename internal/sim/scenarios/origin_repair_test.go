package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// originFixture is a cluster whose records precede its newest certified base, if it has one.
type originFixture struct {
	*scenario
	collection *ledger.Collection
	company    ledger.CompanyID
	executors  []*sim.Node
}

// newOriginFixture selects shard 0 of a founder, or of an added member if isAdded.
func newOriginFixture(t *testing.T, executorFaults int, hasRetention, isAdded bool) *originFixture {
	s := newScenario(t, 0, sim.NewTopology(2, 0, executorFaults, 0, "a+b", "c+d"))
	f := &originFixture{scenario: s, collection: s.FindCollection("a+b"), company: 1}
	s.startNodes()
	if hasRetention {
		s.retainVersions(2*time.Second, 1, 2)
	}
	s.awaitReceipt(s.submitAdd(1, f.collection, 0))
	if isAdded {
		f.company = 3
		s.addMember(f.collection, f.company)
	}
	for _, id := range s.Parameters.ListExecutors(ledger.ClusterID{Company: f.company}) {
		f.executors = append(f.executors, s.GetNode(id))
	}
	return f
}

func (f *originFixture) writeUntil(description string, isReached func() bool) {
	for count := 0; !isReached(); count++ {
		f.requireTrue(count < 60, "expected %s, and the status is %+v", description, f.getStatus(f.executors[0].ID, f.collection))
		f.awaitReceipt(f.submitAdd(1, f.collection, 0))
		f.passCheckpoints(f.collection, 1)
		f.runFor(time.Second)
	}
}

func (f *originFixture) installBase() {
	position := f.getTip(f.collection).GetLastPosition() + 1
	f.writeUntil("an installed base", func() bool {
		return !slices.ContainsFunc(f.executors, func(n *sim.Node) bool { return f.getStatus(n.ID, f.collection).ErasedPosition < position })
	})
}

// installBaseInQuietPeriod leaves several segments without a checkpoint after the base.
func (f *originFixture) installBaseInQuietPeriod() {
	f.passCheckpoints(f.collection, 1)
	for range 6 {
		f.awaitReceipt(f.submitAdd(1, f.collection, 0))
		f.runFor(600 * time.Millisecond)
	}
	f.writeUntil("an installed base", func() bool { return f.getStatus(f.executors[0].ID, f.collection).ErasedPosition > 0 })
}

// certifyBases keeps the executors from installing the next bases, by hiding the other shard's checkpoints.
func (f *originFixture) certifyBases() {
	f.isDropped = func(_ ledger.NodeID, message *wire.Message) bool {
		request := message.GetExecutor().GetHeightRequest()
		return request != nil && request.Nonce == 0
	}
	end := f.Network.GetElapsed() + 8*time.Second
	f.writeUntil("certified bases", func() bool {
		return f.Network.GetElapsed() > end && f.getStatus(f.executors[0].ID, f.collection).RetentionBlockers != nil
	})
}

// damageFile changes a byte at percent of a file of kind, and repairs the store as the daemon does.
// The store may have no such file.
func (f *originFixture) damageFile(n *sim.Node, kind string, fileIndex, percent int) {
	directory := n.Store.GetFiles()
	names := require.Value(directory.List(fmt.Sprintf("%s-%016x", kind, uint64(f.collection.ID))))
	if len(names) == 0 {
		return
	}
	name := names[min(fileIndex, len(names)-1)]
	original := require.Value(directory.Open(name))
	content := files.ReadDamagedRange(original, 0, original.GetSize())
	content[(len(content)-1)*percent/100] ^= 0x55
	damaged := require.Value(directory.Create(name))
	file, _ := records.FindDamagedFile(files.NewCorruptionError(name, "damaged by the test"))
	f.requireNoError(errors.Join(damaged.Append(content), damaged.Sync(), file.Discard(n.Store)))
}

func (f *originFixture) quarantineStore(n *sim.Node) {
	successor := memorykv.New()
	for _, collection := range n.Directory.Collections {
		key := require.Value(keyring.LoadKey(n.Config, collection.ID, 0))
		f.requireNoError(records.NewStore(successor).Salvage(n.Store.GetFiles(), uint64(collection.ID), func(root records.GenesisRoot) bool {
			return key.IsGenesisRoot(collection, 0, root)
		}))
	}
	n.Store = successor
}

// removeChunkLists leaves the tables of a snapshot as version 0.3.0 writes them.
func (f *originFixture) removeChunkLists(n *sim.Node) {
	for _, name := range require.Value(n.Store.GetFiles().List("snapshot")) {
		if strings.HasSuffix(name, "ffff") {
			f.requireNoError(n.Store.GetFiles().Remove(name))
		}
	}
}

var originPreparations = map[string]func(*originFixture){
	"genesis":                      func(f *originFixture) { f.passCheckpoints(f.collection, 3) },
	"certified base":               (*originFixture).certifyBases,
	"installed base":               (*originFixture).installBase,
	"base in a quiet period":       (*originFixture).installBaseInQuietPeriod,
	"installed and certified base": func(f *originFixture) { f.installBase(); f.certifyBases() },
}

// No damage hits every copy of a record.
var originDamages = map[string]struct {
	executorFaults int
	damageStore    func(f *originFixture, n *sim.Node)
}{
	"each value log": {1, func(f *originFixture, n *sim.Node) { f.damageFile(n, "values", n.ID.Index()%2, 100*(n.ID.Index()%2)) }},
	"one later segment": {1, func(f *originFixture, n *sim.Node) {
		if n.ID.Index() == 0 {
			f.damageFile(n, "values", 1, 50)
		}
	}},
	"each copy of a table": {1, func(f *originFixture, n *sim.Node) {
		f.damageFile(n, "snapshot", 0, 100*(n.ID.Index()%2))
		f.damageFile(n, "genesis", 0, 100*(n.ID.Index()%2))
	}},
	"two quarantines and an empty disk": {1, func(f *originFixture, n *sim.Node) {
		if f.quarantineStore(n); n.ID.Index() == 2 {
			n.Store = memorykv.New()
		}
	}},
	"repeated quarantines of v0.3.0": {1, func(f *originFixture, n *sim.Node) {
		f.removeChunkLists(n)
		f.quarantineStore(n)
		f.quarantineStore(n)
	}},
	"quarantine of the only executor": {0, (*originFixture).quarantineStore},
}

func TestClusterRecoversFromDamageWithEveryOrigin(t *testing.T) {
	for originName, prepareOrigin := range originPreparations {
		for damageName, damage := range originDamages {
			for _, isAdded := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/added=%t", originName, damageName, isAdded), func(t *testing.T) {
					t.Parallel()
					f := newOriginFixture(t, damage.executorFaults, originName != "genesis", isAdded)
					prepareOrigin(f)
					f.runFor(time.Second)
					for _, n := range f.executors {
						n.Crash(sim.KillProcess)
						damage.damageStore(f, n)
					}
					f.checkRecovery()
				})
			}
		}
	}
}

func (f *originFixture) checkRecovery() {
	tip := f.getTip(f.collection)
	for _, n := range f.executors {
		n.Restart()
	}
	// No transaction is submitted, since the recovery must not depend on a later checkpoint.
	f.requireNoError(f.RunUntil(3*time.Minute, "the recovery", func() bool {
		return !slices.ContainsFunc(f.executors, func(n *sim.Node) bool { return f.getStatus(n.ID, f.collection).Height < tip.Height })
	}))
	f.isDropped = nil
	if tip.VersionRetention != nil {
		f.installBase()
	}
	f.writeUntil("no salvage", func() bool {
		return !slices.ContainsFunc(f.executors, func(n *sim.Node) bool {
			names := require.Value(n.Store.GetFiles().List("salvaged"))
			return slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, fmt.Sprintf("%016x", uint64(f.collection.ID))) })
		})
	})
	f.requireNoError(f.Finish())
}
