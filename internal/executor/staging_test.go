package executor

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

const reasonNotStaged = wire.Reason_REASON_VALUES_NOT_STAGED

// newPallet returns a transaction with operations, and then distinct values for 40 documents.
func (l *testLog) newPallet(firstIndex int, operations ...*wire.Operation) *contract.Transaction {
	for index := range 40 {
		operations = append(operations, newPut(formatDocumentKey(firstIndex+index), fmt.Appendf(nil, "%500d%500d", l.keyCount, index)))
	}
	return l.newTransaction(operations...)
}

func (l *testLog) sealTransactions(transactions ...*contract.Transaction) (requests []*request) {
	for _, transaction := range transactions {
		requests = append(requests, l.sealDraft(l.newDraft(maker, transaction)))
	}
	return requests
}

// Other transactions of the section read and copy staged values. One shard then loses all its blocks, and asks the others again.
func TestStagedTransactionsMatchSerialExecution(t *testing.T) {
	w, random := newWorld(t, getFixture(), 1, maker, supplier), rand.New(rand.NewPCG(1, 2))
	drawKey := func() []byte { return formatDocumentKey(random.IntN(100)) }
	var requests []*request
	for range 12 {
		var next []*request
		for range 3 {
			condition := &wire.Require{Key: drawKey(), Condition: wire.Condition_CONDITION_UNCHANGED_SINCE, Position: w.all.header.GetLastPosition()}
			first := []*wire.Operation{{Kind: &wire.Operation_Require{Require: condition}}, newAdd(formatBalanceKey(1), 1)}[random.IntN(2)]
			complete := w.all.newPallet(random.IntN(60), first)
			staged := complete.StageForRules([]ledger.Format{ledger.Format4, ledger.Format5}[random.IntN(2)].GetRules(), w.Parameters.ShardCount)
			requests = append(requests, w.all.sealTransactions(staged.BuildStagedValues(w.Parameters.ShardCount)...)...)
			uses := w.all.sealTransactions(staged, w.all.newTransaction(newCopy(0, drawKey(), drawKey(), drawKey())), complete, staged)
			if uses = uses[:1+random.IntN(len(uses))]; random.IntN(3) == 0 {
				requests = append(requests, uses...)
			} else {
				next = append(next, uses...)
			}
		}
		w.commitBlock(w.all, requests...)
		requests = next
	}
	w.checkAgainstModel()
	for index := range 3 {
		id := getExecutorID(1, index)
		w.stores[id] = memorykv.New()
		require.Value(records.NewStore(w.stores[id]).InstallGenesisRecords(uint64(w.all.collection.ID), w.genesis[1]))
		w.restartWithConfig(id, nil)
	}
	w.checkAgainstModel()
}

func TestStagedTransactionNeedsExactlyItsValues(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	log, shardCount := w.private, w.Parameters.ShardCount
	for name, stageValues := range map[string]func(parts []*contract.Transaction){
		"missing part": func(parts []*contract.Transaction) { w.commitBlock(log, log.sealTransactions(parts[1:]...)...) },
		"corrupt part": func(parts []*contract.Transaction) {
			parts[2].Encoded[len(parts[2].Encoded)-1]++
			parts[2] = require.Value(contract.Parse(parts[2].Encoded))
			w.commitBlock(log, log.sealTransactions(parts...)...)
		},
		"another client's part": func(parts []*contract.Transaction) {
			w.commitBlock(log, append(log.sealTransactions(parts[1:]...), log.sealDraftAs(w.newClientIssuer()(), log.newDraft(maker, parts[0])))...)
		},
		"expired parts": func(parts []*contract.Transaction) {
			w.commitBlock(log, log.sealTransactions(parts...)...)
			log.elapsedTime += time.Minute
		},
	} {
		for _, staged := range []*contract.Transaction{log.newPallet(0).Stage(), stageCompactly(log.newPallet(0), shardCount)} {
			stageValues(staged.BuildStagedValues(shardCount))
			w.requireResult(name, w.executeBlock(log, log.sealTransactions(staged)...)[0], wire.Verdict_VERDICT_NOT_EXECUTED, reasonNotStaged)
			for _, key := range staged.Keys {
				if w.readRecord(log, getExecutorID(key.ShardHash.GetShard(shardCount), 0), key.Name).Exists {
					t.Fatalf("%s: %s was written", name, key.Name)
				}
			}
		}
	}
}

func stageCompactly(complete *contract.Transaction, shardCount int) *contract.Transaction {
	return complete.StageForRules(ledger.Format5.GetRules(), shardCount)
}

func TestCompactFormNeedsTrueLengthsAndShardCount(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	for name, alterForm := range map[string]func(*wire.CompactStaging){
		"false length":   func(form *wire.CompactStaging) { form.Entries[5]-- },
		"omitted entry":  func(form *wire.CompactStaging) { form.Entries = form.Entries[6:] },
		"too few shards": func(form *wire.CompactStaging) { form.ShardDigests = form.ShardDigests[:32] },
		"one shard too many": func(form *wire.CompactStaging) {
			form.ShardDigests = append(form.ShardDigests, make([]byte, 32)...)
		},
	} {
		staged, form := stageCompactly(w.private.newPallet(0), w.Parameters.ShardCount), new(wire.CompactStaging)
		w.commitBlock(w.private, w.private.sealTransactions(staged.BuildStagedValues(w.Parameters.ShardCount)...)...)
		require.NoError(t, form.UnmarshalVT(staged.Encoded))
		alterForm(form)
		altered := require.Value(contract.Parse(wire.Encode(form)))
		altered.Staging.Complete = staged.Staging.Complete // Only the serial model reads it.
		results := w.executeBlock(w.private, w.private.sealTransactions(altered)...)
		w.requireResult(name, results[0], wire.Verdict_VERDICT_NOT_EXECUTED, reasonNotStaged)
	}
}

// An upgrade can separate the two forms of one transaction.
func TestCompleteRetryRecognizesEitherStagedForm(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	for firstIndex := range 2 {
		complete := w.private.newPallet(0)
		forms := []*contract.Transaction{complete.Stage(), stageCompactly(complete, w.Parameters.ShardCount)}
		first, second := forms[firstIndex], forms[1-firstIndex]
		w.commitBlock(w.private, w.private.sealTransactions(append(first.BuildStagedValues(w.Parameters.ShardCount), first)...)...)
		w.commitBlock(w.private, w.private.sealTransactions(second.BuildStagedValues(w.Parameters.ShardCount)...)...)
		w.requireResult("other form", w.executeBlock(w.private, w.private.sealTransactions(second)...)[0], wire.Verdict_VERDICT_NOT_EXECUTED, reasonNotStaged)
		w.requireResult("complete", w.executeBlock(w.private, w.private.sealTransactions(complete)...)[0], wire.Verdict_VERDICT_APPLIED, 0)
	}
}

func TestCompactStagingIsMalformedInFormat4(t *testing.T) {
	w := newWorld(t, newFixtureInFormat(ledger.Format4, fastcrypto.NewSuite(), 2, 1<<30, 0), 1, maker)
	staged := stageCompactly(w.private.newPallet(0), 2)
	for _, result := range w.executeBlock(w.private, w.private.sealTransactions(append(staged.BuildStagedValues(2), staged)...)...) {
		w.requireResult("format 4", result, wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_MALFORMED)
	}
}

func TestStagedRetryOfCompleteTransactionIsNeitherRefusedNorExecuted(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	complete := w.private.newPallet(0)
	staged := complete.Stage()
	w.commitBlock(w.private, w.private.sealTransactions(append(staged.BuildStagedValues(w.Parameters.ShardCount), complete)...)...)
	w.requireResult("retry", w.executeBlock(w.private, w.private.sealTransactions(staged)...)[0], wire.Verdict_VERDICT_NOT_EXECUTED, reasonNotStaged)
}

func TestStagingIsMalformedInFormat2(t *testing.T) {
	w := newWorld(t, getFormat2Fixture(), 1, maker)
	staged := w.private.newPallet(0).Stage()
	for _, result := range w.executeBlock(w.private, w.private.sealTransactions(append(staged.BuildStagedValues(w.Parameters.ShardCount), staged)...)...) {
		w.requireResult("format 2", result, wire.Verdict_VERDICT_NOT_EXECUTED, wire.Reason_REASON_MALFORMED)
	}
}

func TestStagedTransactionExecutesWithOneShard(t *testing.T) {
	w := newWorld(t, newFixture(fastcrypto.NewSuite(), 1, 1<<30, 0), 1, maker)
	staged := w.private.newPallet(0).Stage()
	w.commitBlock(w.private, w.private.sealTransactions(append(staged.BuildStagedValues(1), staged)...)...)
	w.checkAgainstModel()
}

// Shard 0 has the value and needs none of shard 1, so it runs ahead until its index has dropped the staged record.
func TestLaggingShardGetsExpiredStagedValues(t *testing.T) {
	require.SkipIfShort(t)
	w := newWorld(t, getCheckpointFixture(), 1, maker)
	source, mirror, value := formatKeyOnShard(w, 0, 0), formatKeyOnShard(w, 1, 1), bytes.Repeat([]byte("v"), 32<<10)
	laggingIDs := w.Parameters.ListExecutors(getExecutorID(1, 0).Cluster())
	for _, id := range laggingIDs {
		w.network.FindHost(id).Crash()
	}
	staged := w.all.newTransaction(newPut(source, value)).Stage()
	w.commitBlock(w.all, w.all.sealTransactions(staged.BuildStagedValues(2)[0], staged, w.all.newTransaction(newCopy(0, source, mirror)))...)
	w.advanceLogTime(36*time.Hour, 24)
	if slices.Contains(w.listPositions(0, records.NamespaceExpiring, nil, nil), 1) {
		t.Fatalf("the index still has the staged record, with the status %+v", w.getStatus(getExecutorID(0, 0), "all"))
	}
	for _, id := range laggingIDs {
		w.network.FindHost(id).Restart()
	}
	w.waitUntilIdle()
	if actual := w.readRecord(w.all, laggingIDs[0], mirror).Data; !bytes.Equal(actual, value) {
		t.Errorf("shard 1 has copied %d bytes, expected the staged value", len(actual))
	}
}

func TestLimitOfStagedValuesAppliesToEachShardFromFormat5(t *testing.T) {
	require.SkipIfShort(t)
	for format, expectedCount := range map[ledger.Format]int{ledger.Format4: 16, ledger.Format5: 20} {
		w := newWorld(t, newFixtureInFormat(format, fastcrypto.NewSuite(), 2, 1<<30, 0), 1, maker)
		var forms []*contract.Transaction
		for range 20 {
			var puts []*wire.Operation
			for index := range 4 {
				puts = append(puts, newPut(formatKeyOnShard(w, index%2, index), make([]byte, ledger.MaxValueBytes)))
			}
			staged := w.private.newTransaction(puts...).StageForRules(format.GetRules(), 2)
			w.commitBlock(w.private, w.private.sealTransactions(staged.BuildStagedValues(2)...)...)
			forms = append(forms, staged)
		}
		results := slices.DeleteFunc(w.executeBlock(w.private, w.private.sealTransactions(forms...)...), func(result *wire.Result) bool {
			return result.Verdict != wire.Verdict_VERDICT_APPLIED
		})
		if len(results) != expectedCount {
			t.Errorf("format %d has applied %d transactions of 1 MiB, expected %d", format, len(results), expectedCount)
		}
	}
}
