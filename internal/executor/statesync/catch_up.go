package statesync

import (
	"fmt"
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

const (
	// A snapshot is abandoned after minFailureCount failures of one part, one more for each peer, and one more for
	// each costPerFailure of its cost. A peer may have to pass all later keys in order to read one chunk.
	minFailureCount, costPerFailure = 1, 64 << 20
	// After maxSnapshotAttempts abandoned snapshots in a row, a transfer copies every record instead, or turns to another base.
	maxSnapshotAttempts = 3
	// A snapshot above maxCheapSnapshotCost must be minSnapshotSavingFactor times smaller than the records that it stands for.
	// Those follow anyway, and a peer reads them in sequence, whereas it reads a snapshot's values at random.
	maxCheapSnapshotCost, minSnapshotSavingFactor = 32 << 20, 4
	// snapshotRetryDelay lets the stable checkpoint arrive that has replaced an abandoned snapshot.
	snapshotRetryDelay = 250 * time.Millisecond
)

// CatchUp is a transfer from the stored progress to a stable checkpoint.
type CatchUp struct {
	// Stored is the progress, and StoredLogCost the cost of the log through it.
	Stored        *wire.ChainPoint
	StoredLogCost uint64
	// CheckpointHeight is the height whose digest Sink certifies.
	CheckpointHeight uint64
	Sink             RecordSink
	// LacksGenesis limits the transfer to a checkpoint with a base.
	LacksGenesis bool
	// GetLatestCheckpoint returns the height of the current stable checkpoint, and a sink that certifies its digest.
	// That is nil if the executor lacks the checkpoint's key epoch.
	GetLatestCheckpoint func() (height uint64, sink RecordSink)
	// CheckReaders tells done whether the stable checkpoints of all readers are consistent with an installation of base.
	CheckReaders func(base *wire.Snapshot, done func(havePassed bool))
}

// isOutdated reports whether a later checkpoint is stable by now.
func (c CatchUp) isOutdated() bool {
	height, _ := c.GetLatestCheckpoint()
	return height > c.CheckpointHeight
}

// FetchState copies the checkpoint's record, then the snapshot that it certifies if that saves work and fits, and then the
// records after the snapshot or after the progress. If no peer supplies the snapshot, or a later one replaces
// the transfer, it calls done without a commit, and the caller must start again with its latest checkpoint.
func (r *Replica) FetchState(c CatchUp, done func(isCommitted bool)) {
	r.isFetching, r.isOutdated = true, c.isOutdated
	r.finishCatchUp = func(isCommitted bool) {
		r.isFetching, r.isSearching, r.transferCost, r.survey, r.replaceableLogCost = false, false, nil, nil, 0
		r.hasUsedStepList = r.hasUsedStepList && !isCommitted
		done(isCommitted)
	}
	r.probeCheckpoint(c, storeReports{})
}

// probeCheckpoint fetches the checkpoint's record, and continues with or without its snapshot. The snapshot must fit beside the
// certified missing cost of all collections. The sender's store cost also covers genesis tables and replies of format 1, but
// is unverified. While too few of reports fit, the other peers are asked too.
func (r *Replica) probeCheckpoint(c CatchUp, reports storeReports) {
	probe := &scheduleSink{spanSink: spanSink{RecordSink: c.Sink}}
	r.fetchRecords(recordSpan{baseHeight: c.CheckpointHeight - 1, lastHeight: c.CheckpointHeight}, probe, reports.senders, func(transfer *recordTransfer) {
		r.findStepCrossing(c, probe, func() {
			if probe.schedule.GetCertified().GetBase() != nil || c.LacksGenesis || r.scope.getBase() != nil {
				r.continueFromBase(c, probe.schedule)
			} else {
				r.continueFromGenesis(c, probe, transfer, reports)
			}
		})
	})
}

// continueFromGenesis is the rest of probeCheckpoint for a collection without a base. transfer has filled probe.
func (r *Replica) continueFromGenesis(c CatchUp, probe *scheduleSink, transfer *recordTransfer, reports storeReports) {
	store := r.scope.store
	r.transferCost = &transferCost{logCost: r.estimateMissingCost(c, probe), initialLogBytes: store.MeasureLogBytes(r.scope.getID()), isCertified: true}
	certified := probe.schedule.GetCertified()
	if r.suppliedHeight != 0 && r.suppliedHeight != certified.GetHeight() {
		r.abandonedCount, r.suppliedHeight = 0, 0 // The peers did supply the earlier snapshot, until this one replaced it.
	}
	if !r.hasExhaustedAttempts() {
		r.replaceableLogCost = probe.schedule.GetLogCost()
	}
	installedHeight := r.scope.getInstalledHeight()
	isSmaller := c.Stored.Height < r.scope.collection.GetFirstHeight() || c.StoredLogCost+certified.GetCost() < certified.GetLogCost()
	missingCost, laterCost := r.transferCost.logCost, probe.schedule.GetLogCost()-certified.GetLogCost()
	isSmaller = isSmaller && !savesTooLittle(certified, missingCost-min(missingCost, laterCost))
	// The history before a snapshot would follow the steps in the value log, and stay until a base has passed all of them.
	if certified.GetHeight() <= max(c.Stored.Height, installedHeight) || !isSmaller || r.crossesStep || r.hasExhaustedAttempts() {
		r.skipSnapshot(c)
		return
	}
	r.scope.awaitMissingCost(func() {
		logCost, snapshotCost, writtenBytes := r.scope.measureMissingCost()
		hasSpace := store.HasSpaceForSnapshot(certified, logCost+snapshotCost+records.ConvertBytesToCost(writtenBytes))
		missingStoreCost := transfer.senderStoreCost - min(transfer.senderStoreCost, r.scope.measureStoreCost())
		reports.addReport(transfer.lastSender, store.HasSpaceForSnapshot(certified, missingStoreCost))
		switch {
		case hasSpace && len(reports.fittingSenders) >= r.scope.countRequiredReports():
			r.fetchSnapshot(c, certified, r.retryAfterAbandonment)
		case hasSpace && len(reports.senders) < len(r.scope.peers):
			r.probeCheckpoint(c, reports)
		default:
			r.replaceableLogCost = 0
			r.skipSnapshot(c)
		}
	})
}

// savesTooLittle reports whether certified would delay the records before it, which have replacedCost, by more than it is worth.
func savesTooLittle(certified *wire.Snapshot, replacedCost uint64) bool {
	return certified.GetCost() > maxCheapSnapshotCost && minSnapshotSavingFactor*certified.GetCost() > replacedCost
}

// continueFromBase continues in a collection with a base, before which the peers may have nothing.
// It reserves no space, since the cost of the log includes the deleted blocks.
func (r *Replica) continueFromBase(c CatchUp, schedule *wire.SnapshotSchedule) {
	r.transferCost = &transferCost{}
	certified, installed := schedule.GetCertified(), r.scope.getBase()
	switch {
	case installed != nil && installed.Height == schedule.GetPending().GetHeight():
		// After a restore, the checkpoint that certifies the installed base is yet to come.
		r.skipSnapshot(c)
	case certified.GetBase() == nil || certified.Height < installed.GetHeight():
		r.retryTimer.Reset(snapshotRetryDelay)
	case certified.Height == installed.GetHeight() || !c.LacksGenesis && c.Stored.Height >= certified.Height && r.scope.getHistoryGap() == nil:
		r.skipSnapshot(c)
	case len(r.scope.peers) == 0:
		r.startOriginSearch(c, certified)
	default:
		r.continueFromOldestOrigin(c, certified)
	}
}

// hasExhaustedAttempts reports whether no peer is likely to supply the certified snapshot.
func (r *Replica) hasExhaustedAttempts() bool {
	return r.abandonedCount >= maxSnapshotAttempts || len(r.scope.peers) == 0
}

func (r *Replica) retryAfterAbandonment(*partTransfer) {
	r.abandonedCount++
	r.retryTimer.Reset(snapshotRetryDelay)
}

// skipSnapshot fetches every missing record, after it has freed the space of any snapshot that was never installed.
func (r *Replica) skipSnapshot(c CatchUp) {
	span := recordSpan{c.Stored.Height, c.CheckpointHeight, c.Stored.Digest}
	if installedHeight := r.scope.getInstalledHeight(); c.Stored.Height < installedHeight && installedHeight < c.CheckpointHeight {
		// A crash came between the installation and the commit.
		span = recordSpan{baseHeight: installedHeight, lastHeight: c.CheckpointHeight}
	}
	removeAbandoned := func() error { return r.scope.store.RemoveReceivedSnapshots(r.scope.getID(), c.CheckpointHeight) }
	r.scope.runJob(removeAbandoned, func() { r.fetchLastRecords(c, span, c.StoredLogCost, c.Sink) })
}

// estimateMissingCost returns the cost of the blocks from the progress to the checkpoint that probe has read. Batches
// of format 1 count with their whole size.
func (r *Replica) estimateMissingCost(c CatchUp, probe *scheduleSink) uint64 {
	logCost := probe.schedule.GetLogCost()
	if r.scope.collection.Format == ledger.Format1 && c.StoredLogCost == 0 {
		return logCost + snapshot.ComputeMaxFormat1Discount(r.scope.directory.Parameters, &probe.header, logCost)
	}
	return max(logCost, c.StoredLogCost) - c.StoredLogCost
}

// fetchSnapshot completes the transfer from certified, or abandons it. It then calls handleAbandonment, unless no peer has refused a base.
func (r *Replica) fetchSnapshot(c CatchUp, certified *wire.Snapshot, handleAbandonment func(*partTransfer)) {
	logger := r.scope.env.Logger().With("collection", r.scope.collection.Name, "height", certified.Height)
	logger.Info("fetching a snapshot", "cost", certified.Cost)
	r.transferCost.snapshotCost = certified.Cost
	r.scope.startReservingSpace()
	sink := &installingSink{RecordSink: c.Sink, stored: c.Stored}
	maxFailureCount := len(r.scope.peers) + minFailureCount + int(certified.Cost/costPerFailure)
	var transfer *partTransfer
	transfer = r.fetchParts(certified.Height, maxFailureCount, func(list records.ChunkList) (_ chunkReceiver, err error) {
		sink.receiver, err = r.scope.store.NewSnapshotReceiver(r.scope.getID(), certified, list)
		return sink.receiver, err
	}, func(isComplete bool) {
		if isComplete {
			logger.Info("fetched a snapshot")
			r.fetchLastRecords(c, recordSpan{baseHeight: certified.Height, lastHeight: c.CheckpointHeight}, certified.LogCost, sink)
			return
		}
		logger.Info("abandoned a snapshot")
		if sink.receiver != nil {
			r.suppliedHeight = certified.Height
		}
		// Timeouts do not show that the peers lack a base.
		if certified.Base != nil && !r.isSearching && len(transfer.refusingPeers) == 0 {
			r.retryTimer.Reset(snapshotRetryDelay)
			return
		}
		handleAbandonment(transfer)
	})
	if r.isSearching && len(r.scope.peers) > 0 {
		transfer.startTableRecovery(func(chunkIndex int, copies [][]byte, faultBound int) (map[int][]byte, error) {
			return sink.receiver.CombineTableCopies(chunkIndex, copies, faultBound)
		})
	}
}

// fetchLastRecords completes the transfer with span, before which the log has baseLogCost.
func (r *Replica) fetchLastRecords(c CatchUp, span recordSpan, baseLogCost uint64, sink RecordSink) {
	var watch *replacementWatch
	finish := func(*recordTransfer) {
		watch.stop()
		r.resetAttempts()
		removeAbandoned := func() error { return r.scope.store.RemoveReceivedSnapshots(r.scope.getID(), span.lastHeight) }
		r.scope.runJob(removeAbandoned, func() { r.finishCatchUp(true) })
	}
	if r.crossesStep {
		r.fetchSteps(span, sink, finish)
		return
	}
	transfer := r.fetchRecords(span, sink, nil, finish)
	if transfer.resumesFromStore = true; r.replaceableLogCost > 0 {
		watch = r.watchForReplacement(c, transfer, baseLogCost)
		abandon := transfer.abandon
		transfer.abandon = func() {
			watch.stop()
			abandon()
		}
	}
}

func (r *Replica) fetchRecords(span recordSpan, sink RecordSink, avoidedPeers []ledger.NodeID, done func(finished *recordTransfer)) *recordTransfer {
	t := &recordTransfer{scope: r.scope, priority: fetch.PriorityCatchUp, span: span, sink: sink, runPageJob: r.scope.runJob, avoidedPeers: avoidedPeers}
	t.done = func() { done(t) }
	// A step list does not show that the peers can still read each record, whereas the survey of the next attempt does.
	followsStepList := r.hasUsedStepList
	t.isObsolete = func() bool {
		return t.isPrunedAtPeer && (r.isSearching || r.isOutdated()) || followsStepList && len(t.lackingPeers) == len(r.scope.peers)
	}
	t.abandon = func() { r.retryTimer.Reset(snapshotRetryDelay) }
	t.startFetching()
	return t
}

// scheduleSink reads the header and schedule of a span's lowest record, and stores nothing.
type scheduleSink struct {
	spanSink
	header   wire.Header
	schedule *wire.SnapshotSchedule
	// retention is nil if the collection has never had a retention of versions.
	retention *wire.VersionRetention
}

func (s *scheduleSink) StoreRecord(encoded []byte, _ ledger.Hash) (*wire.ChainPoint, error) {
	record, err := s.decodeRecord(encoded)
	if err == nil && ledger.DecodeFormat(s.header.FormatVersion).GetRules().HasVersionRetention {
		s.retention = s.header.VersionRetention
	}
	return &wire.ChainPoint{Digest: record.PreviousDigest}, err
}

func (s *scheduleSink) decodeRecord(encoded []byte) (*wire.BlockRecord, error) {
	record := &wire.BlockRecord{}
	if record.UnmarshalVT(encoded) != nil || ledger.DecodeHeaderFields(&s.header, record.Header) != nil {
		return record, fmt.Errorf("a certified block record of %d bytes cannot be decoded", len(encoded))
	}
	s.schedule = record.Snapshots
	return record, nil
}

// installingSink installs a received snapshot before it commits the records after it.
type installingSink struct {
	RecordSink
	receiver *records.SnapshotReceiver
	// parent is that of the last stored record, and finally the snapshot's block.
	stored, parent *wire.ChainPoint
}

func (s *installingSink) StoreRecord(encoded []byte, digest ledger.Hash) (_ *wire.ChainPoint, err error) {
	s.parent, err = s.RecordSink.StoreRecord(encoded, digest)
	return s.parent, err
}

func (s *installingSink) CommitRecords() error {
	if err := s.receiver.Install(s.stored, s.parent.Digest); err != nil {
		return err
	}
	return s.RecordSink.CommitRecords()
}
