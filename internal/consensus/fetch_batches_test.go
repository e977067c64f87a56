package consensus_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch/bodies"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// encodeWithoutBatches takes a block whose batches are in the first section.
func encodeWithoutBatches(block *consensus.Block) *wire.Block {
	return &wire.Block{Header: block.Header.Encoded, Certificate: block.Certificate, OmittedDigests: [][]byte{ledger.JoinDigests(block.Batches), nil}}
}

// Format 4 has no lanes, and so collects the batches in another way.
func TestOmittedBatchesAreFetchedOnlyForFinalBlockWithTheirDigests(t *testing.T) {
	for _, format := range []ledger.Format{ledger.Format4, ledger.CurrentFormat} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) { checkOmittedBatches(t, newFixtureInFormat(2, format)) })
	}
}

func checkOmittedBatches(t *testing.T, f *fixture) {
	block, other := f.buildBlock(1, f.getGenesis(), f.buildBatch(1)), f.buildBlock(1, f.getGenesis(), f.buildBatch(2))
	block.Certificate, other.Certificate = f.certifyBlock(kindFinalize, block), f.certifyBlock(kindNotarize, other)
	child := f.buildBlock(1, block.Header)
	child.Certificate = f.certifyBlock(kindFinalize, child)
	for name, test := range map[string]struct {
		blocks      []*wire.Block
		reportCount int
	}{
		"other digests":   {[]*wire.Block{encodeWithoutBatches(&consensus.Block{Header: block.Header, Batches: other.Batches, Certificate: block.Certificate})}, 1},
		"further section": {[]*wire.Block{{Header: block.Header.Encoded, Certificate: block.Certificate, OmittedDigests: [][]byte{block.Batches[0].Digest[:], nil, nil}}}, 1},
		"other block":     {[]*wire.Block{encodeWithoutBatches(&consensus.Block{Header: other.Header, Batches: other.Batches, Certificate: block.Certificate})}, 1},
		"only notarized":  {[]*wire.Block{encodeWithoutBatches(other)}, 0},
		"no ancestor":     {[]*wire.Block{encodeWithoutBatches(other), child.Encode()}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, f)
			v, source := w.isolateVoter(), w.committee.GetLeader(1)
			v.HandleMessage(source, wrapVotes(block.Certificate))
			for _, blocks := range [][]*wire.Block{test.blocks, {encodeWithoutBatches(block)}} {
				v.HandleMessage(source, &wire.Message{Body: &wire.Message_Blocks{Blocks: &wire.Blocks{Blocks: blocks}}})
			}
			v.Bodies.AddBatches(block.Batches)
			if len(w.Misbehaviors) != test.reportCount || len(v.committed) != 1 || v.committed[0].Batches[0].Digest != block.Batches[0].Digest {
				t.Errorf("%d reports and %d commits, expected %d reports and the finalized block", len(w.Misbehaviors), len(v.committed), test.reportCount)
			}
		})
	}
}

// offerBatch makes the voters outside the cluster of offerer fetch batch from it, as after its offer by digest.
func (w *world) offerBatch(offerer ledger.NodeID, batch *ledger.Batch) {
	for _, id := range w.committee.Voters {
		if v := w.voters[id]; id.Cluster() != offerer.Cluster() && v.received == nil {
			v.Bodies.OpenDemand(bodies.Request{
				Digests: []ledger.Hash{batch.Digest}, Sources: append(v.Fetcher.ListSharingPeers(), offerer), IsShared: true,
				HandleArrival: func([]*ledger.Batch) {},
			})
		}
	}
}

// Every cluster is needed for a quorum, and one lacks the proposed body. The faulty nodes answer no fetch.
func TestSilentPeersDelayNoProposalOfMissingBody(t *testing.T) {
	for _, name := range []string{"offerer", "previous leader", "offerer and each voter in turn"} {
		for silentIndex := range 4 {
			t.Run(name, func(t *testing.T) {
				f := newFixture(3)
				f.omitsInlineBatches = true
				w := newWorld(t, f)
				first, leader, lacking := w.getLeader(1), w.getLeader(2), w.committee.GetLeader(3).Cluster()
				batch, silent := w.buildBatch(256<<10), []ledger.NodeID{first.Self}
				if name == "offerer and each voter in turn" {
					silent = append(silent, lacking.Orderer(silentIndex))
				}
				w.OnDeliver = func(from, to *simnet.Host, message *wire.Message) bool {
					return message.GetBatchFetch() == nil || !slices.Contains(silent, to.GetID()) && !slices.Contains(silent, from.GetID())
				}
				for id, v := range w.voters {
					if id.Cluster() != lacking {
						v.received = batch
					}
				}
				if name == "previous leader" {
					first.pending = []*ledger.Batch{batch}
					first.Advance()
				} else {
					w.offerBatch(first.Self, batch)
				}
				w.RunFor(time.Duration(1+silentIndex) * 400 * time.Millisecond)
				leader.pending = []*ledger.Batch{batch}
				for _, id := range w.committee.Voters {
					w.voters[id].Complain()
				}
				if !w.RunUntil(250*time.Millisecond, func() bool { return len(leader.committed) > 0 }) || len(leader.committed[0].Batches) != 1 {
					t.Errorf("the second leader has not committed the batch within 250 ms")
				}
			})
		}
	}
}
