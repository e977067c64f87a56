package records

import "pinegate.example/cordon/internal/storage/kv"

// IsRecovering returns the collection's last SetRecovering value, or false.
func (s *Store) IsRecovering(collection uint64) (bool, error) {
	_, found, err := s.getMetadata(buildMetadataKey(metadataRecovering, collection))
	return found, err
}

// SetRecovering records whether the collection may lack state that an earlier
// disk held, and makes that and every earlier write to the collection durable.
func (s *Store) SetRecovering(collection uint64, isRecovering bool) error {
	if err := s.Sync(collection); err != nil {
		return err
	}
	var batch kv.Batch
	if key := buildMetadataKey(metadataRecovering, collection); isRecovering {
		batch.Set(key, 0, nil)
	} else {
		batch.Delete(key, 0)
	}
	return s.commitMetadata(&batch)
}
