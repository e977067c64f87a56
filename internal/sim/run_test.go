package sim

import (
	"fmt"
	"maps"
	"runtime"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
)

const fixedSeedCount = 500

func runSeedTest(t *testing.T, seed uint64, options Options) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		t.Parallel()
		if result := RunSeed(seed, options); result.Err != nil {
			t.Fatalf("%s\n%v", result.Topology, result.Err)
		}
	})
}

func TestFixedSeeds(t *testing.T) {
	require.SkipIfShort(t)
	totals := Counters{}
	for result := range RunSeeds(t.Context(), 1, fixedSeedCount, runtime.GOMAXPROCS(0), Options{}) {
		totals.Add(result.Counters)
		if result.Err != nil {
			t.Errorf("seed %d: %s\n%v", result.Seed, result.Topology, result.Err)
		}
		if count := result.Counters["transaction/applied"] + result.Counters["transaction/refused"]; count < MinTransactionCount {
			t.Errorf("seed %d has %d receipts, expected at least %d", result.Seed, count, MinTransactionCount)
		}
	}
	expectedNames := []string{
		"client/repeated receipt", "client/REJECTION_REASON_OVERLOADED", "client/REJECTION_REASON_MINIMUM_NOT_REACHED",
		"event/block fetched", "event/checkpoint", "event/leader change", "event/slice request", "event/state transfer page",
		"event/genesis transfer request", "event/node stopped by a storage error", "event/unsynced batch lost",
		"event/executor recovered from disk loss", "event/orderer recovered from disk loss", "fault/lasting outage",
		"query/get", "query/scan", "query/history", "query/feed", "query/outcome, found true", "query/outcome, found false",
		"change/member added", "change/member removed", "change/collection closed",
		"query/dependency read", "query/truncated page",
		"contract/version 3", "contract/discovered keys", "contract/sorted set", "contract/dependency read", "contract/REASON_UNSPECIFIED", "contract/REASON_CONTRACT_UPGRADED",
		"contract/REASON_CONTRACT_REFUSED", "contract/REASON_CONTRACT_FAILED", "contract/REASON_KEY_PROTECTED",
		"topology/committee of 1", "topology/committee of 2", "topology/committee of 3", "topology/committee of 4",
		"topology/f=0", "topology/f=2", "topology/g=0", "topology/g=2", "topology/h=0", "topology/h=2", "topology/shards=4",
		"transaction/cross-shard", "transaction/dependency read", "transaction/refused",
	}
	expectedNames = append(expectedNames, "event/snapshot computed", "event/snapshot fetched", "event/wait for a snapshot or history")
	expectedNames = append(expectedNames, "event/epoch", "event/epoch end proved by a closing block")
	expectedNames = append(expectedNames, "event/executor has erased versions", "query/pruned", "transaction/pruned outcome")
	expectedNames = append(expectedNames, "change/dependency added", "change/key rotated", "change/format raised",
		"client/not executed: REASON_DEPENDENCY_PENDING", "client/not executed: REASON_WRONG_KEY_EPOCH", "client/not executed: REASON_CLIENT_TOO_OLD")
	for _, kind := range changeKinds {
		expectedNames = append(expectedNames, "change/"+kind.name)
	}
	for _, kind := range faultKinds {
		expectedNames = append(expectedNames, "fault/"+kind.name)
	}
	for _, role := range []ledger.Role{ledger.RoleOrderer, ledger.RoleFilter, ledger.RoleExecutor} {
		for _, variant := range byzantine.ListVariants(role) {
			expectedNames = append(expectedNames, GetActCounterName(role, variant.Name))
		}
	}
	for _, variant := range byzantine.ClientVariants {
		expectedNames = append(expectedNames, GetActCounterName(ledger.RoleClient, variant.Name))
	}
	for _, name := range expectedNames {
		if totals[name] == 0 {
			t.Errorf("counter %q is 0 after %d seeds", name, fixedSeedCount)
		}
	}
}

func TestSeedsWithRealCryptography(t *testing.T) {
	require.SkipIfShort(t)
	for seed := range uint64(3) {
		runSeedTest(t, seed+1, Options{UsesRealCrypto: true})
	}
}

func TestSameSeedGivesSameEvents(t *testing.T) {
	require.SkipIfShort(t)
	var previousHash uint64
	for seed := range uint64(10) {
		first := RunSeed(seed, Options{})
		deployments.Clear() // Provisioning must be reproducible too.
		second := RunSeed(seed, Options{})
		if first.EventHash != second.EventHash || !maps.Equal(first.Counters, second.Counters) {
			t.Errorf("seed %d gave the event hashes %x and %x, or different counters", seed, first.EventHash, second.EventHash)
		}
		if first.EventHash == previousHash {
			t.Errorf("seed %d has the event hash of the previous seed", seed)
		}
		previousHash = first.EventHash
	}
}

// One executor of each cluster copies blocks, amid the seed's faults, upgrades and changes of members.
func TestSeedsWithSlowExecutors(t *testing.T) {
	require.SkipIfShort(t)
	slowDownExecutors := func(w *World) {
		w.Network.Schedule(0, func() {
			for _, n := range w.ListNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleExecutor && n.ID.Index() == 1 }) {
				n.Host.SetCPU(simnet.CPU{CoreCount: 4, WorkFactor: 1000})
			}
		})
	}
	copiedCount := 0
	for result := range RunSeeds(t.Context(), 1, 24, runtime.GOMAXPROCS(0), Options{Prepare: slowDownExecutors}) {
		if copiedCount += result.Counters["event/recent block copied"]; result.Err != nil {
			t.Errorf("seed %d: %s\n%v", result.Seed, result.Topology, result.Err)
		}
	}
	if t.Logf("%d blocks were copied", copiedCount); copiedCount == 0 {
		t.Error("no block was copied")
	}
}
