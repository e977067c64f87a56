package apply

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const maker, supplier = 1, 2

// buildRevocation names one client for each of numbers.
func buildRevocation(company uint32, numbers ...uint64) *wire.Revocation {
	revocation := &wire.Revocation{Company: company, ClientIds: make([]byte, len(numbers)*contract.ClientIDSize)}
	for index, number := range numbers {
		binary.BigEndian.PutUint64(revocation.ClientIds[index*contract.ClientIDSize:], number)
	}
	return revocation
}

func listNumbers(count int) (numbers []uint64) {
	for number := range uint64(count) {
		numbers = append(numbers, number)
	}
	return numbers
}

func TestLoadRevocationsStopsAtPosition(t *testing.T) {
	loader := newRevocationLoader(t, records.NewStore(memorykv.New()), 6, 2)
	var set revocationSet
	for position, expectedCount := range []int{0, 2, 4, 6, 6} {
		if require.NoError(t, set.loadThrough(loader, uint64(position))); len(set.clients[maker]) != expectedCount {
			t.Errorf("%d clients at position %d, expected %d", len(set.clients[maker]), position, expectedCount)
		}
	}
}

func TestRevokedClientsAreBoundedPerCompany(t *testing.T) {
	run, keys := &Run{state: &State{}}, []uint64{1 << 40, 1 << 41}
	run.state.revocations.addClients(buildRevocation(maker, listNumbers(maxRevokedPerCompany-1)...))
	for index, step := range []struct {
		issuer          uint32
		keys            []uint64
		isApplied       bool
		totalWriteCount int
	}{{maker, keys, false, 0}, {maker, []uint64{keys[0], keys[0]}, true, 1}, {maker, keys[:1], true, 1}, {maker, keys[1:], false, 1}, {supplier, keys, true, 2}} {
		signed := &wire.SignedRevocation{Revocation: wire.Encode(buildRevocation(step.issuer, step.keys...))}
		body := &contract.Transaction{Revocation: require.Value(contract.ParseRevocation(signed))}
		result := run.applyRevocation(&plan.Transaction{Body: body})
		if (result.Verdict == wire.Verdict_VERDICT_APPLIED) != step.isApplied || len(run.writes.entries) != step.totalWriteCount {
			t.Errorf("step %d has the result %v, after %d writes", index, result, len(run.writes.entries))
		}
	}
}

// newRevocationLoader stores clientCount clients, batchSize at each position from 1.
func newRevocationLoader(t testing.TB, store *records.Store, clientCount, batchSize int) Loader {
	require.NoError(t, store.Update(1, func(batch *records.Batch) {
		position := uint64(0)
		for numbers := range slices.Chunk(listNumbers(clientCount), batchSize) {
			position++
			data := wire.Encode(buildRevocation(maker, numbers...))
			batch.PutWrites(
				position,
				[]*wire.RecordWrite{
					{Namespace: uint32(records.NamespaceSystem), Key: revocationKey, Position: position, Data: data},
				},
			)
		}
	}))
	return Loader{Store: store, Collection: 1}
}

func BenchmarkRevocations(b *testing.B) {
	const clientCount = 100_000
	var set revocationSet
	for _, batchSize := range []int{1, contract.MaxRevokedClients} {
		backend := require.Value(pebblekv.Open(b.TempDir(), pebblekv.RecordOptions()))
		b.Cleanup(func() { _ = backend.Close() })
		loader := newRevocationLoader(b, records.NewStore(backend), clientCount, batchSize)
		b.Run(fmt.Sprint("load in batches of ", batchSize), func(b *testing.B) {
			for b.Loop() {
				set = revocationSet{}
				require.NoError(b, set.loadThrough(loader, clientCount))
			}
		})
	}
	opened := &submission.Opened{Submission: &ledger.Submission{}}
	opened.Submission.Envelope.Company = maker
	for name, checked := range map[string]*revocationSet{"none": {}, "all": &set} {
		b.Run("check against "+name, func(b *testing.B) {
			for count := uint64(0); b.Loop(); count++ {
				binary.BigEndian.PutUint64(opened.ClientHash[:], count)
				checked.isRevoked(opened)
			}
		})
	}
}
