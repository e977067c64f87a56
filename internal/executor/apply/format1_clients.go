package apply

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Format 1 stored an outcome under the ID of a profile's key, and format 2 stores it under the client's name. The client
// index of a shard maps each name to those IDs. The first block of format 2 that has a position derives it from the
// shard's block records, and it never changes afterwards.

const (
	// maxIndexedIDsPerName bounds the reads of one transaction, and maxIndexedIDs the size of the index. The latest IDs are kept.
	maxIndexedIDsPerName = 64
	maxIndexedIDs        = 1 << 16
)

// clientIndex is a client index under construction.
type clientIndex struct {
	// ids holds concatenated client IDs by the key of their name's record.
	ids     map[string][]byte
	idCount int
}

// writeClientIndex writes the client index at the block's first position, unless it exists or no transaction needs it.
func (r *Run) writeClientIndex(unstored []*Run) error {
	header := r.Block.Header
	if !r.Block.HasFormat1Outcomes || !r.environment.Rules.HasExpiringOutcomes || header.GetLastPosition() < header.FirstPosition {
		return nil
	}
	markerKey := plan.BuildClientIndexMarkerKey()
	if marker, err := r.loader.loadSystemRecord(markerKey, header.FirstPosition-1); err != nil || marker.Exists {
		return err
	}
	index, err := r.loader.buildClientIndex(header.Height-1, unstored)
	if err != nil {
		return fmt.Errorf("index the clients of format 1: %w", err)
	}
	r.addWrite(records.NamespaceSystem, markerKey, header.FirstPosition, []byte{1})
	for _, key := range slices.Sorted(maps.Keys(index.ids)) {
		r.addWrite(records.NamespaceSystem, []byte(key), header.FirstPosition, index.ids[key])
	}
	r.hasIndexedClients = index.idCount > 0
	return nil
}

// buildClientIndex reads the blocks from height backwards, until ledger.OutcomeRetention before the last outcome of format 1.
// unstored ends with the block at height, unless it is empty.
func (l Loader) buildClientIndex(height uint64, unstored []*Run) (*clientIndex, error) {
	index, minTimestampNs := &clientIndex{ids: map[string][]byte{}}, int64(math.MinInt64)
	for ; height > 0 && index.idCount < maxIndexedIDs; height-- {
		writes, timestampNs, err := l.loadBlockWrites(height, unstored)
		if err != nil || timestampNs < minTimestampNs {
			return index, err
		}
		hasOutcome, err := index.addBlock(writes)
		if err != nil {
			return nil, err
		}
		if hasOutcome {
			minTimestampNs = max(minTimestampNs, timestampNs-int64(ledger.OutcomeRetention))
		}
	}
	return index, nil
}

func (l Loader) loadBlockWrites(height uint64, unstored []*Run) (_ []*wire.RecordWrite, timestampNs int64, _ error) {
	var record wire.BlockRecord
	for _, run := range unstored {
		if header := run.Block.Header; header.Height == height {
			err := record.UnmarshalVTUnsafe(run.GetEncodedWrites())
			return record.Writes, header.TimestampNs, err
		}
	}
	var header wire.Header
	encoded, found, err := l.Store.GetBlock(uint64(l.Collection), height)
	if err == nil && (!found || record.UnmarshalVTUnsafe(encoded) != nil || ledger.DecodeHeaderFields(&header, record.Header) != nil) {
		err = fmt.Errorf("%w: record of block %d", kv.ErrInconsistent, height)
	}
	return record.Writes, header.TimestampNs, err
}

// addBlock adds the client ID of each outcome in writes whose author the block's summary determines.
func (c *clientIndex) addBlock(writes []*wire.RecordWrite) (hasOutcome bool, err error) {
	var authors query.BlockAuthors
	isWriter := map[uint64]bool{}
	for _, write := range writes {
		if namespace := records.Namespace(write.Namespace); namespace == records.NamespaceUser {
			isWriter[write.Position] = true
		} else if namespace == records.NamespaceSummary {
			if authors, err = query.DecodeAuthors(write.Data); err != nil {
				return false, err
			}
		}
	}
	for _, write := range writes {
		id, isOutcome := plan.ParseFormat1OutcomeKey(write.Key)
		if !isOutcome || records.Namespace(write.Namespace) != records.NamespaceSystem {
			continue
		}
		hasOutcome = true
		if company, name, found := authors.FindAuthor(write.Position, isWriter[write.Position]); found {
			c.addID(string(plan.BuildClientIndexKey(submission.ComputeNameHash(company, name))), id)
		}
	}
	return hasOutcome, nil
}

func (c *clientIndex) addID(key string, id contract.ClientID) {
	for listed := range slices.Chunk(c.ids[key], contract.ClientIDSize) {
		if contract.ClientID(listed) == id {
			return
		}
	}
	if len(c.ids[key]) < maxIndexedIDsPerName*contract.ClientIDSize && c.idCount < maxIndexedIDs {
		c.ids[key] = append(c.ids[key], id[:]...)
		c.idCount++
	}
}

// loadSiblingOutcome returns an outcome record of format 1, as of position, under another ID of the client's name:
// the first by rankFormat1Outcome. It reads the client index at indexPosition.
func (l Loader) loadSiblingOutcome(lookup plan.SiblingLookup, indexPosition, position uint64) (records.Value, error) {
	ids, err := l.loadSystemRecord(plan.BuildClientIndexKey(lookup.NameHash), indexPosition)
	if err != nil {
		return records.Value{}, err
	}
	if len(ids.Data)%contract.ClientIDSize != 0 {
		return records.Value{}, fmt.Errorf("%w: client index record of %d bytes", kv.ErrInconsistent, len(ids.Data))
	}
	var selected records.Value
	for id := range slices.Chunk(ids.Data, contract.ClientIDSize) {
		if bytes.Equal(id, lookup.OwnID[:]) {
			continue
		}
		stored, err := l.loadSystemRecord(plan.BuildFormat1OutcomeKey(contract.ClientID(id), lookup.IdempotencyKey), position)
		if err != nil {
			return records.Value{}, err
		}
		selected = selectFormat1Outcome(selected, stored)
	}
	return selected, nil
}

// selectFormat1Outcome returns the existing record with the lower rank.
func selectFormat1Outcome(a, b records.Value) records.Value {
	if !a.Exists || b.Exists && rankFormat1Outcome(b.Data, b.Position) < rankFormat1Outcome(a.Data, a.Position) {
		return b
	}
	return a
}

func compareFormat1Outcomes(a, b repeatRecord) int {
	return cmp.Compare(rankFormat1Outcome(a.Data, a.Position), rankFormat1Outcome(b.Data, b.Position))
}

// rankFormat1Outcome orders the outcomes that several profiles of a name have under one idempotency key by position.
// Refusals rank last, since they state that nothing was applied. The reader of the selected record reports its corruption.
func rankFormat1Outcome(data []byte, position uint64) uint64 {
	if outcome, err := decodeOutcome(data, position, true); err == nil && outcome.Result.GetVerdict() != wire.Verdict_VERDICT_APPLIED {
		return 1<<63 | position
	}
	return position
}
