package scenarios

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// blockReadCounter counts the reads of an orderer's block records, on and off the event loop.
type blockReadCounter struct {
	isInJob                   bool
	onLoopCount, offLoopCount int
}

type jobMarkingEnv struct {
	node.Env
	counter *blockReadCounter
}

func (e jobMarkingEnv) RunAsync(work, done func()) {
	e.Env.RunAsync(func() {
		e.counter.isInJob = true
		work()
		e.counter.isInJob = false
	}, done)
}

type readCountingStore struct {
	kv.Store
	counter *blockReadCounter
}

func (s readCountingStore) Get(key []byte, maxVersion uint64) (kv.Entry, bool, error) {
	const blockKeyTag = 'b'
	if key[0] == blockKeyTag && s.counter.isInJob {
		s.counter.offLoopCount++
	} else if key[0] == blockKeyTag {
		s.counter.onLoopCount++
	}
	return s.Store.Get(key, maxVersion)
}

// A voter and a follower return after more blocks than their peers cache.
func TestOrderersServeCatchUpsOffTheEventLoop(t *testing.T) {
	const missedBlockCount = 300
	topology := sim.NewTopology(2, 1, 0, 0, "a")
	topology.CheckpointBytes = 1 << 20
	runSeed(t, 0, topology, func(s *scenario) {
		counter := &blockReadCounter{}
		for _, n := range s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleOrderer && n.ID.Index() < 3 }) {
			buildMachine := n.Factory
			n.Factory = func(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
				return buildMachine(jobMarkingEnv{env, counter}, config, directory, readCountingStore{store, counter})
			}
		}
		s.startNodes()
		for shard := range 2 {
			s.GetNode(ledger.ClusterID{Company: 1, Shard: shard}.Orderer(3)).Crash(sim.KillProcess)
		}
		s.extendLog(s.FindCollection("a"), missedBlockCount)
		s.restartNodes()
		s.requireNoError(s.AwaitConvergence())
		s.requireTrue(counter.onLoopCount == 0 && counter.offLoopCount >= 2*missedBlockCount, "the reads of blocks are %+v", *counter)
	})
}
