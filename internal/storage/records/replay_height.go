package records

import (
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// GetReplayHeight returns the highest block that DiscardBlocks has discarded, or zero.
func (s *Store) GetReplayHeight(collection uint64) (uint64, error) {
	entry, _, err := s.backend.Get(buildMetadataKey(metadataReplayHeight, collection), kv.LatestVersion)
	return entry.Version, err
}

// saveReplayHeight saves nothing if the progress is unreadable, since damage must not prevent the replay.
func (s *Store) saveReplayHeight(collection uint64) error {
	var batch kv.Batch
	var progress wire.ExecutorProgress
	if encoded, found, err := s.GetProgress(collection); err == nil && found && progress.UnmarshalVT(encoded) == nil {
		batch.Set(buildMetadataKey(metadataReplayHeight, collection), progress.Height, nil)
	}
	return s.commitMetadata(&batch)
}
