package orderer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// maxScannedHeaders bounds the search for each shard's last batch.
const maxScannedHeaders = 1 << 14

// newFlushedStore returns a logStore that can only read records, and needs no event loop.
func newFlushedStore(store kv.Store, parameters ledger.Parameters, collection *ledger.Collection) *logStore {
	return &logStore{recordReader: recordReader{flushedRecords{store}, parameters, collection}, records: store}
}

// ReportCollection describes what the store of the orderer self holds of collection. It may run beside the machine.
func ReportCollection(store kv.Store, directory *ledger.Directory, self ledger.NodeID, collection *ledger.Collection) (*wire.CollectionReport, error) {
	s := newFlushedStore(store, directory.Parameters, collection.CopyWithoutRestarts())
	tip, err := s.readCompleteTip()
	if err != nil {
		return nil, err
	}
	report := &wire.CollectionReport{Collection: uint64(collection.ID), Height: tip.Height, Position: tip.GetLastPosition(), Header: tip.Encoded, Horizon: s.horizon}
	if tip.Height >= collection.GetFirstHeight() {
		if report.Attestations, err = s.readAttestations(tip.Height); err != nil {
			return nil, err
		}
	}
	if report.Checkpoints, err = s.sampleCheckpoints(tip.Height); err != nil {
		return nil, err
	}
	// A shared log restarts only with a closure, whose plan also needs the reports of the dependents.
	if !tip.HasOneSeat() && !slices.ContainsFunc(directory.Collections, func(c *ledger.Collection) bool { return c.FindSoleClosure() != nil }) {
		return report, nil
	}
	record := &wire.VotingRecord{}
	found, err := s.readOptional(keyVotingRecord, record)
	report.HasVotes = found && !record.Recovering && !record.Copied && (record.Voter == 0 || ledger.NodeID(record.Voter) == self)
	seatShard, seatErr := s.findSeatShard(tip, self.Cluster().Company)
	report.SeatShard = seatShard
	return report, errors.Join(err, seatErr, s.reportVectorBase(report, tip), s.reportRequiredHeights(report, tip, self.Cluster()), s.reportPendingHeights(report))
}

// readCompleteTip returns the last delivered block, or an error if an earlier one is missing.
func (s *logStore) readCompleteTip() (*ledger.Header, error) {
	height, heightErr := s.readLastHeight(keyAttestations)
	firstHeight, firstHeightErr := s.readHeight(keyFirstHeight)
	horizon, horizonErr := s.readHeight(keyHorizon)
	s.horizon = horizon
	if err := errors.Join(heightErr, firstHeightErr, horizonErr, s.loadDamagedHeights()); err != nil {
		return nil, err
	}
	if firstHeight > horizon || len(s.damagedHeights) > 0 {
		return nil, errors.New("the orderer lacks blocks that it has yet to fetch from its cluster")
	}
	return s.readHeader(height)
}

// sampleCheckpoints returns stable checkpoints through lastHeight. For any earlier height, one of them
// is lower by at most a checkpoint interval and an eighth of the distance to lastHeight. They include the earliest one at or above the horizon.
func (s *logStore) sampleCheckpoints(lastHeight uint64) (checkpoints []*wire.StableCheckpoint, _ error) {
	// A store of v0.2.0 has no history of checkpoints.
	current := &wire.StableCheckpoint{}
	if found, err := s.readOptional(keyCheckpoint, current); err != nil {
		return nil, err
	} else if found {
		checkpoints = append(checkpoints, current)
	}
	if s.horizon > s.collection.GetFirstHeight() {
		earliest, err := s.readEarliestCheckpoint(lastHeight)
		if err != nil {
			return nil, err
		}
		if earliest != nil {
			checkpoints = append(checkpoints, earliest)
		}
	}
	for height := lastHeight; height > 0; {
		entry, found, err := s.records.Get(s.buildKey(keyCheckpointHistory), height)
		if err != nil || !found {
			return checkpoints, err
		}
		checkpoint := &wire.StableCheckpoint{}
		if err := checkpoint.UnmarshalVT(entry.Value); err != nil {
			return nil, markInconsistent(err)
		}
		checkpoints, height = append(checkpoints, checkpoint), entry.Version-min(entry.Version, 1+(lastHeight-entry.Version)/8)
	}
	return checkpoints, nil
}

// readEarliestCheckpoint returns the lowest stable checkpoint from the horizon through lastHeight, or nil.
func (s *logStore) readEarliestCheckpoint(lastHeight uint64) (earliest *wire.StableCheckpoint, _ error) {
	err := s.scanRecords(keyCheckpointHistory, nil, func(entry kv.Entry) (bool, error) {
		if entry.Version < s.horizon || entry.Version > lastHeight {
			return entry.Version >= s.horizon, nil
		}
		earliest = &wire.StableCheckpoint{}
		if err := earliest.UnmarshalVT(entry.Value); err != nil {
			return false, markInconsistent(err)
		}
		return true, nil
	})
	return earliest, err
}

func (s *logStore) reportVectorBase(report *wire.CollectionReport, tip *ledger.Header) error {
	if tip.VectorDelta == nil {
		return nil
	}
	height, _ := tip.GetVectorBase()
	if height < s.collection.GetFirstHeight() {
		return nil // The directory has the join block.
	}
	header, headerErr := s.read(s.buildKey(keyCommit), height)
	attestations, err := s.readAttestations(height)
	report.VectorBase = &wire.Delivery{Header: header, Attestations: attestations}
	return errors.Join(headerErr, err)
}

// findSeatShard returns the shard that has the seat of company after tip.
func (s *logStore) findSeatShard(tip *ledger.Header, company ledger.CompanyID) (uint32, error) {
	for epoch := consensus.GetNextEpoch(tip); epoch > consensus.GetFirstEpoch(s.collection); epoch-- {
		end, _, err := s.readEpochEnd(epoch-1, tip.Height)
		if end == nil {
			return 0, errors.Join(err, fmt.Errorf("the store lacks the end of epoch %d", epoch-1))
		}
		if seat := end.Change.Seat; ledger.CompanyID(seat.GetCompany()) == company {
			return seat.Shard, nil
		}
	}
	return uint32(s.collection.FindFirstSeat(company).Cluster.Shard), nil
}

func (s *logStore) reportRequiredHeights(report *wire.CollectionReport, tip *ledger.Header, self ledger.ClusterID) error {
	heights := make([]uint64, s.parameters.ShardCount)
	report.RequiredHeights, heights[report.SeatShard] = heights, tip.Height
	if !tip.HasOneSeat() && !tip.HasLanes() {
		return nil // Without lanes, the voters of a shared collection hold every shard's batches.
	}
	// With lanes they still hold many, and each that is counted here needlessly can make a restore abandon blocks.
	readsContent := len(s.collection.Committee) > 1 && tip.GetRules().HasLanes && self.Shard == int(report.SeatShard)
	maxCount := uint64(maxScannedHeaders)
	switch {
	case readsContent && tip.HasLanes() && s.collection.FindSoleClosure() != nil:
		maxCount = tip.Height // The closure is pending, which is brief unless the log has stopped.
	case s.collection.LogRetention != nil:
		maxCount = ledger.BatchLifetimeBlocks / 2 // The machine may be deleting earlier ones.
	}
	for header, openCount := tip, len(heights)-1; openCount > 0 && header.Height >= s.collection.GetFirstHeight(); {
		// An earlier epoch may have had another seat.
		mayMoveSeat := header.EndsEpoch() && (!readsContent || ledger.CompanyID(header.Change.Seat.GetCompany()) == self.Company)
		isLast := mayMoveSeat || tip.Height-header.Height == maxCount || header.Height <= s.horizon && s.horizon > 1
		var content *wire.StoredBlock
		var err error
		if readsContent && !isLast && header.CountBytes() > 0 {
			if content, err = s.readContent(header, allSections); err != nil {
				return err
			}
		}
		for shard := range heights {
			isHeld := header.Sections[shard].ByteCount == 0 || content != nil && len(ledger.RemoteDigests(content.RemoteDigests).GetSection(shard)) == 0
			if heights[shard] == 0 && (isLast || !isHeld) {
				heights[shard] = header.Height
				openCount--
			}
		}
		if isLast {
			break
		}
		if header, err = s.readHeader(header.Height - 1); err != nil {
			return err
		}
	}
	return nil
}

func (s *logStore) reportPendingHeights(report *wire.CollectionReport) error {
	report.PendingHeights, report.StoredHeight = append([]uint64(nil), report.RequiredHeights...), report.Height
	return s.scanRecords(keyBlock, binary.BigEndian.AppendUint64(nil, report.Height+1), func(entry kv.Entry) (bool, error) {
		if entry.Version != versionBlockContent {
			return true, nil
		}
		var content wire.StoredBlock
		if err := content.UnmarshalVTUnsafe(entry.Value); err != nil {
			return false, markInconsistent(err)
		}
		header, err := s.parameters.ParseHeader(s.collection, content.Header)
		if err != nil {
			return false, markInconsistent(err)
		}
		report.StoredHeight = header.Height
		for shard := range report.PendingHeights {
			if header.EndsEpoch() || header.Sections[shard].ByteCount > 0 {
				report.PendingHeights[shard] = header.Height
			}
		}
		return true, nil
	})
}
