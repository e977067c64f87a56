package query

import "pinegate.example/cordon/internal/storage/kv"

// isExpiredTombstone reports whether the version at iterator must have the same effect as none.
func (p *pageBuilder) isExpiredTombstone(iterator Iterator) bool {
	_, position := iterator.GetKey()
	return p.TombstoneExpiry.IsExpired(position) && iterator.IsDeleted()
}

// isUnsampledTombstone reports whether a scan must pass the version at iterator, its key's newest, without a charge.
func (p *pageBuilder) isUnsampledTombstone(iterator Iterator) bool {
	return p.isExpiredTombstone(iterator) && !p.TombstoneExpiry.IsSampled(iterator.GetKey())
}

// skipUnsampledTombstones moves from one to the newest version of a later key, and passes only keys that have another.
func (p *pageBuilder) skipUnsampledTombstones(iterator Iterator) (isValid bool) {
	if _, end := iterator.FindDeletedRange(p.TombstoneExpiry); end != nil {
		return iterator.Seek(end, kv.LatestVersion)
	}
	_, isValid = iterator.SkipKey(0)
	return isValid
}

// skipOlderVersions is Iterator.SkipKey from the version of key at position. Once tombstones expire, it does not count
// the versions through the earliest position, of which a base may keep no trace.
func (p *pageBuilder) skipOlderVersions(iterator Iterator, key []byte, position uint64) (olderCount int, isValid bool) {
	if len(p.TombstoneExpiry) == 0 {
		return iterator.SkipKey(maxSteppedVersions)
	}
	for lastExpired := p.TombstoneExpiry.GetPosition(); position > lastExpired && olderCount < maxSteppedVersions; {
		if isValid = iterator.Next(); !isValid || !isAtKey(iterator, key) {
			return olderCount, isValid
		}
		if _, position = iterator.GetKey(); position > lastExpired {
			olderCount++
		}
	}
	_, isValid = iterator.SkipKey(0)
	return olderCount, isValid
}
