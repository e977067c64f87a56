package query

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// ErrReverseScanUnsupported reports an ascending page in answer to a reverse scan.
var ErrReverseScanUnsupported = errors.New("a reverse scan needs a collection of format 3")

// reverseStepWork is charged per key of a reverse scan, for the short seeks that reach it.
const reverseStepWork = 96

var encodedReverseOrder = wire.Encode(&wire.ScanOrder{IsReversed: true})

func isReversed(scan *wire.ScanQuery) bool {
	var order wire.ScanOrder
	return order.UnmarshalVT(scan.ProtoReflect().GetUnknown()) == nil && order.IsReversed
}

// answerReverseScan returns the records below end in descending order. An empty end means no bound.
func (p *pageBuilder) answerReverseScan(prefix, end []byte) error {
	p.page.IsReversed = true
	return p.Storage.IterateRecords(prefix, kv.GetPrefixEnd(prefix), func(iterator Iterator) {
		for key := iterator.FindPreviousKey(end); len(key) > 0; key = iterator.FindPreviousKey(key) {
			if !iterator.Seek(key, p.Horizon) || !isAtKey(iterator, key) {
				continue
			}
			if p.isUnsampledTombstone(iterator) {
				if start, _ := iterator.FindDeletedRange(p.TombstoneExpiry); start != nil {
					key = start
				}
				continue
			}
			if p.truncateIfFull() {
				p.page.ResumeKey = append(slices.Clip(key), 0)
				return
			}
			_, newestPosition := iterator.GetKey()
			p.work += reverseStepWork
			p.scanKey(iterator, key, newestPosition)
		}
	})
}
