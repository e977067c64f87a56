package query

import (
	"bytes"

	"pinegate.example/cordon/internal/wire"
)

// The search for split keys reads no value, so it is charged its work divided by splitDivisor, and ends once that reaches the page's allowance.
const splitDivisor = 2

// decodeScanRange takes a scan or nil. A malformed range counts as absent.
func decodeScanRange(scan *wire.ScanQuery) *wire.ScanRange {
	scanRange := &wire.ScanRange{}
	if scan == nil || scanRange.UnmarshalVT(scan.ProtoReflect().GetUnknown()) != nil {
		return &wire.ScanRange{}
	}
	return scanRange
}

// addSplitKeys starts at the key at which a page of pageKeyCount keys has ended, and divides the following keys into ranges of nearly that size.
func (p *pageBuilder) addSplitKeys(iterator Iterator, pageKeyCount, splitCount int) {
	rangeKeyCount, keyCount, work := max(pageKeyCount*rangeFillPercent/100, 1), 0, 0
	var key []byte
	for isValid := true; isValid && len(p.page.SplitKeys) < splitCount && work < splitDivisor*p.allowance; {
		storedKey, position := iterator.GetKey()
		key = append(key[:0], storedKey...)
		if position > p.Horizon {
			isValid = iterator.Seek(key, p.Horizon)
			continue
		}
		if p.isUnsampledTombstone(iterator) {
			isValid = p.skipUnsampledTombstones(iterator)
			continue
		}
		if keyCount == rangeKeyCount {
			p.page.SplitKeys, keyCount = append(p.page.SplitKeys, bytes.Clone(key)), 0
		}
		keyCount, work = keyCount+1, work+rowWork+len(key)
		if p.isExpiredTombstone(iterator) {
			work += sampledTombstoneWork
		}
		var olderCount int
		if olderCount, isValid = p.skipOlderVersions(iterator, key, position); olderCount == maxSteppedVersions {
			work += seekWork
		}
	}
	p.work += work / splitDivisor
}
