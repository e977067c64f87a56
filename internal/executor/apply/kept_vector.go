package apply

import (
	"encoding/binary"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The receipt of a retry has the dependency vector of the first execution, whose header a base deletes. A block therefore
// writes its vector as an expiring record, which a base keeps for as long as the block's outcomes.
// The key ends with the block's last position. The data has its first position and a wire.BlockStamp.
// Of a long vector, that has only the header's VectorDelta. The first block with a transaction since the delta's base
// writes the whole vector, also without an outcome.

const vectorKeyPrefix = "vector"

// deltaBaseSeconds is how long a whole long vector stays: until the last delta of its checkpoint interval has expired.
const deltaBaseSeconds = maxOutcomeSeconds + uint64(ledger.MaxBlocksPerCheckpoint*ledger.MaxLogTimeStep/time.Second)

func buildVectorKey(position uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(vectorKeyPrefix), position)
}

// IsVectorKey reports whether a key in records.NamespaceExpiring is that of a block's vector. No other key has its length.
func IsVectorKey(key []byte) bool { return len(key) == len(vectorKeyPrefix)+8 }

// addVectorRecord ends a block.
func (r *Run) addVectorRecord() {
	header := r.Block.Header
	if !r.environment.Rules.KeepsPrunedStatus || len(header.Dependencies) == 0 || header.CountTransactions() == 0 {
		return
	}
	var stamp wire.BlockStamp
	expirySeconds := r.lastOutcomeExpirySeconds
	switch delta, isLong := header.VectorDelta, r.state.directory.IsLongVector(len(header.Dependencies)); {
	case isLong && (delta == nil || delta.BasePosition == header.FirstPosition):
		stamp.DependencyPositions, expirySeconds = header.DependencyPositions, header.GetLogSeconds()+deltaBaseSeconds
	case expirySeconds == 0:
		return
	case !isLong:
		stamp.DependencyPositions = header.DependencyPositions
	default:
		stamp.VectorDelta = &wire.VectorDelta{BasePosition: delta.BasePosition, Indexes: delta.Indexes, Positions: delta.Positions}
	}
	data := binary.AppendUvarint(records.AppendExpiry(nil, expirySeconds), header.FirstPosition)
	r.addWrite(records.NamespaceExpiring, buildVectorKey(header.GetLastPosition()), header.GetLastPosition(), wire.AppendEncoded(data, &stamp))
}

// LoadKeptVector returns the dependency positions of the block with position, as the later block with header reads them.
// They are nil if that block has written none, or if they have expired.
func (l Loader) LoadKeptVector(position uint64, header *ledger.Header) ([]uint64, error) {
	stamp, err := l.loadVectorRecord(position, header)
	delta := stamp.GetVectorDelta()
	if err != nil || delta == nil {
		return stamp.GetDependencyPositions(), err
	}
	if stamp, err = l.loadVectorRecord(delta.BasePosition, header); err != nil || stamp == nil {
		return nil, err
	}
	positions, err := ledger.ApplyVectorEntries(stamp.DependencyPositions, delta.Indexes, delta.Positions)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", kv.ErrInconsistent, err)
	}
	return positions, nil
}

// loadVectorRecord returns the unexpired record of the block with position, or nil.
// If a merge has dropped that record, the scan finds one of a later block, which gives the same result.
func (l Loader) loadVectorRecord(position uint64, header *ledger.Header) (stamp *wire.BlockStamp, _ error) {
	var decodeErr error
	start, end := buildVectorKey(position), buildVectorKey(header.FirstPosition)
	err := l.Store.ScanRecords(uint64(l.Collection), records.NamespaceExpiring, start, end, header.FirstPosition-1, func(key []byte, value records.Value) bool {
		if !IsVectorKey(key) {
			return true
		}
		_, data := records.CutExpiry(value.Data)
		if firstPosition, length := binary.Uvarint(data); length > 0 && firstPosition <= position && !records.IsExpired(value.Data, header.GetLogSeconds()) {
			stamp = &wire.BlockStamp{}
			decodeErr = stamp.UnmarshalVT(data[length:])
		}
		return false
	})
	switch {
	case err != nil:
		return nil, err
	case decodeErr != nil:
		return nil, fmt.Errorf("%w: vector record of position %d", kv.ErrInconsistent, position)
	default:
		return stamp, l.Store.CheckExpiryHorizon(uint64(l.Collection), header.GetLogSeconds())
	}
}
