package delivery

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	// maxAttestationsPerStep bounds the signatures that a request causes in one event. A follower gets
	// only one step, since its stream also brings attestations.
	maxAttestationsPerStep = 32
	// signatureCostBytes is charged to the throttle for each attestation.
	signatureCostBytes = 8 << 10
	// Socket writes matter more than one hop from maxDirectInterval between the blocks of a shared collection, and
	// once recentBlockCount of them lie within minDirectSpan. Every voter derives the same span from the timestamps.
	maxDirectInterval = 16 * time.Millisecond
	recentBlockCount  = 4
	minDirectSpan     = 500 * time.Millisecond
)

// backupPeriod is how long after its request a follower gets the attestations of its backup voters.
const backupPeriod = 5 * time.Second

// attester delivers the blocks that this cluster has ordered.
type attester struct {
	*member
	deliverBlock func(*ledger.Header, []*wire.Signature)
	// clusterPeers starts after this orderer's index. The first 2f get each attestation, so every voter hears f honest peers.
	clusterPeers []ledger.NodeID
	// followers get the attestations of directHeights. They get the others, like backupFollowers, only on request.
	followers, backupFollowers []ledger.NodeID

	// attestedHeight is the last committed block that is known to survive a power loss.
	attestedHeight uint64
	// directHeights holds the undelivered heights for which isDirect held.
	directHeights map[uint64]bool
	// recentTimestampsNs holds those of the last attested blocks, by height modulo recentBlockCount.
	recentTimestampsNs [recentBlockCount]int64
	// standbyHeight is the last block that this orderer attests as a follower.
	standbyHeight uint64
	// received includes this orderer's own signatures.
	received receivedAttestations
	// finalizations holds, by height, the votes that deliver a committed block without attestations.
	finalizations map[uint64][]*wire.Signature
	// returnedEnds holds, by peer, the height after the last attestation that returnAttestations sent.
	returnedEnds map[ledger.NodeID]uint64
	// next is the tally of the next block to deliver, or of an earlier one.
	next tally
	// answeredAt holds when each orderer's last request was answered.
	answeredAt map[ledger.NodeID]time.Time
	throttle   *peers.Throttle
	timer      node.Timer
}

func newAttester(m *member, deliverBlock func(*ledger.Header, []*wire.Signature)) *attester {
	a := &attester{
		member: m, deliverBlock: deliverBlock, attestedHeight: m.log.GetCommitted().Height,
		received: newReceivedAttestations(m), answeredAt: map[ledger.NodeID]time.Time{}, throttle: m.CatchUpThrottle.ShareRate(),
		finalizations: map[uint64][]*wire.Signature{}, returnedEnds: map[ledger.NodeID]uint64{}, directHeights: map[uint64]bool{},
	}
	a.timer = m.env.NewTimer(a.requestAttestations)
	own := m.Self.Cluster()
	for offset := 1; offset < m.Directory.OrdererCount(); offset++ {
		a.clusterPeers = append(a.clusterPeers, own.Orderer((m.Self.Index()+offset)%m.Directory.OrdererCount()))
	}
	// Each follower hears f+1 voters, among them its primary source, and has f more as a backup.
	for shard := range m.Directory.ShardCount {
		for offset := 0; shard != own.Shard && offset <= 2*m.Directory.OrdererFaults; offset++ {
			cluster := ledger.ClusterID{Company: own.Company, Shard: shard}
			follower := cluster.Orderer((m.Self.Index() + offset) % m.Directory.OrdererCount())
			if offset <= m.Directory.OrdererFaults {
				a.followers = append(a.followers, follower)
			} else {
				a.backupFollowers = append(a.backupFollowers, follower)
			}
		}
	}
	return a
}

func (a *attester) signHeight(height uint64) []byte {
	return a.Signer.Sign(ledger.FrameBlockAttestation(a.log.GetHeader(height).Hash))
}

// signAndSend sends up to maxCount attestations from firstHeight, and returns their count.
func (a *attester) signAndSend(firstHeight uint64, maxCount int, to ...ledger.NodeID) int {
	if firstHeight < a.log.GetFirstHeight() || len(to) == 0 {
		return 0
	}
	message := &wire.Attestations{FirstHeight: firstHeight}
	for height := firstHeight; height <= a.attestedHeight && a.canAttest(height) && len(message.Signatures) < maxCount; height++ {
		message.Signatures = append(message.Signatures, a.signHeight(height))
	}
	if len(message.Signatures) > 0 {
		a.received.addMessage(a.Self, message)
		a.sendAttestations(message, to...)
	}
	return len(message.Signatures)
}

func (a *attester) attestThrough(height uint64) {
	if height <= a.attestedHeight {
		return
	}
	firstHeight := a.attestedHeight + 1
	if !a.isVoterAt(firstHeight) {
		firstHeight = a.log.FindCommittee(height).Genesis.Height + 1
	}
	a.attestedHeight = height
	if height > a.log.GetDelivered().Height && a.isDirect(height) {
		a.directHeights[height] = true
	}
	a.recentTimestampsNs[height%recentBlockCount] = a.log.GetHeader(height).TimestampNs
	a.signAndSend(firstHeight, maxAttestationsAhead, a.listReceivers(height)...)
	a.deliverAttested()
	a.reportSlowVoters()
}

// reportSlowVoters tells the followers of each slow voter to take their blocks from another.
func (a *attester) reportSlowVoters() {
	for _, voter := range a.clusterPeers {
		for shard := range a.Directory.ShardCount {
			if own := a.Self.Cluster(); shard != own.Shard && a.IsSlow(voter) {
				a.log.ReportSlowPeers(ledger.ClusterID{Company: own.Company, Shard: shard}.Orderer(voter.Index()))
			}
		}
	}
}

// isDirect reports whether followers get a block and its attestations separately, which saves a hop and costs more messages.
// It depends on no other collection, since partners can observe when followers deliver.
func (a *attester) isDirect(height uint64) bool {
	switch {
	case len(a.Collection.Committee) == 1:
		return true
	case a.Directory.OrdererFaults <= 1 && a.log.FindCommittee(height).IsLarge():
		// The relay commits one hop before its peers, so its attestation completes theirs without a wait.
		return false
	default:
		span := time.Duration(a.log.GetHeader(height).TimestampNs - a.recentTimestampsNs[height%recentBlockCount])
		return span >= minDirectSpan && max(a.log.GetBlockInterval(), a.log.GetBudgetInterval()) < maxDirectInterval && a.log.IsAwaited(height)
	}
}

func (a *attester) listReceivers(height uint64) []ledger.NodeID {
	receivers := slices.Clone(a.clusterPeers[:2*a.Directory.OrdererFaults])
	receivers = slices.DeleteFunc(receivers, func(peer ledger.NodeID) bool { return !a.needsAttestation(peer, height) })
	for index, follower := range slices.Concat(a.followers, a.backupFollowers) {
		hasRequested := timing.GetRemaining(backupPeriod, a.answeredAt[follower], a.env.Now()) > 0
		if hasRequested || a.directHeights[height] && index < len(a.followers) {
			receivers = append(receivers, follower)
		}
	}
	return receivers
}

// answerRequest serves an orderer at most twice the honest rate, since an answer costs hundreds of signatures.
func (a *attester) answerRequest(from ledger.NodeID, firstHeight uint64) {
	now := a.env.Now()
	if timing.GetRemaining(AttestationTimeout/2, a.answeredAt[from], now) > 0 {
		return
	}
	a.answeredAt[from] = now
	if from.Cluster() == a.Self.Cluster() {
		a.answerInSteps(from, firstHeight, maxAttestationsAhead/maxAttestationsPerStep)
	} else {
		a.signAndSend(firstHeight, maxAttestationsPerStep, from)
	}
}

func (a *attester) answerInSteps(voter ledger.NodeID, firstHeight uint64, stepCount int) {
	a.throttle.ServeRequest(voter, func() int {
		sentCount := a.signAndSend(firstHeight, maxAttestationsPerStep, voter)
		if sentCount == maxAttestationsPerStep && stepCount > 1 {
			a.answerInSteps(voter, firstHeight+maxAttestationsPerStep, stepCount-1)
		}
		return sentCount * signatureCostBytes
	})
}

func (a *attester) handleAttestations(from ledger.NodeID, message *wire.Attestations) {
	a.received.addMessage(from, message)
	a.returnAttestations(from, message)
	a.deliverAttested()
}

// isAwaitingAttestations reports whether the next block to deliver is durable here, and this cluster attests it.
func (a *attester) isAwaitingAttestations() bool {
	height := a.log.GetDelivered().Height + 1
	return height <= a.attestedHeight && a.canAttest(height)
}

func (a *attester) deliverAttested() {
	for a.isAwaitingAttestations() {
		if height := a.log.GetDelivered().Height + 1; a.next.header == nil || a.next.header.Height != height {
			a.startTally(height)
		}
		if !a.log.KnowsGeneration(a.getGeneration(a.next.header)) {
			return
		}
		if !a.received.completeTally(&a.next, a.Self.Cluster(), a.env.ReportMisbehavior) {
			node.StartTimer(a.timer, AttestationTimeout+a.log.GetBudgetInterval())
			return
		}
		a.timer.Stop()
		a.deliverBlock(a.next.header, a.next.valid)
	}
}

// startTally starts with the block's finalization, which completes the tally, or else with this orderer's own attestation.
func (a *attester) startTally(height uint64) {
	if votes := a.finalizations[height]; votes != nil {
		a.next = tally{header: a.log.GetHeader(height), valid: votes}
		return
	}
	own := &wire.Signature{Signer: uint32(a.Self)}
	if signatures := a.received.signatures[height]; signatures != nil {
		own.Signature = signatures[a.Self.Index()]
	}
	if own.Signature == nil {
		own.Signature = a.signHeight(height)
	}
	a.next = tally{header: a.log.GetHeader(height), valid: []*wire.Signature{own}}
}

func (a *attester) requestAttestations() {
	if !a.isAwaitingAttestations() {
		return // The seat has returned, and delivered the blocks of a standby.
	}
	a.sendAttestations(&wire.Attestations{FirstHeight: a.log.GetDelivered().Height + 1, Request: true}, a.clusterPeers...)
	a.timer.Reset(AttestationTimeout + a.log.GetBudgetInterval())
}
