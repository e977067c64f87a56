package check

import (
	"cmp"
	"slices"
)

// checkReadback requires that each written key in the readback was read after
// its last write through every member, and counts those keys. The replay has
// already compared the values. clientCompanies is indexed by client ID.
func (l *collectionLog) checkReadback(clientCompanies, members []string) error {
	slices.SortFunc(l.readbackReads, func(a, b readbackRead) int { return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.line, b.line)) })
	var firstViolation error
	for remaining := l.readbackReads; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].key == remaining[0].key {
			count++
		}
		reads := remaining[:count]
		remaining = remaining[count:]
		written, isWritten := l.records[reads[0].key]
		if !isWritten {
			continue
		}
		missingIndex := slices.IndexFunc(members, func(member string) bool {
			return !slices.ContainsFunc(reads, func(read readbackRead) bool {
				return clientCompanies[read.clientID] == member && read.position > l.transactions[written.writerIndex].position
			})
		})
		if missingIndex < 0 {
			l.readbackKeyCount++
		} else if firstViolation == nil {
			firstViolation = newViolation(reads[0].line, "the readback does not read %s of %q through member %q after its last write",
				reads[0].key, l.Name, members[missingIndex])
		}
	}
	return firstViolation
}
