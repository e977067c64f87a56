package records

import (
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// GetReplayTarget returns the highest block that DiscardBlocks has discarded, or zero, and the state digest after it.
// The digest is empty if DiscardUnverifiedBlocks or v0.2.0 discarded the block.
func (s *Store) GetReplayTarget(collection uint64) (height uint64, digest []byte, err error) {
	entry, _, err := s.backend.Get(buildMetadataKey(metadataReplayHeight, collection), kv.LatestVersion)
	return entry.Version, entry.Value, err
}

// saveReplayTarget saves nothing if the progress is unreadable, since damage must not prevent the replay.
func (s *Store) saveReplayTarget(collection uint64, keepsDigest bool) error {
	var batch kv.Batch
	var progress wire.ExecutorProgress
	if encoded, found, err := s.GetProgress(collection); err == nil && found && progress.UnmarshalVT(encoded) == nil {
		if !keepsDigest {
			progress.Digest = nil
		}
		batch.Set(buildMetadataKey(metadataReplayHeight, collection), progress.Height, progress.Digest)
	}
	return s.commitMetadata(&batch)
}
