package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// resharing is a complete resharing of the first cluster, whose results no node has loaded.
type resharing struct {
	*scenario
	executors, lastRow []*sim.Node
	// oldConfigs and confirmedConfigs are by executor index.
	oldConfigs, confirmedConfigs []*wire.NodeConfig
	oldKeys, nextKeys            *wire.ClusterKeys
	// releaseKeys is empty if the release key stays the same.
	releaseKeys []*wire.ReleaseKeyCertificate
}

// reshareKey keeps the release key, as a company does until it has approved format 3.
func (s *scenario) reshareKey(replacedIndex int) *resharing {
	return s.runResharing(replacedIndex, false)
}

func (s *scenario) runResharing(replacedIndex int, replacesReleaseKey bool) *resharing {
	member, random := s.Consortium.GetMember(firstCluster.Company), rand.NewChaCha8([32]byte{1})
	r := &resharing{scenario: s, oldKeys: member.Manifest.Clusters[0]}
	for index := range s.Parameters.ExecutorCount() {
		n := s.GetNode(firstCluster.Executor(index))
		r.executors, r.oldConfigs, r.confirmedConfigs = append(r.executors, n), append(r.oldConfigs, n.Config), append(r.confirmedConfigs, proto.CloneOf(n.Config))
	}
	for _, id := range s.Parameters.ListOuterNeighbors(firstCluster.Executor(0)) {
		r.lastRow = append(r.lastRow, s.GetNode(id))
	}
	authority, err := member.Directory.Suite.NewSigner(member.AuthoritySeed)
	s.requireNoError(err)
	encoded, err := reshare.Start(random, member.Directory, authority, 0, 1, nil, replacesReleaseKey, r.confirmedConfigs[replacedIndex:replacedIndex+1])
	s.requireNoError(err)
	transcript, err := reshare.Verify(member.Directory, firstCluster.Company, encoded)
	s.requireNoError(err)
	for len(transcript.ListAwaited()) > 0 {
		s.requireNoError(transcript.Advance(random, r.confirmedConfigs[transcript.ListAwaited()[0]]))
	}
	if r.nextKeys = transcript.NextKeys; replacesReleaseKey {
		r.releaseKeys = append(r.releaseKeys, ledger.CertifyReleaseKey(authority, firstCluster, r.nextKeys))
	}
	return r
}

// loadConfig replaces the node's machine, as an update does. A stopped node stays stopped.
func (r *resharing) loadConfig(n *sim.Node, nodeConfig *wire.NodeConfig) {
	directory, err := ledger.NewDirectory(nodeConfig.Directory, r.GetDirectory(firstCluster.Company).Suite)
	r.requireNoError(err)
	// The wrappers of earlier configurations pass on the directory that they receive.
	factory := n.Factory
	n.Config, n.Factory = nodeConfig, func(env node.Env, latest *wire.NodeConfig, outer *ledger.Directory, store kv.Store) (node.Machine, error) {
		if latest == nodeConfig {
			outer = directory
		}
		return factory(env, latest, outer, store)
	}
	if n.IsRunning() {
		n.Crash(sim.KillProcess)
		n.Restart()
	}
}

// applyNextKeys updates a node to the new generation.
func (r *resharing) applyNextKeys(n *sim.Node, previousShareKeys [][]byte) {
	nodeConfig := proto.CloneOf(n.Config)
	if n.ID.Role() == ledger.RoleExecutor {
		nodeConfig = proto.CloneOf(r.confirmedConfigs[n.ID.Index()])
	}
	keys := ledger.FindEncodedClusterKeys(nodeConfig.Directory, firstCluster)
	keys.ShareKeys, keys.ShareGeneration, keys.PreviousShareKeys = r.nextKeys.ShareKeys, r.nextKeys.ShareGeneration, previousShareKeys
	nodeConfig.Directory.ReleaseKeys = r.releaseKeys
	r.requireNoError(reshare.SwitchShare(nodeConfig))
	r.loadConfig(n, nodeConfig)
}

// listSteps returns the operator's steps, each for one node.
func (r *resharing) listSteps(replacedIndex int) (steps []func()) {
	for index, survivor := range r.executors {
		if index != replacedIndex {
			steps = append(steps, func() { r.loadConfig(survivor, r.confirmedConfigs[index]) })
		}
	}
	for _, n := range r.lastRow {
		steps = append(steps, func() { r.applyNextKeys(n, r.oldKeys.ShareKeys) })
	}
	steps = append(steps, func() {
		replaced := r.executors[replacedIndex]
		replaced.EraseDisk() // Other faults may leave no budget for it.
		r.loadConfig(replaced, r.confirmedConfigs[replacedIndex])
		replaced.Restart()
	})
	for _, n := range slices.Concat(r.executors, r.lastRow) {
		steps = append(steps, func() { r.applyNextKeys(n, nil) })
	}
	return steps
}

// The monitor fails the run if a filter reports an executor of the other generation.
func TestReshareKeepsReceiptsFlowingAndRetiresOldShares(t *testing.T) {
	require.SkipIfShort(t)
	for _, executorFaults := range []int{1, 2} {
		t.Run(fmt.Sprint("g=", executorFaults), func(t *testing.T) {
			runScenario(t, sim.NewTopology(1, 1, executorFaults, 1, "a"), func(s *scenario) {
				collection, replacedIndex := s.FindCollection("a"), s.Random.IntN(s.Parameters.ExecutorCount())
				s.startNodes()
				r := s.reshareKey(replacedIndex)
				r.executors[replacedIndex].Crash(sim.LosePower)
				s.passCheckpoints(collection, 2)
				for index, step := range r.listSteps(replacedIndex) {
					inFlight := s.submitAdd(1, collection, 0)
					s.runFor(time.Duration(s.Random.IntN(20)) * time.Millisecond)
					step()
					latency := max(s.awaitReceipt(inFlight), s.awaitReceipt(s.submitAdd(1, collection, 0)))
					s.requireTrue(latency < time.Second, "a transaction took %v at step %d", latency, index)
					s.runFor(2 * time.Second)
				}

				// Even a threshold of old shares gets nothing through the firewall.
				for index, n := range r.executors[:executorFaults+1] {
					r.loadConfig(n, r.oldConfigs[index])
				}
				blocked := s.submitAdd(1, collection, 0)
				s.runFor(3 * time.Second)
				s.requireTrue(blocked.Receipt == nil, "the old shares produced a receipt")
				r.applyNextKeys(r.executors[0], nil)
				s.awaitReceipt(blocked)

				// The g executors that still have old shares of the collection key cannot decrypt until they are updated.
				for _, n := range r.executors[1 : executorFaults+1] {
					r.applyNextKeys(n, nil)
				}
			})
		})
	}
}

// Until the last update, the replacement has only a new share, and the survivors' directories only the old share keys.
func TestReshareToleratesFaultBeforeLastUpdate(t *testing.T) {
	require.SkipIfShort(t)
	const replacedIndex = 1
	for name, injectFault := range map[string]func(r *resharing){
		"survivor crashes": func(r *resharing) { r.executors[0].Crash(sim.KillProcess) },
		"survivor is restored and replacement crashes": func(r *resharing) {
			r.loadConfig(r.executors[0], proto.CloneOf(r.oldConfigs[0]))
			r.runFor(2 * time.Second)
			r.executors[replacedIndex].Crash(sim.KillProcess)
		},
		"only a filter without the old share keys runs": func(r *resharing) {
			r.applyNextKeys(r.lastRow[0], nil)
			r.lastRow[1].Crash(sim.KillProcess)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, sim.NewTopology(1, 1, 1, 1, "a"), func(s *scenario) {
				collection := s.FindCollection("a")
				s.startNodes()
				r := s.reshareKey(replacedIndex)
				r.executors[replacedIndex].Crash(sim.LosePower)
				s.passCheckpoints(collection, 2)
				steps := r.listSteps(replacedIndex)
				lastUpdateIndex := len(steps) - len(r.executors) - len(r.lastRow)
				for index, step := range steps {
					if index == lastUpdateIndex {
						injectFault(r)
						s.awaitReceipt(s.submitAdd(1, collection, 0))
					}
					step()
					s.runFor(2 * time.Second)
				}
			})
		})
	}
}

func TestReshareRacesWithRandomFaults(t *testing.T) {
	require.SkipIfShort(t)
	runScenario(t, newTopology(2, "a+b"), func(s *scenario) {
		replacedIndex := s.Random.IntN(s.Parameters.ExecutorCount())
		s.startNodes()
		r := s.reshareKey(replacedIndex)
		stopLoad, stopFaults := s.StartLoad(500*time.Millisecond), s.StartFaults()
		for _, step := range r.listSteps(replacedIndex) {
			s.runFor(time.Duration(s.Random.IntN(1500)) * time.Millisecond)
			step()
		}
		stopLoad()
		stopFaults()
	})
}
