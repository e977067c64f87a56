package snapshot

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// Executors install a base at different times, so no result may depend on a tombstone that the base omits, and a scan cannot
// be charged for one. Until the installation, a scan must still pass them. To bound that uncharged work, each move of the
// earliest position keeps a sample of the older tombstones, for which a scan is charged. These constants are part of format 5.
const (
	// Each move keeps one in 2^sampleBits, and the move number maxPointCount keeps none.
	sampleBits    = 6
	maxPointCount = 3
)

// TombstoneExpiry is wire.VersionHorizon.TombstoneExpiry. Without a point, no tombstone has expired.
type TombstoneExpiry []*wire.HorizonPoint

// AddPoint returns e after a move of the earliest position.
func (e TombstoneExpiry) AddPoint(earliest *wire.HorizonPoint) TombstoneExpiry {
	return append(slices.Clip(e[max(len(e)+1-maxPointCount, 0):]), earliest)
}

// GetPosition returns the position that a read reports for each record that has been absent since then, or zero.
func (e TombstoneExpiry) GetPosition() uint64 {
	if len(e) == 0 {
		return 0
	}
	return e[len(e)-1].Position
}

// IsExpired reports whether the tombstone of a user record at position affects no result, apart from the charge for a sampled one.
func (e TombstoneExpiry) IsExpired(position uint64) bool {
	return len(e) > 0 && position <= e.GetPosition()
}

// IsSampled reports whether a base keeps an expired tombstone. It is false for position 0, and once false it stays so.
// The sample depends on the log time of a later block, so a client cannot choose keys that avoid it.
func (e TombstoneExpiry) IsSampled(key []byte, position uint64) bool {
	index := slices.IndexFunc(e, func(point *wire.HorizonPoint) bool { return position <= point.Position })
	moveCount := len(e) - index
	if position == 0 || moveCount >= maxPointCount {
		return false
	}
	hash := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 128), uint64(e[index].LogTimeNs)), key...))
	return binary.BigEndian.Uint64(hash[:])>>(64-sampleBits*moveCount) == 0
}
