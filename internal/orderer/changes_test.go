package orderer

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// buildDirectory returns company a's directory with approvals of changes.
func buildDirectory(changes ...*wire.Change) *ledger.Directory {
	member := getConsortium().GetMember(1)
	for _, change := range changes {
		member = requireValue(member.ApproveChange(provisiontest.NewEnvironment(member.Directory.Suite), change))
	}
	return requireValue(ledger.NewDirectory(member.EncodeOrdererDirectory(), member.Directory.Suite))
}

// omitLargest makes directory one in which the largest collection was created after the others.
func omitLargest(directory *ledger.Directory) *ledger.Directory {
	directory.FindCollection(directory.ComputeCollectionID(sharedName)).Dependencies = nil
	directory.FindCollection(directory.ComputeCollectionID(privateName)).Dependencies = []ledger.CollectionID{directory.ComputeCollectionID(sharedName)}
	return directory
}

func getCollectionID(name string) uint64 {
	return uint64(getConsortium().Parameters.ComputeCollectionID(name))
}

func buildRotation(keyEpoch uint32) *wire.Change {
	return &wire.Change{Collection: getCollectionID(privateName), KeyEpoch: keyEpoch, PublicKey: []byte{1}, FormatVersion: ledger.Format2.Encode()}
}

func buildAddition(name string) *wire.Change {
	return &wire.Change{Collection: getCollectionID(name), AddedDependency: getCollectionID(largestName)}
}

func (c *testCluster) updateOrderer(index int, directory *ledger.Directory) {
	host := c.FindHost(ownCluster.Orderer(index))
	host.Crash()
	c.directories[index] = directory
	host.Restart()
	c.RunFor(time.Second)
	c.subject = c.orderers[c.subject.self.Index()].findLog(privateName)
}

func TestIdleCollectionTakesChangesOnceEnoughOrderersAreUpdated(t *testing.T) {
	c := startClusterWith(t, omitLargest(buildDirectory()))
	updated := omitLargest(buildDirectory(buildRotation(1), buildRotation(2), buildAddition(privateName)))
	c.updateOrderer(0, updated)
	c.updateOrderer(1, updated)
	if c.RunFor(time.Minute); c.subject.history.delivered.Height != 0 {
		t.Fatalf("%d blocks with two updated orderers, expected none", c.subject.history.delivered.Height)
	}
	c.updateOrderer(2, updated)
	if header := c.orderers[3].findLog(privateName).history.delivered; header.Height != 3 || header.KeyEpoch != 2 || len(header.Dependencies) != 2 {
		t.Fatalf("the last header is %v, expected one block for each change", &header.Header)
	}
	c.RunFor(maxOfferPeriod)
	if c.subject.history.delivered.Height != 3 || c.subject.offer.timer.IsRunning() || c.subject.voter.changes.timer.IsRunning() {
		t.Error("a change was repeated, or a timer still runs")
	}
}

func TestLeaderThatIgnoresReadyChangeIsReplaced(t *testing.T) {
	c := startCluster(t)
	leader, approval := c.subject.getLeader(), buildDirectory(buildRotation(1)).FindCollection(c.subject.collection.ID).Approvals[0]
	offer := &wire.ChangeApprovals{Approvals: []*wire.ChangeApproval{approval.Encode()}}
	for _, voter := range c.orderers {
		for _, sender := range c.orderers {
			if voter.self != leader {
				checkError(t, voter.findLog(privateName).voter.changes.handleOffer(sender.self, offer), "")
			}
		}
	}
	if c.RunFor(changeTimeout + time.Second); c.subject.history.delivered.KeyEpoch != 1 {
		t.Errorf("the last header is %v, expected key epoch 1", &c.subject.history.delivered.Header)
	}
	offer.Approvals[0].Change = wire.Encode(buildRotation(2))
	checkError(t, c.subject.voter.changes.handleOffer(leader, offer), "invalid signature")
}

func TestVoterVerifiesChange(t *testing.T) {
	c := startCluster(t)
	block := c.buildChangeBlock(privateName, nil, buildRotation(1))
	c.checkVerdict(block, "")
	block.Header.SignedChange.Signatures[0] = make([]byte, crypto.SignatureSize)
	c.checkVerdict(block, "invalid signature")
}

func TestVectorStaysHeldAndClosedWhileDependencyIsAdded(t *testing.T) {
	runInEachFormat(t, testVectorStaysHeldAndClosedWhileDependencyIsAdded)
}

func testVectorStaysHeldAndClosedWhileDependencyIsAdded(t *testing.T, directory *ledger.Directory) {
	c := startClusterWith(t, omitLargest(directory))
	c.deliverBlock(c.buildChangeBlock(sharedName, namedHeights{largestName: 1}, buildAddition(sharedName), c.buildBatch(sharedName, 1, nil)))
	c.checkVerdict(c.buildBlock(privateName, namedHeights{sharedName: 1}, c.buildReads(sharedName)...), consensus.ErrDeferred.Error())
	c.appendBlock(largestName, nil, 1)
	// The minimum has no effect before the vector has its collection.
	batch := c.buildBatch(privateName, 1, c.setMinimum(largestName, 2))
	c.checkVerdict(c.buildBlock(privateName, namedHeights{sharedName: 1}, batch, c.buildReads(sharedName)[0]), "")
	c.appendBlock(privateName, namedHeights{sharedName: 1}, 1)

	addition, heights := buildAddition(privateName), namedHeights{sharedName: 1, largestName: 1}
	c.checkVerdict(c.buildChangeBlock(privateName, namedHeights{sharedName: 1}, addition), "lower than that of the block")
	c.checkVerdict(c.buildChangeBlock(privateName, heights, addition, batch), "minimum")
	c.checkVerdict(c.buildChangeBlock(privateName, heights, addition), "")
	c.checkChosenVector(nil, addition, heights)
	unknown := c.buildChangeBlock(privateName, heights, addition)
	delete(c.subject.frontiers, ledger.CollectionID(addition.AddedDependency))
	c.checkVerdict(unknown, consensus.ErrDeferred.Error())
}

// A partner that ignores rotations leaves them pending, and later accepts only the last.
func TestAbandonedRotationsDisplaceNoOtherApproval(t *testing.T) {
	changes := []*wire.Change{buildAddition(privateName)}
	for keyEpoch := range uint32(maxOfferedApprovals + 1) {
		changes = append(changes, buildRotation(keyEpoch+1))
	}
	c := startClusterWith(t, omitLargest(buildDirectory()))
	c.updateOrderer(c.subject.self.Index(), omitLargest(buildDirectory(changes...)))
	offered := c.subject.offer.buildMessage(c.subject.self, wire.CurrentVersion).GetApprovals().GetApprovals()
	for _, expected := range []*wire.Change{changes[0], changes[len(changes)-1]} {
		if !slices.ContainsFunc(offered, func(approval *wire.ChangeApproval) bool { return slices.Equal(approval.Change, wire.Encode(expected)) }) {
			t.Errorf("the offer of %d approvals lacks %v", len(offered), expected)
		}
	}
}

// The operator replaces orderer 1 by mistake, discards that output, and then replaces the failed orderer 2.
// Nobody has orderer 1's new key, so the next committee has a quorum only if orderer 2 has recovered before.
func TestSeatChangeWaitsUntilItsCommitteeCanVote(t *testing.T) {
	c, member := startCluster(t), getConsortium().GetMember(1)
	env := provisiontest.NewEnvironment(c.Suite)
	for _, index := range []int{1, 2} {
		member = requireValue(member.ReplaceOrdererKey(env, ownCluster.Orderer(index)))
	}
	member = requireValue(member.ApproveChange(env, member.BuildSeatChange(c.subject.collection, 0)))
	c.FindHost(ownCluster.Orderer(2)).Crash()
	// Orderer 1 refuses the update, since its key is retired.
	c.updateOrderer(0, member.Directory)
	c.updateOrderer(3, member.Directory)
	c.stores[2], c.configs[2] = memorykv.New(), &wire.NodeConfig{Node: c.configs[2].Node, SigningSeed: member.Clusters[0].OrdererSeeds[2]}
	c.updateOrderer(2, member.Directory)
	c.RunFor(time.Minute)
	for _, index := range []int{0, 2, 3} {
		if log := c.orderers[index].findLog(privateName); log.committee.Epoch != 1 || !log.isReady() {
			t.Errorf("orderer %d has the status %+v, expected it to vote in epoch 1", index, log.getStatus())
		}
	}
}

func TestChangeCommitsAlthoughBlockTakesLongerThanChangeTimeout(t *testing.T) {
	c := startClusterWith(t, omitLargest(buildDirectory()))
	updated := omitLargest(buildDirectory(buildRotation(1)))
	c.updateOrderer(0, updated)
	c.updateOrderer(1, updated)
	c.DefaultConditions = simnet.Conditions{MinDelay: changeTimeout / 2, MaxDelay: changeTimeout/2 + time.Millisecond}
	// A later term also needs the reports, and so two more message delays.
	c.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		return message.GetProposal() == nil || len(message.GetProposal().Reports) > 0
	}
	c.updateOrderer(2, updated)
	c.updateOrderer(3, updated)
	if c.RunFor(10 * time.Minute); c.subject.history.delivered.KeyEpoch != 1 {
		t.Errorf("the status is %+v, expected key epoch 1", c.subject.getStatus())
	}
}

func buildSeatChange(revision uint32) *wire.Change {
	seat := ledger.BuildSeat(getConsortium().GetMember(1).Manifest, 0)
	seat.Revision = revision
	return &wire.Change{Collection: getCollectionID(privateName), Seat: seat}
}

func TestVoterAcceptsNoSeatThatItsCompanyHasSuperseded(t *testing.T) {
	c := startCluster(t)
	c.updateOrderer(c.subject.self.Index(), buildDirectory(buildSeatChange(1), buildSeatChange(2)))
	c.checkVerdict(c.buildChangeBlock(privateName, nil, buildSeatChange(1)), consensus.ErrDeferred.Error())
	c.checkVerdict(c.buildChangeBlock(privateName, nil, buildSeatChange(2)), "")
	c.checkVerdict(c.buildChangeBlock(privateName, nil, buildSeatChange(3)), "")
}

// The partner approves none of the retentions, which sort before the seat.
func TestUnmatchedRetentionsDoNotDisplaceSeatFromOffer(t *testing.T) {
	seat := buildSeatChange(1)
	seat.Collection = getCollectionID(sharedName)
	changes := []*wire.Change{seat}
	for revision := range uint32(2 * maxOfferedApprovals) {
		changes = append(changes, ledger.NewRetentionChange(ledger.CollectionID(seat.Collection), &wire.VersionRetention{Revision: revision + 1, Seconds: 3600}))
	}
	c := startCluster(t)
	c.updateOrderer(c.subject.self.Index(), buildDirectory(changes...))
	offered := c.subject.findLog(sharedName).offer.buildMessage(c.subject.self, wire.CurrentVersion).GetApprovals().GetApprovals()
	if len(offered) != 2 || !slices.Equal(offered[1].Change, wire.Encode(seat)) {
		t.Errorf("the offer has %d approvals, expected the last retention and the seat", len(offered))
	}
}
