package orderer

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// ReadCertifiedHeaders returns up to maxCount committed blocks from firstHeight, with their certificates and
// without their batches. A page that reaches the end of an epoch stops with its closing blocks.
// In place of pruned blocks it returns the next end of an epoch among them, or else the blocks from the first self-contained one.
// It reads only the store of a voter, so it may run beside the machine.
func ReadCertifiedHeaders(store kv.Store, parameters ledger.Parameters, collection *ledger.Collection, firstHeight uint64, maxCount int) (*wire.Blocks, error) {
	log := recordReader{flushedRecords{store}, parameters, collection}
	for firstHeight = max(firstHeight, 1); ; {
		lowestHeight, lowestErr := log.readHeight(keyFirstHeight)
		horizon, horizonErr := log.readHeight(keyHorizon)
		if err := errors.Join(lowestErr, horizonErr); err != nil {
			return nil, err
		}
		startHeight := firstHeight
		if firstHeight < lowestHeight {
			if horizon < lowestHeight {
				return nil, fmt.Errorf("this orderer lost its disk, and is still fetching blocks %d to %d", horizon, lowestHeight-1)
			}
			if proof, err := newFlushedStore(store, parameters, collection).findEpochProof(firstHeight, horizon-1); proof != nil || err != nil {
				return proof, err
			}
			startHeight = horizon
		}
		page, err := log.readCertifiedPage(store, startHeight, maxCount, startHeight > firstHeight)
		// The store has no snapshots. The machine raises the lowest height before it prunes, so the page is whole unless that has passed its start.
		if lowestHeight, lowestErr = log.readHeight(keyFirstHeight); lowestErr != nil || lowestHeight <= startHeight {
			return page, errors.Join(err, lowestErr)
		}
	}
}

// readCertifiedPage is ReadCertifiedHeaders for stored blocks. With needsVector, it starts at the first self-contained one.
func (r recordReader) readCertifiedPage(store kv.Store, firstHeight uint64, maxCount int, needsVector bool) (*wire.Blocks, error) {
	page := &wire.Blocks{}
	for height := firstHeight; len(page.Blocks) < maxCount; height++ {
		entry, found, err := store.Get(r.buildKey(keyCommit), height)
		if err != nil || !found || entry.Version != height {
			return page, err
		}
		header, err := r.parameters.ParseHeader(r.collection, entry.Value)
		if err != nil {
			return nil, err
		}
		if needsVector = needsVector && !header.HasVector(); needsVector {
			continue
		}
		block := &wire.Block{Header: header.Encoded, Certificate: &wire.Votes{}}
		entry, _, err = store.Get(r.buildBlockKey(header), versionBlockCertificate)
		if err == nil && entry.Version != versionBlockCertificate {
			err = errors.New("this orderer was not on its committee")
		}
		if err == nil {
			err = block.Certificate.UnmarshalVT(entry.Value)
		}
		if err != nil {
			return nil, fmt.Errorf("certificate of block %d: %w", height, err)
		}
		if header.EndsEpoch() {
			var proof wire.Blocks
			entry, _, err = store.Get(r.buildKey(keyEpochEnd), uint64(consensus.GetEpoch(header.Term)))
			err = errors.Join(err, proof.UnmarshalVT(entry.Value))
			page.Blocks = append(page.Blocks, proof.Blocks...)
			return page, err
		}
		page.Blocks = append(page.Blocks, block)
	}
	return page, nil
}

// ReadNotarization returns a voter's highest notarization, or nil if blocks of the collection get no receipts before
// their commit is synced. Like ReadCertifiedHeaders, it may run beside the machine.
func ReadNotarization(store kv.Store, directory *ledger.Directory, collection *ledger.Collection) (*wire.Votes, error) {
	if len(collection.Committee) > 1 || !directory.GetApprovedFormat().GetRules().DeliversByFinalization {
		return nil, nil
	}
	record := &wire.VotingRecord{}
	_, err := recordReader{flushedRecords{store}, directory.Parameters, collection}.readOptional(keyVotingRecord, record)
	return record.Notarization, err
}

// findEpochProof returns the proof of the first epoch that ends from firstHeight through lastHeight, or nil.
func (s *logStore) findEpochProof(firstHeight, lastHeight uint64) (*wire.Blocks, error) {
	for epoch := uint32(0); ; epoch++ {
		if end, proof, err := s.readEpochEnd(epoch, lastHeight); end == nil || end.Height >= firstHeight {
			return proof, err
		}
	}
}
