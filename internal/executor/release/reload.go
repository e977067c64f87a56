package release

import (
	"bytes"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// OpenFunc decrypts a submission. It returns nil if the submission does not decrypt.
type OpenFunc = func(*ledger.Submission) *submission.Opened

// LoadReleases signs the stored releases from sequence number first, and stops
// at end, at the limits of one reload, or at an error of restoreBundleBody, with the releases before it.
// A bundle of a block before firstBodyHeight has no body if its pages would have to be computed again.
func (b *Builder) LoadReleases(first, end, firstBodyHeight uint64, ends StoredEnds, sessions StoredSessions) ([]*wire.Message, error) {
	id := uint64(b.Collection.ID)
	var loaded []*wire.Message
	for sequence, byteCount := first, 0; sequence < end && len(loaded) < maxReloadedReleases && byteCount < maxReloadedBytes; {
		height, _, err := b.Store.GetReleaseHeight(id, sequence)
		if err != nil {
			return nil, err
		}
		encoded, _, err := b.Store.GetBlock(id, height)
		if err != nil {
			return nil, err
		}
		record, err := b.parseStoredRecord(encoded)
		if err == nil && (sequence < record.Sequence || !b.Directory.IsCheckpoint(record.ParsedHeader)) {
			// The orderers have lost their checkpoints if a filter needs the statement of a dropped bundle.
			if err = b.loadBundle(record); errors.Is(err, errBundleDropped) && height < firstBodyHeight {
				err = nil
			}
		}
		if err != nil {
			return loaded, fmt.Errorf("release %d: %w", sequence, err)
		}
		if !b.Keys.HasEpoch(record.ParsedHeader.KeyEpoch) {
			return nil, fmt.Errorf(
				"configuration lacks key epoch %d of stored block %d; apply the node's updates",
				record.ParsedHeader.KeyEpoch,
				height,
			)
		}
		// The copies keep a cached message from retaining the whole record.
		record.BundleStatement = bytes.Clone(record.BundleStatement)
		var body []byte
		if height >= firstBodyHeight || len(record.Queries) == 0 {
			if body, err = b.restoreBundleBody(record, ends, sessions); err != nil {
				return loaded, err
			}
		}
		messages := b.signStoredReleases(record, body)
		if record.Sequence-sequence >= uint64(len(messages)) {
			return nil, fmt.Errorf("%w: block %d does not hold release %d", kv.ErrInconsistent, height, sequence)
		}
		loaded = append(loaded, messages[len(messages)-1-int(record.Sequence-sequence):]...)
		sequence, byteCount = record.Sequence+1, byteCount+len(body)
	}
	return loaded, nil
}

// StoredSessions opens the stored queries of the block at height. The zero value opens none.
type StoredSessions struct {
	Height uint64
	Open   OpenFunc
}

// MissingSessionsError means that the stored queries of a block can be opened only with StoredSessions.
type MissingSessionsError struct {
	Header         *ledger.Header
	Encapsulations []seal.Encapsulation
}

func (e *MissingSessionsError) Error() string {
	return fmt.Sprintf("the stored queries of block %d need %d sessions", e.Header.Height, len(e.Encapsulations))
}

// findStoredOpenFunc returns the function that opens the stored queries of record, or a *MissingSessionsError.
func (b *Builder) findStoredOpenFunc(record *Record, sessions StoredSessions) (OpenFunc, error) {
	if sessions.Height == record.ParsedHeader.Height {
		return sessions.Open, nil
	}
	return nil, &MissingSessionsError{record.ParsedHeader, b.listQueryEncapsulations(record)}
}
