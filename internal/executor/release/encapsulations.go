package release

import (
	"bytes"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
)

// LoadEncapsulations implements sessionkeys.Key.LoadEncapsulations.
func (b *Builder) LoadEncapsulations(keyEpoch uint32, height uint64) ([]byte, error) {
	encoded, found, err := b.Store.GetBlockWithoutWrites(uint64(b.Collection.ID), height)
	if errors.Is(err, records.ErrHistoryMissing) {
		return nil, nil
	}
	if err != nil || !found {
		return nil, err
	}
	record, err := b.ParseRecord(encoded, ledger.Hash{})
	if err != nil || record.ParsedHeader.KeyEpoch != keyEpoch {
		return nil, err
	}
	if err := b.loadBundle(record); errors.Is(err, errBundleDropped) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return appendEncapsulations(slices.Clip(record.Encapsulations), b.listQueryEncapsulations(record)), nil
}

// setEncapsulations completes a record, whose stored queries already hold their own encapsulations.
func (b *Builder) setEncapsulations(record *Record, all []seal.Encapsulation) {
	isStored := make(map[seal.Encapsulation]bool)
	for _, encapsulation := range b.listQueryEncapsulations(record) {
		isStored[encapsulation] = true
	}
	others := slices.DeleteFunc(
		slices.Clone(all),
		func(encapsulation seal.Encapsulation) bool { return isStored[encapsulation] },
	)
	// The order of all depends on which batches were streamed, but a peer copies a block only if g+1 executors have stored the same bytes.
	slices.SortFunc(others, func(a, b seal.Encapsulation) int { return bytes.Compare(a[:], b[:]) })
	record.Encapsulations = appendEncapsulations(nil, others)
}

func appendEncapsulations(buffer []byte, encapsulations []seal.Encapsulation) []byte {
	for _, encapsulation := range encapsulations {
		buffer = append(buffer, encapsulation[:]...)
	}
	return buffer
}

func (b *Builder) listQueryEncapsulations(record *Record) (encapsulations []seal.Encapsulation) {
	for _, stored := range record.Queries {
		// reopenQueries reports a submission that does not parse.
		if source, err := ledger.ParseSubmission(b.Collection, stored.Submission); err == nil {
			encapsulations = b.Keys.GetOpener(record.ParsedHeader).AppendEncapsulations(encapsulations, source)
		}
	}
	return encapsulations
}
