package plan

import "pinegate.example/cordon/internal/ledger"

// ListCheckpointTags returns those of the key probes in the shard section.
func (b *Block) ListCheckpointTags() (tags []ledger.Hash) {
	for _, entry := range b.Local.submissions {
		tags = append(tags, entry.Source.ListCheckpointTags()...)
	}
	return tags
}
