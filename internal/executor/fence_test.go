package executor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/wire"
)

// newKeyedCall returns the encoding under version of one call, with its keys on shard. Version 0 is the unbound call.
func (w *world) newKeyedCall(idempotencyKey string, version uint64, shard int, others ...*wire.Operation) *request {
	return w.newCallWithTrueShard(idempotencyKey, version, shard, 0, others...)
}

// newCallWithTrueShard is newKeyedCall for a call whose contract declares keys on trueShard.
func (w *world) newCallWithTrueShard(idempotencyKey string, version uint64, shard, trueShard int, others ...*wire.Operation) *request {
	operation := newSumCall(version, 0, formatKeyOnShard(w, trueShard, 0), formatKeyOnShard(w, trueShard, 1))
	call := operation.GetCall()
	call.Keys = [][]byte{formatKeyOnShard(w, shard, 0), formatKeyOnShard(w, shard, 1)}
	if version == 0 {
		call.Keys, call.Written = nil, nil
	}
	return w.all.newKeyedRequest(idempotencyKey, append(others, operation)...)
}

func newWorldWithContract(t *testing.T) *world { return newWorldWithContractIn(t, getFixture()) }

func newWorldWithContractIn(t *testing.T, f *fixture) *world {
	w := newWorld(t, f, 1, maker, supplier)
	w.executeBlock(w.all, w.all.newApproval(maker, 1), w.all.newApproval(supplier, 1))
	return w
}

func TestRejectedCallStallsNoShardOfAPartner(t *testing.T) {
	for stoppedShard := range 2 {
		w := newWorldWithContract(t)
		for _, id := range w.Parameters.ListExecutors(ledger.ClusterID{Company: supplier, Shard: stoppedShard}) {
			w.network.FindHost(id).Crash()
		}
		w.commitBlock(w.all, w.newKeyedCall("alone", 0, 0),
			w.newKeyedCall("mixed", 0, 0, newAdd(formatKeyOnShard(w, 0, 2), 1), newAdd(formatKeyOnShard(w, 1, 2), 1)))
		w.network.RunFor(5 * time.Second)
		running := w.Parameters.ListExecutors(ledger.ClusterID{Company: supplier, Shard: 1 - stoppedShard})[0]
		if height := w.getStatus(running, "all").Height; height != w.all.header.Height {
			t.Errorf("%v is at height %d, expected %d", running, height, w.all.header.Height)
		}
	}
}

// Each sequence of three encodings is ordered in three blocks, and in one cross section.
func TestRejectedCallIsFinalOnlyIfNoEncodingExecutes(t *testing.T) {
	ledgertest.RunFromFormat(t, ledger.Format3, checkSequencesOfEncodings)
}

func checkSequencesOfEncodings(t *testing.T, format ledger.Format) {
	const unbound, encodingCount = 2, 3
	w := newWorldWithContractIn(t, newFixtureInFormat(format, fastcrypto.NewSuite(), 4, 1<<30, 0))
	for sequence := range 2 * encodingCount * encodingCount * encodingCount {
		isOneBlock, key := sequence%2 == 0, fmt.Sprint(sequence)
		var requests []*request
		var reads []*wire.Operation
		if isOneBlock {
			reads = []*wire.Operation{newGet(0, formatKeyOnShard(w, 0, 2)), newGet(0, formatKeyOnShard(w, 1, 2))}
		}
		encodings := []int{sequence / 2 % encodingCount, sequence / 6 % encodingCount, sequence / 18, unbound}
		trueShard := slices.Min(encodings) % unbound
		// One version has keys on only one of the shards. From format 4 on, false keys leave no outcome.
		hasFalseKeys := func(encoding int) bool {
			return format.GetRules().ConfirmsBindings && encoding != unbound && encoding != trueShard
		}
		for _, encoding := range encodings {
			if encoding == unbound {
				requests = append(requests, w.newCallWithTrueShard(key, 0, 0, trueShard, reads...))
			} else {
				requests = append(requests, w.newCallWithTrueShard(key, 1, encoding, trueShard, reads...))
			}
			if !isOneBlock {
				w.commitBlock(w.all, requests[len(requests)-1])
			}
		}
		if isOneBlock {
			w.commitBlock(w.all, requests...)
		}
		w.waitUntilIdle()
		receipts := w.collectReceipts(w.all)
		firstIndex := slices.IndexFunc(encodings, func(encoding int) bool { return !hasFalseKeys(encoding) })
		isRefused, first := encodings[firstIndex] == unbound, &receipts[requests[firstIndex]][0]
		for index, r := range requests {
			receipt := &receipts[r][0]
			isUpgraded := receipt.Result.Reason == wire.Reason_REASON_CONTRACT_UPGRADED
			isFinalRefusal := isUpgraded && !receipt.Result.Provisional
			isValid := !isFinalRefusal && (index > firstIndex || !isUpgraded)
			if isRefused && encodings[index] == unbound {
				isValid = isFinalRefusal && receipt.Position == first.Position
			} else if isRefused || encodings[index] == unbound || hasFalseKeys(encodings[index]) {
				isValid = receipt.Result.Provisional
			}
			if !isValid {
				t.Errorf("of the encodings %v with isOneBlock=%t, number %d has %v", encodings, isOneBlock, index, &receipt.Result)
			}
		}
	}
}

// The read of a collection that is no dependency would otherwise be refused first.
func TestCallOfUninstalledVersionGetsNoRefusalThatItsKeysCause(t *testing.T) {
	w := newWorldWithContract(t)
	w.executeBlock(w.all, w.all.newApproval(maker, 2), w.all.newApproval(supplier, 2))
	for version, expected := range []wire.Reason{wire.Reason_REASON_CONTRACT_UPGRADED, wire.Reason_REASON_NOT_A_DEPENDENCY, wire.Reason_REASON_CONTRACT_NOT_FOUND} {
		operation := newSumCall(uint64(version+1), 0, formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 0, 1))
		call := operation.GetCall()
		call.Written[0], call.Written[1], call.Collections = true, false, []uint64{0, 77}
		if result := w.executeBlock(w.all, w.all.newKeyedRequest(fmt.Sprint(version), operation))[0]; result.Reason != expected {
			t.Errorf("the call of version %d has the result %v, expected %v", call.Version, result, expected)
		}
	}
}
