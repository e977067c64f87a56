package delivery

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// backupTimeout is how long a block waits for its attestations before the backup voters are asked.
	backupTimeout = 10 * time.Millisecond
	// demandTimeout is how long the primary source has to send a block that is needed.
	demandTimeout = 50 * time.Millisecond
	// lagTimeout is how much later than another voter the primary source may send a block.
	lagTimeout = 25 * time.Millisecond
	// demandTimeout and lagTimeout grow in proportion to a leader's period that exceeds busyPeriod, and at most double.
	busyPeriod = 16 * time.Millisecond
	// rotationPeriod lets a further source read stored blocks before it is replaced, however often a faulty one probes.
	rotationPeriod = time.Second
	// distrustPeriod is how long f further sources send after the primary one was late.
	distrustPeriod = 5 * time.Second
)

// follower receives the blocks of the epochs that another cluster of this company orders. Only
// the voter with its own index sends them, unless that one is disconnected or has been late.
//
// A voter can send a block as soon as it has attested it, so a block may arrive before its attestations.
type follower struct {
	*member
	deliverBlock func(*ledger.Header, []*wire.Signature)
	// primary is in the cluster that orders the next block to deliver. That may be this one.
	primary  ledger.NodeID
	sources  []ledger.NodeID
	receiver *stream.Receiver

	received receivedAttestations
	// attested holds the blocks after the delivered one that await bodies, or an earlier block's.
	attested blockQueue
	// unattested holds, by source index, that source's blocks after those.
	unattested       []blockQueue
	isAdvancing      bool
	attestationTimer node.Timer
	// requestedHeight is the last block whose attestations were requested.
	requestedHeight uint64
	backups         *backupSubscription

	demandTimer  node.Timer
	distrustedAt time.Time
	// rotationCount selects the further sources.
	rotationCount int
	rotatedAt     time.Time
	// isAwaitingBlock is true from a distrust of the primary source until the next accepted block.
	isAwaitingBlock bool
	// primaryHeight is that of the last block from the primary source. lagTimer runs while
	// it has yet to send timedHeight, which another source has sent or attested.
	primaryHeight, timedHeight uint64
	lagTimer                   node.Timer
	// progressSamples is by source index.
	progressSamples []progressSample
	transferTime    transferTimeEstimator

	// throughput and exclusive are nil unless duplicate blocks may keep the follower behind.
	throughput       *throughputSample
	exclusive        *exclusiveSource
	exclusiveTimer   node.Timer
	exclusiveBackoff timing.Backoff
}

func newFollower(m *member, deliverBlock func(*ledger.Header, []*wire.Signature)) *follower {
	f := &follower{member: m, deliverBlock: deliverBlock, rotationCount: m.Self.Cluster().Shard}
	f.demandTimer, f.attestationTimer = m.env.NewTimer(f.handleDemandTimeout), m.env.NewTimer(f.requestAttestations)
	f.backups = newBackupSubscription(m)
	f.lagTimer = m.env.NewTimer(f.handleLagTimeout)
	f.exclusiveTimer = m.env.NewTimer(f.releaseExclusiveSource)
	f.exclusiveBackoff = timing.Backoff{Initial: minExclusivePeriod, Max: maxExclusivePeriod}
	f.selectSource()
	return f
}

// selectSource reports whether the voting cluster has changed.
func (f *follower) selectSource() bool {
	cluster := f.findVotingCluster(f.log.GetDelivered().Height + 1)
	if cluster == f.primary.Cluster() {
		return false
	}
	f.primary, f.sources = cluster.Orderer(f.Self.Index()), nil
	f.primaryHeight, f.throughput, f.exclusive = 0, nil, nil
	f.exclusiveTimer.Stop()
	f.lagTimer.Stop()
	if f.primary != f.Self {
		f.sources = f.Directory.ListOrderers(cluster)
	}
	f.backups.setSources(f.sources)
	f.receiver = stream.NewReceiver(f.env, f.Collection.ID, f.sources, f.buildAck)
	f.received, f.unattested = newReceivedAttestations(f.member), make([]blockQueue, len(f.sources))
	f.progressSamples = make([]progressSample, len(f.sources))
	return true
}

// updateSource runs once the last block of an epoch is delivered, and reports whether the voting cluster has changed.
func (f *follower) updateSource() bool {
	if !f.selectSource() {
		return false
	}
	// The new sources may have probed before.
	for _, source := range f.sources {
		f.receiver.AnswerProbe(source, nil)
	}
	return true
}

// start dials the sources, which then probe.
func (f *follower) start() { f.receiver.SendAcks() }

func (f *follower) isPrimaryTrusted() bool {
	return !f.env.IsLinkDown(f.primary) && timing.GetRemaining(distrustPeriod, f.distrustedAt, f.env.Now()) == 0
}

// isActiveSource reports whether source should send blocks. f+1 sources include an honest one. More would multiply the
// traffic of a voting cluster that is late because it is overloaded. See journal/critical-path.md.
func (f *follower) isActiveSource(source ledger.NodeID) bool {
	if f.exclusive != nil {
		return source == f.exclusive.id
	}
	if source == f.primary || f.isPrimaryTrusted() {
		return source == f.primary
	}
	remainingCount, otherCount := f.Directory.OrdererFaults, len(f.sources)-1
	for step := 0; step < otherCount && remainingCount > 0; step++ {
		candidate := f.sources[(f.primary.Index()+1+(f.rotationCount+step)%otherCount)%len(f.sources)]
		if candidate == source {
			return true
		}
		if !f.env.IsLinkDown(candidate) {
			remainingCount--
		}
	}
	return false
}

// scaleTimeout lengthens a timeout when long intervals show that the voting cluster is busy.
func (f *follower) scaleTimeout(timeout time.Duration) time.Duration {
	period := min(time.Duration(f.log.GetDelivered().PeriodMs)*time.Millisecond, 2*busyPeriod)
	return max(timeout, timeout*period/busyPeriod, f.log.GetBlockInterval()/2)
}

func (f *follower) buildAck(source ledger.NodeID) *wire.Ack {
	isPaused := source.Cluster() != f.primary.Cluster() || !f.isActiveSource(source)
	return &wire.Ack{Next: f.log.GetDelivered().Height + 1, Paused: isPaused}
}

func (f *follower) handleLinkChange(peer ledger.NodeID) {
	if f.exclusive != nil && peer == f.exclusive.id {
		f.releaseExclusiveSource()
	} else if peer == f.primary || peer.Cluster() == f.primary.Cluster() && !f.isPrimaryTrusted() {
		f.receiver.SendAcks()
	}
}

func (f *follower) demandNextBlock() {
	if len(f.sources) > 0 {
		node.StartTimer(f.demandTimer, f.scaleTimeout(demandTimeout))
	}
}

// expectFromPrimary runs when another voter has the block at height. A primary source that is
// disconnected, slow or catching up is thereby distrusted again with every block, until it keeps up.
func (f *follower) expectFromPrimary(height uint64) {
	if height > f.primaryHeight && !f.lagTimer.IsRunning() {
		f.timedHeight = height
		f.lagTimer.Reset(f.scaleTimeout(lagTimeout))
	}
}

func (f *follower) notePrimaryBlock(height uint64) {
	f.primaryHeight = height
	if height >= f.timedHeight {
		f.lagTimer.Stop()
	}
}

// handleLagTimeout sends acknowledgements only if that resumes the other sources.
func (f *follower) handleLagTimeout() {
	if f.isPrimaryTrusted() {
		f.distrustPrimary()
	} else {
		f.distrustedAt = f.env.Now()
	}
}

// handleDemandTimeout turns to the next sources if the further ones were late too.
func (f *follower) handleDemandTimeout() {
	switch {
	case f.isPrimaryTrusted():
		f.distrustPrimary()
	case timing.GetRemaining(f.transferTime.extendTimeout(rotationPeriod), f.rotatedAt, f.env.Now()) == 0:
		f.rotationCount, f.rotatedAt = f.rotationCount+f.Directory.OrdererFaults, f.env.Now()
		f.distrustPrimary()
	}
}

func (f *follower) distrustPrimary() {
	// The rotation period can exceed distrustPeriod, so a renewed distrust must not restart it.
	if !f.isAwaitingBlock {
		f.rotatedAt = f.env.Now()
	}
	f.distrustedAt, f.isAwaitingBlock = f.env.Now(), true
	f.receiver.SendAcks()
}

func (f *follower) handleMessage(from ledger.NodeID, message *wire.Message) error {
	if from.Cluster() == f.Self.Cluster() {
		return errors.New("stream of blocks is not from another cluster of this company")
	}
	// Any other cluster may have been the voting one, or be it in a later epoch.
	isSource := from.Cluster() == f.primary.Cluster()
	switch body := message.Body.(type) {
	case *wire.Message_Delivery:
		if !isSource {
			return nil
		}
		return f.handleDelivery(from, body.Delivery)
	case *wire.Message_Probe:
		if isSource && body.Probe.End > f.getLastAttested().Height+1 {
			f.demandNextBlock()
			f.checkProgress(from, body.Probe.End-1)
		}
		f.receiver.AnswerProbe(from, nil)
		return nil
	default:
		return fmt.Errorf("unexpected %T", message.Body)
	}
}

func (f *follower) getLastAttested() *ledger.Header {
	if len(f.attested) > 0 {
		return f.attested[len(f.attested)-1].header
	}
	return f.log.GetDelivered()
}

func (f *follower) handleDelivery(source ledger.NodeID, encoded *wire.Delivery) error {
	header, err := f.Directory.ParseHeader(f.Collection, encoded.Header)
	if err != nil {
		return err
	}
	if f.throughput != nil {
		f.throughput.receivedBytes[source.Index()] += encoded.SizeVT()
	}
	firstHeight := f.getLastAttested().Height + 1
	if source == f.primary && header.Height <= firstHeight+uint64(len(f.unattested[source.Index()])) {
		f.notePrimaryBlock(header.Height)
	}
	if header.Height < firstHeight {
		return nil
	}
	// A repeated block replaces the earlier copy, since it may have gained its attestations.
	queue := &f.unattested[source.Index()]
	*queue = queue.keepRange(firstHeight, header.Height)
	if header.Height != firstHeight+uint64(len(*queue)) || !queue.hasRoom() {
		return nil
	}
	block, err := f.parseFollowedBlock(header, source.Cluster().Shard, encoded)
	if err != nil {
		return err
	}
	*queue = append(*queue, block)
	f.advance()
	return nil
}

func (f *follower) handleAttestations(from ledger.NodeID, message *wire.Attestations) {
	if from.Cluster() == f.primary.Cluster() {
		f.received.addMessage(from, message)
		f.backups.noteAttestations(from, message)
		if nextHeight := f.getLastAttested().Height + 1; message.FirstHeight >= nextHeight && len(message.Signatures) > 0 {
			f.expectFromPrimary(nextHeight)
			f.checkProgress(from, message.FirstHeight)
		}
		f.advance()
	}
}

// advance delivers every block that has its attestations and bodies.
func (f *follower) advance() {
	if f.isAdvancing {
		return
	}
	f.isAdvancing = true
	for hasProgressed := true; hasProgressed; {
		hasProgressed = f.deliverNext() || f.acceptNext()
	}
	f.isAdvancing = false
}

// acceptNext moves the next block from a source's queue to attested, and reports whether it did.
func (f *follower) acceptNext() bool {
	last := f.getLastAttested()
	// The committee, and so the remote sections, after an epoch's end are known only once that is committed.
	if len(f.attested) > 0 && last.EndsEpoch() || !f.attested.hasRoom() {
		return false
	}
	for index, source := range f.sources {
		f.unattested[index] = f.unattested[index].keepRange(last.Height+1, math.MaxUint64)
		if len(f.unattested[index]) == 0 {
			continue
		}
		block := f.unattested[index][0]
		generation := f.getGeneration(block.header)
		if generation < f.getGeneration(last) {
			f.unattested[index] = nil
			f.env.ReportMisbehavior(source, fmt.Errorf("block %d has a lower generation than its parent", block.header.Height))
			continue
		}
		// A signature that does not match is no proof against its signer, since the header may be forged.
		if !f.received.completeTally(&block.tally, source.Cluster(), func(ledger.NodeID, error) {}) {
			node.StartTimer(f.attestationTimer, backupTimeout)
		} else if f.log.KnowsGeneration(generation) {
			f.attestationTimer.Stop()
			f.transferTime.recordBlock(f.env.Now(), block.byteCount)
			f.recordThroughput(source, block.byteCount)
			f.acceptBlock(block)
			return true
		}
	}
	return false
}

func (f *follower) acceptBlock(block *followedBlock) {
	f.demandTimer.Stop()
	f.isAwaitingBlock = false
	f.expectFromPrimary(block.header.Height)
	f.backups.noteAttestedBlock(block.header.Height)
	f.attested = append(f.attested, block)
	if len(block.missingDigests) > 0 && !f.isCommitted(block) {
		f.log.ResolveSection(block.header, block.missingDigests, func(batches []*ledger.Batch) {
			block.shardBatches, block.missingDigests = batches, nil
			f.advance()
		})
	}
}

// isCommitted is true if a crash has kept the block and lost its attestations.
func (f *follower) isCommitted(block *followedBlock) bool {
	return block.header.Height <= f.log.GetCommitted().Height
}

// deliverNext delivers the first attested block if it has its bodies, and reports whether it did.
func (f *follower) deliverNext() bool {
	if len(f.attested) == 0 || len(f.attested[0].missingDigests) > 0 && !f.isCommitted(f.attested[0]) {
		return false
	}
	block, receiver := f.attested[0], f.receiver
	f.attested = slices.Delete(f.attested, 0, 1)
	if !f.isCommitted(block) {
		batches := slices.Concat(block.shardBatches, block.crossBatches)
		f.log.CommitFollowedBlock(&consensus.Block{Header: block.header, Batches: batches})
	}
	f.received.removeHeight(block.header.Height)
	f.deliverBlock(block.header, block.valid)
	receiver.NoteProgress(block.byteCount)
	return true
}

// requestAttestations is not repeated by itself: the stream sends the block again, with its attestations.
func (f *follower) requestAttestations() {
	if height := f.getLastAttested().Height + 1; height > f.requestedHeight {
		f.requestedHeight = height
		f.backups.sendRequest(height)
		f.demandNextBlock()
	}
}
