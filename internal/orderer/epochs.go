package orderer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// pastEpoch is an epoch whose last block is committed here.
type pastEpoch struct {
	committee *consensus.Committee
	endHeight uint64
	// archive is set if this cluster had the seat.
	archive *consensus.Archive
}

func (l *collectionLog) buildConsensusConfig() consensus.Config {
	config := consensus.Config{
		Self: l.self, Directory: l.directory, Collection: l.collection, Committee: l.committee, Signer: l.signer,
		GetTimeoutExtension: l.schedule.GetTimeoutExtension, IsFormerMember: l.isExcludedPeer, SharesDependent: l.sharesDependent,
		GetPeakLateness: l.schedule.GetPeakLateness,
		GetBlockInterval: func() time.Duration {
			return max(l.schedule.GetMaxInterval(), l.schedule.GetToleratedInterval())
		},
		Speeds: l.prober.Table, Fetcher: l.fetcher, Bodies: l.bodies, Lanes: l.mempool,
	}
	if l.hasRefusedVoterKey() && l.directory.OrdererFaults > 0 {
		config.ConfirmChain = func(chain []*consensus.Block, confirm, refute func()) {
			var hashes []ledger.Hash
			for _, block := range chain {
				hashes = append(hashes, block.Header.Hash)
			}
			l.history.renewer.ConfirmChain(chain[0].Header.Height, hashes, confirm, refute)
		}
	}
	return config
}

// hasRefusedVoterKey reports whether the company's seat in the current epoch has a key that is now refused.
func (l *collectionLog) hasRefusedVoterKey() bool {
	company := l.self.Cluster().Company
	return l.directory.FindCompany(company).HasRefusedKey(l.committee.GetCluster(company), l.committee.GetGeneration(company))
}

func (l *collectionLog) hasSeatIn(committee *consensus.Committee) bool {
	return committee.GetCluster(l.self.Cluster().Company) == l.self.Cluster()
}

// findCommittee returns the committee that orders a height, which is at most one past the committed one.
func (l *collectionLog) findCommittee(height uint64) *consensus.Committee {
	if height > l.committee.Genesis.Height || len(l.pastEpochs) == 0 {
		return l.committee
	}
	return l.pastEpochs[slices.IndexFunc(l.pastEpochs, func(epoch pastEpoch) bool { return height <= epoch.endHeight })].committee
}

// loadEndedEpochs moves committee past the epochs that the store has seen end.
func (l *collectionLog) loadEndedEpochs() error {
	for {
		end, proof, err := l.store.readEpochEnd(l.committee.Epoch, l.history.committed.Height)
		if end == nil {
			return err
		}
		epoch := pastEpoch{committee: l.committee, endHeight: end.Height}
		if l.hasSeatIn(l.committee) {
			// An archive answers the former members that isArchiveQuery admits, so it gets no memberEnv.
			epoch.archive = consensus.NewArchive(l.Orderer.env, l.buildConsensusConfig(), l.store, end.Height, proof)
		}
		l.pastEpochs, l.committee = append(l.pastEpochs, epoch), l.committee.BuildNext(l.directory, l.self.Cluster().Company, end)
	}
}

// loadRole gives the log a voter for the current epoch if this cluster has the seat, and otherwise none.
func (l *collectionLog) loadRole() error {
	if !l.hasSeatIn(l.committee) {
		if l.voter != nil {
			l.voter.stop()
		}
		l.voter = nil
		return l.followerRecovery.load()
	}
	if l.voter == nil {
		l.voter = newVoter(l)
	}
	return l.voter.loadReplica()
}

func (l *collectionLog) startRole() {
	l.catchUp.startEpoch()
	if l.voter != nil {
		l.deliverer.StartVoting()
		l.voter.start()
	} else {
		l.followerRecovery.start()
	}
	l.isolation.updateState()
	l.offer.restart()
}

// enterNextEpoch runs once the block that ends the current epoch is committed.
func (l *collectionLog) enterNextEpoch() {
	l.catchUp.endEpoch()
	ended := l.committee
	l.epochPeers = 0
	err := l.loadEndedEpochs()
	if err == nil && l.committee == ended {
		err = errors.New("the store lacks the epoch's end") // Its write has failed.
	}
	if err == nil {
		err = l.loadRole()
	}
	if err != nil {
		l.env.Fail(fmt.Errorf("enter the next epoch of collection %s: %w", l.collection.Name, err))
		return
	}
	l.env.Logger().Info("new epoch", "collection", l.collection.Name, "epoch", l.committee.Epoch, "has_seat", l.voter != nil)
	if archive := l.pastEpochs[len(l.pastEpochs)-1].archive; archive != nil {
		archive.Start()
	}
	l.startRole()
	for _, dependent := range l.dependents {
		dependent.offer.restart() // It may be able to adopt this collection now.
	}
}

// handleConsensusMessage drops a message of a later epoch. The voters of this one will announce its end.
func (l *collectionLog) handleConsensusMessage(from ledger.NodeID, message *wire.Message) error {
	switch epoch := message.Epoch; {
	case epoch > l.committee.Epoch:
		return nil
	case epoch == l.committee.Epoch && l.voter != nil:
		l.noteEpochStatus(from, message.GetStatus())
		return l.voter.replica.HandleMessage(from, message)
	case l.findArchive(epoch) != nil:
		return l.findArchive(epoch).HandleMessage(from, message)
	case message.GetBlocks() != nil:
		return nil // The request of the standby has ended.
	default:
		return fmt.Errorf("%T for an epoch that this cluster does not order", message.Body)
	}
}

// findArchive returns nil unless this cluster had the seat in epoch, and that has ended.
func (l *collectionLog) findArchive(epoch uint32) *consensus.Archive {
	firstEpoch := consensus.GetFirstEpoch(l.collection)
	if epoch < firstEpoch || epoch >= l.committee.Epoch {
		return nil
	}
	return l.pastEpochs[epoch-firstEpoch].archive
}

// knowsGeneration reports whether this orderer's configuration lists the keys that are retired in the generation of a verified
// block or checkpoint. If not, it waits for its update instead of storing attestations that updated nodes would refuse.
func (l *collectionLog) knowsGeneration(generation uint32) bool {
	isKnown := generation <= l.directory.FindCompany(l.self.Cluster().Company).GetGeneration()
	l.isAwaitingUpdate = l.isAwaitingUpdate || !isKnown
	return isKnown
}

func (o *Orderer) getGeneration(header *ledger.Header) uint32 {
	return header.GetGeneration(o.self.Cluster().Company)
}
