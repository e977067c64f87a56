package prepare

import (
	"slices"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
)

// A job stops prefetching after prefetchAmplification times the size of its submissions plus their reserved results,
// or after the size of a block. The quotas of streamed batches therefore also bound the reads that they cause.
const (
	prefetchAmplification = 8
	prefetchBatchKeyCount = 32
)

// prefetchParts brings the records of opened parts into the store's caches, so that execution does not wait for the disk.
func (s *Stage) prefetchParts(parts []part) error {
	if len(parts) == 0 {
		return nil
	}
	header, remainingBytes := parts[len(parts)-1].group.header, 0
	names := make([][][]byte, int(plan.SpaceFirstDependency)+len(header.Dependencies))
	submissionCount := 0
	for _, p := range parts {
		submissionCount += len(p.submissions)
	}
	names[plan.SpaceOwn], names[plan.SpaceExpiring] = make([][]byte, 0, submissionCount*5/4), make([][]byte, 0, submissionCount)
	for _, p := range parts {
		for _, entry := range p.submissions {
			if entry.Opened != nil {
				s.appendPrefetchedKeys(names, header, &entry)
				remainingBytes += prefetchAmplification*len(entry.Source.Encoded) + int(entry.Source.Envelope.ResultBytes)
			}
		}
	}
	remainingBytes = min(remainingBytes, ledger.MaxBlockBytes)
	for index, spaceNames := range names {
		space := plan.Space(index)
		collection := space.GetCollection(s.Collection.ID, header.Dependencies)
		for batch := range slices.Chunk(spaceNames, prefetchBatchKeyCount) {
			byteCount, err := s.Store.PrefetchRecords(collection, space.GetNamespace(), batch)
			if remainingBytes -= byteCount; err != nil || remainingBytes < 0 {
				return err
			}
		}
	}
	return nil
}

// appendPrefetchedKeys appends to names, which is indexed by space, the keys that this shard may load for opened.
func (s *Stage) appendPrefetchedKeys(names [][][]byte, header *ledger.Header, entry *plan.Submission) {
	envelope := &entry.Source.Envelope
	for index, body := range entry.Opened.Transactions {
		if body == nil || !entry.Opened.IsInScope(index, header) {
			continue
		}
		if int(envelope.Shard) == s.Cluster.Shard && !body.IsReadOnly() {
			names[plan.SpaceExpiring] = append(names[plan.SpaceExpiring], entry.GetRepeatKey(index))
		}
		for _, key := range body.Keys {
			if key.IsOverwritten || key.ShardHash.GetShard(s.Directory.ShardCount) != s.Cluster.Shard {
				continue
			}
			if space, isValid := plan.FindSpace(header, key.Collection); isValid {
				names[space] = append(names[space], key.Name)
			}
		}
	}
}
