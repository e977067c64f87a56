package consensus

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/bodies"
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
	// IsFormerMember reports whether the log no longer exchanges messages with a node. Only an Archive uses it.
	IsFormerMember func(ledger.NodeID) bool
	// SharesDependent reports whether a company is a member of a collection that has this one as a dependency. Only an Archive uses it.
	SharesDependent func(ledger.CompanyID) bool
	// ConfirmChain is set in an epoch whose certificates retired keys could forge. The replica
	// then commits chain, which extends the committed block, only after a later call of confirm.
	// A call of refute instead means that an honest orderer has delivered a block that conflicts with chain.
	ConfirmChain func(chain []*Block, confirm, refute func())
	// GetTimeoutExtension returns the delay of a commit that an overload explains. It must be bounded.
	GetTimeoutExtension func() time.Duration
	// GetPeakLateness, if set, returns the longest recent wait of this orderer's events for a core.
	GetPeakLateness func() time.Duration
	// GetBlockInterval returns the time between blocks that the members' load requires. Nil means zero.
	GetBlockInterval func() time.Duration
	// Speeds compares the other orderers of Self's cluster. Call Replica.Advance after it has changed.
	Speeds *peers.SpeedTable
	// Fetcher is shared by the orderer's collections, and Bodies by the epochs of this one.
	Fetcher *fetch.Fetcher
	Bodies  *bodies.Table
	// Lanes is used only for a block whose Header.HasLanes holds.
	Lanes Lanes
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
}

func newParticipant(env node.Env, config Config, storage Storage) participant {
	p := participant{Config: config, env: env, storage: storage, committee: config.Committee}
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
