package filter

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// noTimeoutBound is less than a stream's probe timeout.
const noTimeoutBound = 500 * time.Millisecond

func listFilters(f *fixture) []ledger.NodeID {
	return slices.DeleteFunc(f.directory.ListCompanyNodes(testCluster.Company), func(id ledger.NodeID) bool {
		return id.Role() != ledger.RoleFilter
	})
}

// A silent neighbor of every row leaves no release unanimous.
func TestEachReleaseIsVerifiedOnceWithoutUnanimity(t *testing.T) {
	for filterFaults := range 3 {
		behaviors := map[ledger.NodeID]behavior{testCluster.Executor(0): sendNothing}
		for row := 1; row <= filterFaults; row++ {
			behaviors[testCluster.Filter(row, 0)] = sendNothing
		}
		w := newWorld(t, getStandardFixture(filterFaults), 1, behaviors)
		w.requireCompletion(noTimeoutBound)
		releaseCount := len(w.logs[0].releases) + len(w.logs[1].releases)
		for id, counts := range w.counts {
			if w.wasFaulty[id] {
				continue
			}
			if counts.signatureCount != releaseCount || counts.singleCount > 0 || len(counts.batchSizes) > releaseCount/2 {
				t.Errorf("h=%d: %s verified %d releases as %+v", filterFaults, id, releaseCount, counts)
			}
			status := w.getFilter(id).GetStatus()
			if actual := status.Collections[0]; !status.Ready || actual.Height != 26 || actual.Position != 26 || actual.CheckpointHeight == 0 {
				t.Errorf("h=%d: status of %s is %+v", filterFaults, id, status)
			}
		}
	}
}

// Only the last row relies on unanimity.
func TestHonestClusterNeedsFewPairings(t *testing.T) {
	for filterFaults := range 3 {
		w := newWorld(t, getStandardFixture(filterFaults), 1, nil)
		w.requireCompletion(noTimeoutBound)
		w.requireQuiescence()
		releaseCount := len(w.logs[0].releases) + len(w.logs[1].releases)
		for id, counts := range w.counts {
			isExpected := counts.signatureCount == releaseCount
			if id.Row() == filterFaults {
				isExpected = counts.signatureCount <= releaseCount/2
			}
			if !isExpected || counts.singleCount > 0 {
				t.Errorf("h=%d: %s verified %d releases as %+v", filterFaults, id, releaseCount, counts)
			}
		}
	}
}

// The world checks the invariant on every message. This test adds that the faults cost no timeout.
func TestInvariantWithFaultyFilterAtEveryLocation(t *testing.T) {
	require.SkipIfShort(t)
	for filterFaults := range 3 {
		f := getStandardFixture(filterFaults)
		for locationIndex, location := range listFilters(f) {
			for _, faulty := range namedBehaviors {
				t.Run(fmt.Sprintf("h=%d/%s/%s", filterFaults, location, faulty.name), func(t *testing.T) {
					t.Parallel()
					behaviors := map[ledger.NodeID]behavior{testCluster.Executor(0): faulty.apply, testCluster.Orderer(3): faulty.apply}
					for index := range filterFaults {
						behaviors[listFilters(f)[(locationIndex+index*(1+locationIndex%4))%len(listFilters(f))]] = faulty.apply
					}
					w := newWorld(t, f, uint64(locationIndex), behaviors)
					w.favorFaultyNodes()
					w.requireCompletion(noTimeoutBound)
					for id, counts := range w.counts {
						if !w.wasFaulty[id] && (counts.invalidBatchCount > max(1, filterFaults) || counts.singleCount > 2+max(1, filterFaults)) {
							t.Errorf("faults cost %s too many verifications: %+v", id, counts)
						}
					}
				})
			}
		}
	}
}

func TestExecution01OmissionPatternDoesNotPassHonestRow(t *testing.T) {
	w := newWorld(t, getStandardFixture(1), 1, map[ledger.NodeID]behavior{testCluster.Filter(1, 0): omitBySecret})
	w.favorFaultyNodes()
	w.requireCompletion(noTimeoutBound)
	w.RunFor(stableDelay / 2)
	for key, link := range w.links {
		if key.to.Role() != ledger.RoleOrderer || key.collection != uint64(w.logs[0].id) {
			continue
		}
		var expected []uint64
		for index := range w.logs[0].releases {
			expected = append(expected, uint64(index+1))
		}
		if !slices.Equal(link.sequences, expected) {
			t.Errorf("%s sent releases %v to %s, expected each once and in order", key.from, link.sequences, key.to)
		}
	}
}

func TestOutwardMessagesIgnoreInnerControlTraffic(t *testing.T) {
	filter, faulty := testCluster.Filter(0, 0), testCluster.Executor(2)
	recordTranscripts := func(isNoisy bool) map[linkKey][][]byte {
		w := newWorld(t, getStandardFixture(0), 1, map[ledger.NodeID]behavior{faulty: sendNothing})
		w.DefaultConditions, w.MaxJobDelay = simnet.Conditions{MinDelay: time.Millisecond}, 0
		// Even a genuine checkpoint must not be taken from the inner side.
		log := w.logs[0]
		proof := log.checkpoints[len(log.checkpoints)-1].Proof
		for step := 0; isNoisy && step < 200; step++ {
			w.Schedule(time.Duration(step)*3*time.Millisecond, func() {
				w.sendAs(faulty, filter, &wire.Message{Collection: uint64(log.id), Body: &wire.Message_Probe{Probe: &wire.Probe{First: 30, End: 40, Checkpoint: proof}}})
				w.sendAs(faulty, filter, &wire.Message{Collection: uint64(log.id), Body: &wire.Message_Ack{Ack: &wire.Ack{Next: uint64(step % 30), Rewind: true, Paused: step%2 == 0, Checkpoint: proof}}})
				w.sendAs(faulty, filter, log.deliveries[step%len(log.deliveries)])
				if step%7 == 6 {
					w.ResetConnection(w.FindHost(faulty), w.FindHost(filter))
				}
			})
		}
		w.RunFor(5 * time.Second)
		w.requireCompletion(0)
		transcripts := map[linkKey][][]byte{}
		for key, link := range w.links {
			if len(link.transcript) > 0 {
				transcripts[key] = link.transcript
			}
		}
		return transcripts
	}
	if !reflect.DeepEqual(recordTranscripts(false), recordTranscripts(true)) {
		t.Error("an executor's control traffic changed the outward messages")
	}
}

func TestExecution11RunaheadInTwoCollectionsDoesNotDeadlock(t *testing.T) {
	require.SkipIfShort(t)
	spec := newStandardSpec(1)
	spec.checkpointBytes = ledger.DefaultCheckpointBytes
	// The first collection fills a window by entries, and the second by bytes.
	spec.blockCounts, spec.bodySizes = [2]int{stream.WindowEntries + 50, 40}, [2]int{10, stream.WindowBytes / 30}
	w := newWorld(t, newFixture(spec), 1, map[ledger.NodeID]behavior{testCluster.Executor(0): sendNothing})
	w.setHeightLimit(testCluster.Executor(1), 1, 0)
	w.setHeightLimit(testCluster.Executor(2), 0, 0)
	w.RunFor(50 * time.Millisecond)
	collections := w.getFilter(testCluster.Filter(1, 0)).collections
	entryCount, bodyBytes := len(collections[0].releases.pending.entries), collections[1].releases.pending.accounts[2].GetUsedBytes()
	if entryCount != stream.WindowEntries || bodyBytes < stream.WindowBytes*29/30 {
		t.Fatalf("the filter holds %d entries and %d bytes, expected two full windows", entryCount, bodyBytes)
	}
	w.setHeightLimit(testCluster.Executor(1), 1, 1000)
	w.setHeightLimit(testCluster.Executor(2), 0, 1000)
	w.requireCompletion(noTimeoutBound)
}

// Exchanging two signatures makes both invalid and leaves their sum unchanged.
func TestExecution14InvalidSignaturesWithValidSum(t *testing.T) {
	for _, faulty := range []ledger.NodeID{testCluster.Filter(1, 0), testCluster.Executor(0)} {
		w := newWorld(t, getStandardFixture(1), 1, map[ledger.NodeID]behavior{faulty: sendNothing})
		for _, executor := range w.directory.ListExecutors(testCluster) {
			w.setHeightLimit(executor, 0, 0)
			w.setHeightLimit(executor, 1, 0)
		}
		w.RunFor(50 * time.Millisecond)
		w.DefaultConditions = simnet.Conditions{MinDelay: time.Millisecond}
		target, valid := w.directory.ListOuterNeighbors(faulty)[0], w.logs[0].releases
		if faulty.Role() == ledger.RoleExecutor {
			valid = w.logs[0].shares[0]
			for _, share := range w.logs[0].shares[1][:3] {
				w.sendAs(testCluster.Executor(1), target, share)
			}
		}
		second, third := cloneMessage(valid[1]), cloneMessage(valid[2])
		second.GetRelease().Signature, third.GetRelease().Signature = third.GetRelease().Signature, second.GetRelease().Signature
		for _, message := range []*wire.Message{valid[0], second, third} {
			w.sendAs(faulty, target, message)
		}
		w.RunFor(50 * time.Millisecond)
		next := w.getFilter(target).collections[0].releases.cache.GetEnd()
		if sizes := w.counts[target].batchSizes; !slices.Equal(sizes, []int{3}) || next != 2 || len(w.Misbehaviors) != 1 {
			t.Fatalf("%s: batch sizes are %v, the next release is %d, reports are %v", faulty, sizes, next, w.Misbehaviors)
		}
		for _, executor := range w.directory.ListExecutors(testCluster) {
			w.setHeightLimit(executor, 0, 1000)
			w.setHeightLimit(executor, 1, 1000)
		}
		w.requireCompletion(noTimeoutBound)
	}
}

func TestGSharesYieldNoRelease(t *testing.T) {
	for executorFaults := 1; executorFaults <= 2; executorFaults++ {
		spec := newStandardSpec(0)
		spec.executorFaults = executorFaults
		f := newFixture(spec)
		// The other executors are silent, except that one replays the shares of executor 0.
		replayer, behaviors := testCluster.Executor(executorFaults), map[ledger.NodeID]behavior{}
		for _, executor := range f.directory.ListExecutors(testCluster)[executorFaults:] {
			behaviors[executor] = sendNothing
		}
		w := newWorld(t, f, 1, behaviors)
		for range 5 {
			w.RunFor(time.Second)
			w.sendAs(replayer, testCluster.Filter(0, 0), w.logs[0].shares[0][0])
		}
		w.RunFor(time.Second)
		for key, link := range w.links {
			if len(link.sequences) > 0 {
				t.Fatalf("g=%d: %s released %v", executorFaults, key.from, link.sequences)
			}
		}
		delete(w.behaviors, testCluster.Executor(2*executorFaults))
		w.requireCompletion(5 * time.Second)
	}
}

func TestRandomFaultsKeepInvariantAndConverge(t *testing.T) {
	require.SkipIfShort(t)
	for _, filterFaults := range []int{0, 1, 2, ledger.MaxFaultBound} {
		spec := newStandardSpec(filterFaults)
		spec.suite, spec.blockCounts = fastcrypto.NewSuite(), [2]int{60, 30}
		f := newFixture(spec)
		for seed := range uint64(30 / max(1, filterFaults)) {
			t.Run(fmt.Sprintf("h=%d/seed=%d", filterFaults, seed), func(t *testing.T) {
				t.Parallel()
				runRandomFaults(t, f, seed)
			})
		}
	}
}

func runRandomFaults(t *testing.T, f *fixture, seed uint64) {
	filters, behaviors := listFilters(f), map[ledger.NodeID]behavior{}
	behaviors[testCluster.Executor(int(seed%3))] = namedBehaviors[int(seed)%len(namedBehaviors)].apply
	for index := range f.directory.FilterFaults {
		behaviors[filters[(int(seed)+5*index)%len(filters)]] = namedBehaviors[(int(seed)/2+index)%len(namedBehaviors)].apply
	}
	w := newWorld(t, f, seed, behaviors)
	w.DefaultConditions = simnet.Conditions{MaxDelay: 20 * time.Millisecond, LossProbability: 0.05, DuplicateProbability: 0.05, ReorderProbability: 0.05}
	random, hosts := w.GetRandom(), w.ListHosts()
	for range 20 {
		w.RunFor(time.Duration(random.IntN(300)) * time.Millisecond)
		switch host := hosts[random.IntN(len(hosts))]; random.IntN(4) {
		case 0:
			w.Isolate(host, simnet.PartitionMode(random.IntN(3)))
		case 1:
			w.Heal()
		default:
			host.Restart()
		}
	}
	w.Heal()
	w.DefaultConditions = simnet.Conditions{MaxDelay: time.Millisecond}
	w.requireCompletion(10 * time.Second)
}
