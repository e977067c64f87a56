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
	"pinegate.example/cordon/internal/wire"
)

// backupTimeout is how long a block waits for its attestations before the backup voters are asked.
const backupTimeout = 10 * time.Millisecond

// follower receives the blocks of the epochs that another cluster of this company orders. One voter
// streams them. If that one is late, the follower fetches them from the others; see follower_source.go.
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
	sourceState
}

func newFollower(m *member, deliverBlock func(*ledger.Header, []*wire.Signature)) *follower {
	f := &follower{member: m, deliverBlock: deliverBlock, backups: newBackupSubscription(m)}
	f.lagTimer, f.attestationTimer = m.env.NewTimer(f.fetchLateBlocks), m.env.NewTimer(f.requestAttestations)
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
	if f.primary != f.Self {
		f.sources = f.Directory.ListOrderers(cluster)
	}
	f.backups.setSources(f.sources)
	f.receiver = stream.NewReceiver(f.env, f.Collection.ID, f.sources, f.buildAck)
	f.received, f.unattested = newReceivedAttestations(f.member), make([]blockQueue, len(f.sources))
	f.resetSourceState()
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

func (f *follower) buildAck(source ledger.NodeID) *wire.Ack {
	return &wire.Ack{Next: f.log.GetDelivered().Height + 1, Paused: source != f.streamSource}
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
		if isSource && body.Probe.End > 0 {
			f.noteStatedHeight(from, body.Probe.End-1)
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
	firstHeight := f.getLastAttested().Height + 1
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
		if f.advance(); from.Cluster() == f.primary.Cluster() && len(message.Signatures) > 0 {
			f.noteStatedHeight(from, message.FirstHeight+uint64(len(message.Signatures))-1)
		}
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
	f.watchStream()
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
			f.acceptBlock(block)
			return true
		}
	}
	return false
}

func (f *follower) acceptBlock(block *followedBlock) {
	f.noteAcceptedBlock(block)
	f.backups.noteAttestedBlock(block.header.Height)
	f.attested = append(f.attested, block)
	if block.lacksBodies() && !f.isCommitted(block) {
		f.log.ResolveSection(block.header, block.unresolved, func(batches []*ledger.Batch) {
			block.shardBatches, block.unresolved = batches, ledger.PartialSection{}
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
	if len(f.attested) == 0 || f.attested[0].lacksBodies() && !f.isCommitted(f.attested[0]) {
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
