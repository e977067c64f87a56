package consensus

import (
	"cmp"
	"slices"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/wire"
)

// Config identifies a voter of one epoch.
type Config struct {
	Self       ledger.NodeID
	Directory  *ledger.Directory
	Collection *ledger.Collection
	Committee  *Committee
	Signer     crypto.Signer
	// Speeds compares the other orderers of Self's cluster. Call Replica.Advance after it has changed.
	Speeds *peers.SpeedTable
	// CatchUpThrottle is shared by the orderer's collections, which a returning peer fetches all at once.
	CatchUpThrottle *peers.Throttle
}

// participant is what a Replica and an Archive have in common.
type participant struct {
	Config
	// Signer signs for the committee. It is Config.Signer, with this orderer's delegation in the first epoch.
	Signer    crypto.Signer
	env       node.Env
	storage   Storage
	committee *Committee
	seat      int
	// peers are the other voters, this cluster's first.
	peers []ledger.NodeID
	// throttle takes the requests for recent blocks, which must not wait for the catch-up of other collections.
	throttle, catchUpThrottle *peers.Throttle
}

func newParticipant(env node.Env, config Config, storage Storage) participant {
	p := participant{
		Config: config, env: env, storage: storage, committee: config.Committee,
		throttle: peers.NewThrottle(env), catchUpThrottle: config.CatchUpThrottle.ShareRate(),
	}
	if p.Signer = config.Signer; p.committee.Epoch == 0 {
		p.Signer = config.Collection.BuildDelegatedSigner(p.Self, config.Signer)
	}
	p.seat, _ = p.committee.FindSeat(p.Self)
	for offset := range len(p.committee.Voters) {
		size := p.committee.getClusterSize()
		peer := p.committee.getVoter((p.seat+offset/size)%p.committee.countSeats(), (p.Self.Index()+offset)%size)
		if peer != p.Self {
			p.peers = append(p.peers, peer)
		}
	}
	return p
}

// listNeighbors returns this voter's cluster and the orderers with its index in the others. Any
// two clusters have f+1 honest pairs, so what neighbors pass on reaches every honest voter.
func (p *participant) listNeighbors() []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(p.peers), func(peer ledger.NodeID) bool {
		return peer.Cluster() != p.Self.Cluster() && peer.Index() != p.Self.Index()
	})
}

func (p *participant) send(message *wire.Message, to ...ledger.NodeID) {
	message.Collection, message.Epoch = uint64(p.Collection.ID), p.committee.Epoch
	p.env.Send(message, to...)
}

// selectThrottle returns the throttle for a request of the blocks from firstHeight.
func (p *participant) selectThrottle(firstHeight, committedHeight uint64) *peers.Throttle {
	if committedHeight-min(firstHeight, committedHeight) < peers.MaxLiveBlocks {
		return p.throttle
	}
	return p.catchUpThrottle
}

// sendBlocks answers request with the epoch's blocks through committedHeight, and
// then with tail, which holds their successors. It calls finish with the cost of its response in bytes.
func (p *participant) sendBlocks(to ledger.NodeID, request *wire.BlockRequest, committedHeight uint64, tail []*wire.Block, finish func(int)) {
	firstHeight := max(request.GetFirstHeight(), p.committee.Genesis.Height+1)
	byteLimit := int(min(cmp.Or(request.GetByteLimit(), maxFetchedBytes), maxFetchedBytes))
	isResponseFull := func(blockCount, byteCount int) bool { return blockCount >= maxFetchedBlocks || byteCount >= byteLimit }
	sendWithTail := func(blocks []*wire.Block) {
		response := &wire.Blocks{Blocks: blocks}
		for index, block := range tail {
			isNext := committedHeight+1+uint64(index) == firstHeight+uint64(len(response.Blocks))
			if isNext && !isResponseFull(len(response.Blocks), response.SizeVT()) {
				response.Blocks = append(response.Blocks, block)
			}
		}
		p.send(&wire.Message{Body: &wire.Message_Blocks{Blocks: response}}, to)
		finish(response.SizeVT() + len(response.Blocks)*peers.BlockReadCostBytes)
	}
	if firstHeight > committedHeight {
		sendWithTail(nil)
		return
	}
	// A voter of another member may be far away, and gets more blocks per round trip.
	isNearby := to.Cluster() == p.Self.Cluster()
	p.storage.ReadCommitted(firstHeight, committedHeight, func(blockCount, byteCount int) bool {
		return isResponseFull(blockCount, byteCount) || isNearby && peers.IsCatchUpStepFull(blockCount, byteCount)
	}, sendWithTail)
}
