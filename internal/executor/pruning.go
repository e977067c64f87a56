package executor

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/executor/export"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// A certified base replaces the blocks before it only once nothing in the company can read them again. The readers are the
// collection itself and its dependents, on every shard. Each needs a stable checkpoint after which it cannot read below the base.
// See journal/version-retention.md.

const (
	siblingPollPeriod = 500 * time.Millisecond
	// An installation waits for the retention divided by installDelayDivisor, so that a restore can still go back that far.
	installDelayDivisor = 8
)

// pruner is a pipeline's progress toward installing one base.
type pruner struct {
	// readers holds the dependents, and last the pipeline itself. waiters are the pipelines that wait for this one as a reader.
	readers, waiters []*pipeline
	// unfinishedAdditions names the collections that the company has yet to join, and that may read any version.
	unfinishedAdditions []string
	// siblingCheckpoints holds, by shard, the stable checkpoints that the company's other clusters have proved.
	siblingCheckpoints map[int]ledger.Checkpoint
	// baseCheckCount is the number of calls of checkReadersOfBase that wait for siblingCheckpoints.
	baseCheckCount int
	// pollTimer runs after a request to the siblings, and pauseTimer between two steps of the installer.
	pollTimer, pauseTimer node.Timer
	hasJob                bool
	// delayTimer runs once every shard and dependent has passed the base at delayedHeight. It outlasts a state transfer.
	delayTimer    node.Timer
	delayedHeight uint64
	pruningRound
}

type pruningRound struct {
	// target is nil if there is no base to install. The checkpoint at certifiedHeight has its root.
	target          *wire.Snapshot
	certifiedHeight uint64
	// The readers before readerIndex have passed the target. The next one's stable checkpoint at checkedHeight has if hasPassed is set.
	readerIndex   int
	checkedHeight uint64
	hasPassed     bool
	// passedHeight is then that of its earliest block that is known to have passed. readerHeights has those of the earlier dependents.
	passedHeight  uint64
	readerHeights []*wire.ReaderHeight
	// isDeferred is the last result of export.IsBaseDeferred. A later base then replaces the target.
	isDeferred bool
	// isReadByRemoved is the last result of canRemovedMembersRead.
	isReadByRemoved bool

	installer      *records.BaseInstaller
	failedRevision uint64
}

// isObsolete reports whether a later base replaces the target. Readers that lag must still pass the target, or they might never pass
// any base. But one that cannot read the collection waits for the target's timestamp, which a corrected clock may not reach for years.
func (s *pruner) isObsolete(later *wire.Snapshot) bool {
	return s.isDeferred || s.readerIndex < len(s.readers) && later.Base.TimestampNs < s.target.Base.TimestampNs
}

// advancePruning starts the next step toward the installation of the last certified base.
func (p *pipeline) advancePruning() {
	s, certified := &p.pruner, p.progress.schedule.GetCertified()
	if certified.GetBase() == nil || s.hasJob || s.pauseTimer.IsRunning() || p.replica.IsFetching() || !p.hasGenesis {
		return
	}
	if len(s.unfinishedAdditions) > 0 {
		// Only the release of a fetched base remains, which deletes no version.
		if !p.lacksNeededHistory() {
			return
		}
		certified = p.worker.getBase()
	}
	if s.target == nil || certified.Height > s.target.Height && s.isObsolete(certified) {
		if height := p.worker.getBase().GetHeight(); certified.Height < height || certified.Height == height && !p.lacksNeededHistory() {
			return
		}
		// A fetched base is released first. The readers may not pass a later one for a long time.
		if s.target == nil && p.lacksNeededHistory() {
			certified = p.worker.getBase()
		}
		s.pruningRound = pruningRound{target: certified, certifiedHeight: p.progress.scheduleHeight}
	}
	for s.readerIndex < len(s.readers) {
		reader := s.readers[s.readerIndex]
		isExempt := reader != p && reader.isUnstartable()
		if reader == p && p.awaitsBackupWindow() || !isExempt && !p.checkReader(reader) {
			if !slices.Contains(reader.pruner.waiters, p) {
				reader.pruner.waiters = append(reader.pruner.waiters, p)
			}
			return
		}
		if reader != p {
			passed := &wire.ReaderHeight{Reader: uint64(reader.worker.collection.ID), Height: s.passedHeight, BaseHeight: s.target.Height}
			s.readerHeights = append(s.readerHeights, passed)
		}
		s.readerIndex, s.checkedHeight, s.passedHeight, s.hasPassed, s.isReadByRemoved = s.readerIndex+1, 0, 0, false, false
		s.pollTimer.Stop()
	}
	if !p.transfers.AwaitRevisionAfter(s.failedRevision) {
		p.startInstallationStep()
	}
}

// awaitsBackupWindow runs once the dependents have passed the target. It reports whether a recent backup of another store
// may still precede that or the target itself, and starts the wait if needed. The start is stored, so a restart neither repeats nor ends the wait.
func (p *pipeline) awaitsBackupWindow() bool {
	s, w := &p.pruner, p.worker
	switch {
	case s.target.Height == w.getBase().GetHeight():
		return false
	case s.delayedHeight == s.target.Height:
		return s.delayTimer.IsRunning()
	case p.storedCheckpointHeight < s.certifiedHeight || !p.checkSiblings(p, s.certifiedHeight):
		return true
	}
	height, lastHeight, now := s.target.Height, p.progress.height, p.env.Now()
	var delay time.Duration
	s.hasJob = true
	p.runRepeatableJob(func() error {
		last, err := w.loadRecordWithoutWrites(lastHeight)
		if err != nil {
			return err
		}
		passedAt, err := w.store.MarkBasePassed(uint64(w.collection.ID), height, now)
		windowSeconds := min(last.ParsedHeader.VersionRetention.GetSeconds()/installDelayDivisor, math.MaxInt32)
		delay = time.Duration(windowSeconds)*time.Second - now.Sub(passedAt)
		return err
	}, func(failedRevision uint64) {
		if s.hasJob = false; failedRevision != 0 {
			s.pauseTimer.Reset(siblingPollPeriod)
			return
		}
		s.delayedHeight = height
		s.delayTimer.Reset(max(delay, 0))
	})
	return true
}

// checkSiblings reports whether reader has a stable checkpoint at height or later on every other shard, and otherwise asks those.
func (p *pipeline) checkSiblings(reader *pipeline, height uint64) bool {
	shards := reader.listShardsBefore(height)
	if len(shards) > 0 && !p.pruner.pollTimer.IsRunning() {
		p.pruner.pollTimer.Reset(siblingPollPeriod)
		reader.requestCheckpoints(shards)
	}
	return len(shards) == 0
}

// isUnstartable reports whether the collection has no block and can never get one. It then reads nothing, and has no checkpoint to wait for.
func (p *pipeline) isUnstartable() bool {
	w := p.worker
	return max(p.progress.height, p.inbox.checkpoint.Height, p.inbox.next-1) < w.collection.GetFirstHeight() && w.directory.IsUnstartable(w.collection, w.cluster.Company)
}

// checkReader reports whether reader has passed the target on every shard, and otherwise starts to find out.
func (p *pipeline) checkReader(reader *pipeline) bool {
	s := &p.pruner
	if s.hasPassed {
		return p.checkSiblings(reader, s.checkedHeight)
	}
	if height := reader.storedCheckpointHeight; height > s.checkedHeight && (reader != p || height >= s.certifiedHeight) {
		target, lastHeight, hasPassed, isDeferred, isReadByRemoved := s.target, p.progress.height, false, false, false
		precedingHeight := min(p.tagHistory.findPrecedingHeight(reader.worker.collection.ID, height), lastHeight)
		sighting, passedHeight := p.tagHistory.findFirstSighting(reader.worker.collection.ID, target.Base.Height), height
		s.hasJob, s.checkedHeight = true, height
		p.runRepeatableJob(func() error {
			header, err := reader.worker.loadHeaderWithVector(height)
			if err != nil {
				return err
			}
			last, err := p.worker.loadRecordWithoutWrites(lastHeight)
			if w := p.worker; err == nil && reader == p {
				isDeferred, err = export.IsBaseDeferred(w.store, w.directory, w.collection, last.ParsedHeader, target)
			}
			isReadByRemoved = err == nil && reader != p && p.worker.canRemovedMembersRead(header, last.ParsedHeader)
			if err == nil && !isDeferred {
				hasPassed, err = p.worker.hasPassedBase(header, last.ParsedHeader, precedingHeight, target)
			}
			if hasPassed && sighting.readerHeight < height && p.worker.hasPassedAtSighting(reader.worker, last.ParsedHeader, sighting) {
				passedHeight = sighting.readerHeight
			}
			return err
		}, func(uint64) {
			s.hasJob, s.hasPassed, s.isDeferred, s.isReadByRemoved = false, hasPassed, isDeferred, isReadByRemoved
			s.passedHeight = passedHeight
			p.advance()
		})
	}
	return false
}

// hasPassedBase reports whether no descendant of a reader's header reads this collection below base. last is the header
// of this collection's last stored block, and its stored block at precedingHeight is known to precede header.
func (w *worker) hasPassedBase(header, last *ledger.Header, precedingHeight uint64, base *wire.Snapshot) (bool, error) {
	if ledger.CollectionID(header.Collection) == w.collection.ID {
		return w.getBase().GetHeight() == base.Height || header.GetLogSeconds() >= base.LogSeconds+header.VersionRetention.GetSeconds()/installDelayDivisor, nil
	}
	if w.hasEntryAfterBase(header, base) {
		return true, nil
	}
	if precedingHeight < base.Base.Height || !w.mayHavePassedBase(header, last, base) {
		return false, nil
	}
	return w.isUnreadableAfter(header, last, precedingHeight)
}

// hasEntryAfterBase reports whether the vector of a dependent's header has reached the scheduling of base. Vectors never decrease.
func (w *worker) hasEntryAfterBase(header *ledger.Header, base *wire.Snapshot) bool {
	position, _ := header.GetVector().FindPosition(w.collection.ID)
	return position >= base.Base.Position
}

// mayHavePassedBase is hasPassedBase for a dependent, with only the timestamps as evidence of the order of the two logs.
// The deletion does not rely on those. It waits for them because a restore accepts the dependent's checkpoint by them.
func (w *worker) mayHavePassedBase(header, last *ledger.Header, base *wire.Snapshot) bool {
	return w.hasEntryAfterBase(header, base) || isAfterScheduling(header, header, last, base) && !w.mayBeReadAfter(header, last)
}

// hasPassedAtSighting reports whether the block of reader with sighting, which may be the zero value, is stored and has passed
// the bases that were scheduled before the tagged checkpoint. A restore can then resume from before the reader's last checkpoint.
func (w *worker) hasPassedAtSighting(reader *worker, last *ledger.Header, sighting tagSighting) bool {
	if sighting.readerHeight == 0 {
		return false
	}
	header, err := reader.loadHeaderWithVector(sighting.readerHeight)
	if err != nil {
		return false
	}
	isUnreadable, err := w.isUnreadableAfter(header, last, sighting.sourceHeight)
	return err == nil && isUnreadable
}

// isUnreadableAfter reports whether mayBeReadAfter is false both for last and for this collection's block at precedingHeight.
func (w *worker) isUnreadableAfter(header, last *ledger.Header, precedingHeight uint64) (bool, error) {
	if w.mayBeReadAfter(header, last) {
		return false, nil
	}
	preceding, err := w.loadRecordWithoutWrites(precedingHeight)
	return err == nil && !w.mayBeReadAfter(header, preceding.ParsedHeader), err
}

// mayBeReadAfter reports whether a descendant of a dependent's header can read this collection at a position that is not recent.
// Only the voters that know of a removal or a closure refuse a read, and only this company's are known not to lag.
func (w *worker) mayBeReadAfter(header, last *ledger.Header) bool {
	members := header.ListOrderingMembers(w.cluster.Company)
	if !slices.Contains(header.Dependencies, w.collection.ID) {
		dependent := w.directory.FindCollection(ledger.CollectionID(header.Collection))
		willAdopt := dependent.IsFoundingSubsetOf(w.collection) || header.GetRules().AdoptsAfterRemoval && w.collection.IsLargerThan(members)
		return len(members) > ledger.MinOmittingQuorum && last.IsSharedBy(members) && willAdopt
	}
	return last.IsSharedBy(members) || w.canRemovedMembersRead(header, last)
}

// canRemovedMembersRead reports whether the members that this collection has omitted can commit a read of it in the dependent
// of header. A later removal from the dependent can make any three of them its quorum. Those that a split names end its reads while they are members.
func (w *worker) canRemovedMembersRead(header, last *ledger.Header) bool {
	unawareCount := 0
	for _, company := range header.ListOrderingMembers(w.cluster.Company) {
		isOmitted := func(change *ledger.MembershipChange) bool {
			return w.collection.HasMember(company) && change.Omits(w.collection, company)
		}
		isAware := header.SeparatesMembers(w.collection.ID, w.cluster.Company, company)
		if !isAware && (last.HasRemoved(company) || slices.ContainsFunc(w.collection.ListMembershipChanges(), isOmitted)) {
			unawareCount++
		}
	}
	return unawareCount >= ledger.MinOmittingQuorum && slices.Contains(header.Dependencies, w.collection.ID)
}

func (w *worker) getBase() *wire.Snapshot { return w.store.GetBase(uint64(w.collection.ID)) }

func (w *worker) loadHeaderWithVector(height uint64) (*ledger.Header, error) {
	record, err := w.loadRecordWithoutWrites(height)
	if err != nil {
		return nil, err
	}
	header := record.ParsedHeader
	if header.HasVector() {
		return header, nil
	}
	baseHeight, _ := header.GetVectorBase()
	if record, err = w.loadRecordWithoutWrites(baseHeight); err != nil {
		return nil, err
	}
	return header, header.ResolveVector(record.ParsedHeader)
}

// listShardsBefore returns the other shards that have not proved a stable checkpoint at height or later.
func (p *pipeline) listShardsBefore(height uint64) (shards []int) {
	for shard := range p.worker.directory.ShardCount {
		if shard != p.worker.cluster.Shard && p.pruner.siblingCheckpoints[shard].Height < height {
			shards = append(shards, shard)
		}
	}
	return shards
}

func (p *pipeline) sendToExecutors(body *wire.ExecutorMessage, executors ...ledger.NodeID) {
	p.env.Send(&wire.Message{Collection: uint64(p.worker.collection.ID), Body: &wire.Message_Executor{Executor: body}}, executors...)
}

func (p *pipeline) requestCheckpoints(shards []int) {
	for _, shard := range shards {
		executors := p.worker.directory.ListExecutors(ledger.ClusterID{Company: p.worker.cluster.Company, Shard: shard})
		p.sendToExecutors(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_HeightRequest{HeightRequest: &wire.HeightRequest{}}}, executors...)
	}
}

// handleSiblingHeights reports whether message is another shard's request for the stable checkpoint or an answer, and then processes it.
func (p *pipeline) handleSiblingHeights(from ledger.NodeID, message *wire.ExecutorMessage) (isHandled bool) {
	w, cluster := p.worker, from.Cluster()
	switch {
	case cluster == w.cluster:
		return false
	case message.GetHeightRequest() != nil:
		report := &wire.HeightReport{Checkpoint: p.inbox.checkpoint.Proof}
		p.sendToExecutors(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_HeightReport{HeightReport: report}}, from)
	case message.GetHeightReport() == nil:
		return false
	case len(p.pruner.waiters) > 0, p.pruner.baseCheckCount > 0:
		known := p.pruner.siblingCheckpoints[cluster.Shard]
		checkpoint, err := w.directory.AdvanceCheckpoint(w.collection.ID, cluster, known, message.GetHeightReport().Checkpoint)
		if err != nil {
			// The other cluster may have new keys before this node has its update.
			p.env.Logger().Debug("ignored another shard's checkpoint", "peer", from, "cause", err)
		} else if checkpoint.Height > known.Height {
			p.pruner.siblingCheckpoints[cluster.Shard] = checkpoint
			p.notifyPruners()
		}
	}
	return true
}

// notifyPruners runs after a stable checkpoint of this collection on any shard.
func (p *pipeline) notifyPruners() {
	waiters := p.pruner.waiters
	p.pruner.waiters = nil
	for _, waiter := range waiters {
		waiter.advancePruning()
	}
}

func (p *pipeline) startInstallationStep() {
	s, start := &p.pruner, p.env.Now()
	round, isComplete := s.pruningRound, false
	var changeError error
	s.hasJob = true
	p.runRepeatableJob(func() (err error) {
		// Version 0.3.0 may have computed the target from an index that exposed replaced records.
		if isComplete, err = p.worker.runInstallationStep(&round); errors.Is(err, records.ErrChunkChanged) {
			changeError, err = err, records.ErrNoSnapshot
		}
		return err
	}, func(failedRevision uint64) {
		if changeError != nil {
			p.env.Logger().Error("cannot install a base; waiting for the next one", "collection", p.worker.collection.Name, "cause", changeError)
		}
		s.hasJob, s.failedRevision, s.installer = false, failedRevision, nil
		switch {
		case failedRevision != 0:
			// The target is not computed yet, or a later one has replaced it.
			if p.progress.schedule.Certified.Height > s.target.Height {
				s.pruningRound = pruningRound{}
			}
		case isComplete:
			p.env.Logger().Info("installed a base", "collection", p.worker.collection.Name, "position", s.target.Position, "cost", s.target.Cost)
			s.pruningRound = pruningRound{}
		default:
			// The installation takes at most half of a core.
			s.installer = round.installer
			s.pauseTimer.Reset(min(max(p.env.Now().Sub(start), 0), siblingPollPeriod))
		}
		p.advance()
	})
}

// runInstallationStep only releases a base that a state transfer has installed.
func (w *worker) runInstallationStep(round *pruningRound) (isComplete bool, err error) {
	id := uint64(w.collection.ID)
	switch {
	case w.getBase().GetHeight() == round.target.Height:
		return true, w.store.ReleaseBase(id, round.target.Height, round.readerHeights)
	case round.installer == nil:
		round.installer, err = w.store.NewBaseInstaller(id, round.target, round.readerHeights...)
		return false, err
	default:
		return round.installer.RunStep()
	}
}

// lacksNeededHistory reports whether a state transfer has installed a base that a reader may not have passed yet.
// The executor is then not ready, so that the operator keeps the disks of the peers that still have that history.
func (p *pipeline) lacksNeededHistory() bool {
	return p.worker.getBase().GetHeight() > p.worker.store.GetReleasedHeight(uint64(p.worker.collection.ID))
}

// listPruningBlockers returns CollectionStatus.RetentionBlockers.
func (p *pipeline) listPruningBlockers() (names []string) {
	s := &p.pruner
	if certified := p.progress.schedule.GetCertified(); len(s.unfinishedAdditions) > 0 && certified.GetBase() != nil && !p.lacksNeededHistory() {
		return []string{fmt.Sprintf(`the unfinished addition to %q; run "cordon collection join" with --exports or --abandon, and update the nodes`, s.unfinishedAdditions)}
	}
	if s.isDeferred {
		return []string{"the export for an added member"}
	}
	// Each base waits for a while. That is a problem once the next one is certified.
	isOverdue := p.progress.schedule.GetCertified().GetHeight() > s.target.GetHeight() || p.lacksNeededHistory()
	if s.target == nil || s.readerIndex == len(s.readers) || !isOverdue || s.delayTimer.IsRunning() {
		return nil
	}
	reader := s.readers[s.readerIndex]
	if !s.hasPassed && s.isReadByRemoved {
		return []string{"the removed members that can read them in " + reader.worker.collection.Name + "; remove them from that collection too, or close it"}
	}
	awaitedHeight := s.checkedHeight
	if reader == p && s.delayedHeight != s.target.Height && p.storedCheckpointHeight >= s.certifiedHeight && !p.lacksNeededHistory() {
		awaitedHeight = s.certifiedHeight
	} else if !s.hasPassed {
		return []string{"a checkpoint of " + reader.worker.collection.Name}
	}
	for _, shard := range reader.listShardsBefore(awaitedHeight) {
		names = append(names, fmt.Sprintf("%s on shard %d", reader.worker.collection.Name, shard))
	}
	return names
}
