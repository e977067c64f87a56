package scenarios

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/rejoin"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// recordedRejoin holds what an emptied orderer was sent, and replays altered copies outside the world. It implements rejoin.Log.
type recordedRejoin struct {
	*scenario
	config     rejoin.Config
	collection *ledger.Collection
	anchor     *wire.Anchor
	page       *wire.HistoryPage
	// isPageStored is set by PrependBlocks.
	isPageStored bool
}

func (s *scenario) recordRejoin(collection *ledger.Collection, cluster ledger.ClusterID) *recordedRejoin {
	orderers := s.Parameters.ListOrderers(cluster)
	r := &recordedRejoin{
		scenario: s, collection: collection, config: rejoin.Config{Self: orderers[0], Directory: s.GetDirectory(1), ClusterPeers: orderers[1:]},
	}
	s.SendObservers = append(s.SendObservers, func(_, _ ledger.NodeID, message *wire.Message) {
		r.anchor, r.page = cmp.Or(r.anchor, message.GetAnchor()), cmp.Or(r.page, message.GetHistoryPage())
	})
	s.eraseDisksInTurn(orderers[0])
	return r
}

func (*recordedRejoin) GetHorizon() uint64 { return 1 }

func (r *recordedRejoin) GetFirstHeight() uint64 { return r.page.LastHeight + 1 }
func (r *recordedRejoin) GetHeader(height uint64) *ledger.Header {
	return r.ListHeaders(r.collection)[height]
}
func (r *recordedRejoin) PrependBlocks([]*rejoin.Block, func()) { r.isPageStored = true }

func (r *recordedRejoin) FindCommittee(height uint64) *consensus.Committee {
	if current := r.GetCommittee(r.collection); height > current.Genesis.Height {
		return current
	}
	return consensus.NewCommittee(r.Parameters, r.collection)
}

// startPeers returns a network in which the peers answer every query with responses, by index. Any further peer is down.
func (r *recordedRejoin) startPeers(responses ...*wire.Message) (*simnet.Network, node.Env) {
	network := simnet.New(1, r.Parameters)
	self := fetchtest.AddNode(network, r.Parameters, r.config.Self)
	for index, response := range responses {
		fetchtest.AddNode(network, r.Parameters, r.config.ClusterPeers[index]).Response = response
	}
	r.config.Fetcher = self.Fetcher
	return network, self.Env
}

func (r *recordedRejoin) acceptsAnchor(alter func(*wire.Anchor)) (isAccepted bool) {
	anchor := &wire.Anchor{}
	r.requireNoError(anchor.UnmarshalVT(wire.Encode(r.anchor)))
	alter(anchor)
	network, env := r.startPeers(&wire.Message{Body: &wire.Message_Anchor{Anchor: &wire.Anchor{}}}, &wire.Message{Body: &wire.Message_Anchor{Anchor: anchor}})
	isFinished := false
	rejoin.NewAnchorFetcher(env, r.config, func(anchors map[ledger.CollectionID]*rejoin.Anchor) {
		isFinished, isAccepted = true, len(anchors) > 0
	}).Start()
	network.RunFor(time.Second)
	r.requireTrue(isFinished, "the anchor fetcher lacks an answer")
	return isAccepted
}

func (r *recordedRejoin) acceptsPage(alter func(*wire.HistoryPage)) bool {
	page := &wire.HistoryPage{}
	r.requireNoError(page.UnmarshalVT(wire.Encode(r.page)))
	alter(page)
	network, env := r.startPeers(&wire.Message{Body: &wire.Message_HistoryPage{HistoryPage: page}})
	r.isPageStored = false
	rejoin.NewBackfill(env, r.config, r.collection, r, peers.NewThrottle(env)).RequestPage()
	network.RunFor(time.Second)
	return r.isPageStored
}

// alterBlockOf applies alter to the first block of a page for which isSelected holds.
func alterBlockOf(isSelected func(*wire.Block) bool, alter func(*wire.Block)) func(*wire.HistoryPage) {
	return func(page *wire.HistoryPage) {
		index := slices.IndexFunc(page.Blocks, func(block *wire.AttestedBlock) bool { return isSelected(block.Block) })
		alter(page.Blocks[index].Block)
	}
}

func (r *recordedRejoin) listAnchorForgeries() map[string]func(*wire.Anchor) {
	forgeries := map[string]func(*wire.Anchor){
		"attestation":       func(a *wire.Anchor) { a.Block.Attestations[0].Signature[0] ^= 1 },
		"tip attestation":   func(a *wire.Anchor) { a.Tip.Attestations[0].Signature[0] ^= 1 },
		"near tip":          func(a *wire.Anchor) { a.Tip = a.Block },
		"no tip":            func(a *wire.Anchor) { a.Tip = nil },
		"omitted epoch":     func(a *wire.Anchor) { a.EpochEnds = nil },
		"empty epoch proof": func(a *wire.Anchor) { a.EpochEnds[0].Proof = nil },
		"end's attestation": func(a *wire.Anchor) { a.EpochEnds[0].Attestations[0].Signature[0] ^= 1 },
		"added body": func(a *wire.Anchor) {
			for _, block := range r.page.Blocks[:3] {
				a.Block.Block.Batches = append(a.Block.Block.Batches, block.Block.Batches...)
			}
		},
		"end that ends nothing": func(a *wire.Anchor) {
			first := r.page.Blocks[len(r.page.Blocks)-1]
			a.EpochEnds[0] = &wire.EpochEnd{Proof: &wire.Blocks{Blocks: []*wire.Block{first.Block}}, Attestations: first.Attestations}
		},
	}
	if r.config.Self.Cluster() == r.collection.Committee[0] {
		forgeries["no finalization"] = func(a *wire.Anchor) { a.EpochEnds[0].Proof.Blocks = a.EpochEnds[0].Proof.Blocks[:1] }
		forgeries["end's certificate"] = func(a *wire.Anchor) { a.EpochEnds[0].Proof.Blocks[0].Certificate.Signatures[0].Signature[0] ^= 1 }
		forgeries["unrelated closing block"] = func(a *wire.Anchor) {
			a.EpochEnds[0].Proof.Blocks[1] = r.page.Blocks[len(r.page.Blocks)-1].Block
		}
	}
	return forgeries
}

func listPageForgeries() map[string]func(*wire.HistoryPage) {
	isVoted := func(block *wire.Block) bool { return block.Certificate != nil && len(block.Batches) > 0 }
	isFollowed := func(block *wire.Block) bool { return block.Certificate == nil && len(block.Batches) > 0 }
	hasRemoteBatch := func(block *wire.Block) bool { return len(slices.Concat(block.RemoteDigests...)) > 0 }
	omitBodies := func(block *wire.Block) { block.Batches = nil }
	return map[string]func(*wire.HistoryPage){
		"skipped block":   func(page *wire.HistoryPage) { page.Blocks = page.Blocks[1:2] },
		"block 0":         func(page *wire.HistoryPage) { page.Blocks = append(page.Blocks, page.Blocks[0]) },
		"no block":        func(page *wire.HistoryPage) { page.Blocks[1].Block = nil },
		"attestation":     func(page *wire.HistoryPage) { page.Blocks[1].Attestations[0].Signature[0] ^= 1 },
		"voter's body":    alterBlockOf(isVoted, omitBodies),
		"follower's body": alterBlockOf(isFollowed, omitBodies),
		"certificate":     alterBlockOf(isVoted, func(block *wire.Block) { block.Certificate.Signatures[0].Signature[0] ^= 1 }),
		"no certificate":  alterBlockOf(isVoted, func(block *wire.Block) { block.Certificate = nil }),
		"remote digests":  alterBlockOf(hasRemoteBatch, func(block *wire.Block) { block.RemoteDigests = nil }),
	}
}

func TestAlteredAnchorOrHistoryPageIsRefused(t *testing.T) {
	require.SkipIfShort(t)
	t.Parallel()
	runLongLog(t, ledger.BatchLifetimeBlocks+30, func(s *scenario, collection *ledger.Collection) {
		for _, cluster := range []ledger.ClusterID{collection.Committee[0], getFollowingCluster(collection)} {
			r := s.recordRejoin(collection, cluster)
			s.requireTrue(r.acceptsAnchor(func(*wire.Anchor) {}) && r.acceptsPage(func(*wire.HistoryPage) {}), "a valid answer is refused")
			for name, alter := range r.listAnchorForgeries() {
				s.requireTrue(!r.acceptsAnchor(alter), "%v accepts the anchor forgery %q", cluster, name)
			}
			for name, alter := range listPageForgeries() {
				s.requireTrue(!r.acceptsPage(alter), "%v accepts the page forgery %q", cluster, name)
			}
		}
	})
}
