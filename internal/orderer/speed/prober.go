package speed

import (
	"errors"
	"slices"
	"time"

	"pinegate.example/cordon/internal/catchup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/peers"
	"pinegate.example/cordon/internal/wire"
)

const (
	// minRoundPeriod is prime, so that a peer that is stopped periodically is sampled in every phase.
	minRoundPeriod = 83 * time.Millisecond
	maxRoundPeriod = time.Second
	// roundTripsPerPeriod leaves time to tell a slow answer from a normal one.
	roundTripsPerPeriod = 4
	// idleRoundCount is the number of rounds that follow the last commit.
	idleRoundCount = 12
)

// Config connects a Prober to its orderer.
type Config struct {
	Peers []ledger.NodeID
	// Table receives the round trips to Peers.
	Table *peers.SpeedTable
	// IsReady reports whether the orderer has caught up. Until then it answers no ping, so its peers find it slow.
	IsReady func() bool
	// HandleSlowPeer runs after each round that leaves a peer slow.
	HandleSlowPeer func()
}

// Prober pings every peer once per round, and answers their pings.
type Prober struct {
	Config
	env   node.Env
	timer node.Timer
	// collection had the last commit. The pings share its queues, and so its delays.
	collection          ledger.CollectionID
	remainingRoundCount int

	// The current round. Its nonce keeps a peer from answering in advance.
	nonce      uint64
	startedAt  time.Time
	period     time.Duration
	roundTrips map[ledger.NodeID]time.Duration
}

// NewProber returns an idle prober.
func NewProber(env node.Env, config Config) *Prober {
	p := &Prober{Config: config, env: env, roundTrips: map[ledger.NodeID]time.Duration{}}
	p.timer = env.NewTimer(p.finishRound)
	return p
}

// NoteCommit starts or extends the measurement.
func (p *Prober) NoteCommit(collection ledger.CollectionID) {
	p.collection, p.remainingRoundCount = collection, idleRoundCount
	if !p.timer.IsRunning() && len(p.Peers) > 0 {
		p.startRound()
	}
}

func (p *Prober) startRound() {
	p.nonce, p.startedAt = catchup.DrawRequestNonce(p.env), p.env.Now()
	p.period = min(max(roundTripsPerPeriod*p.Table.GetRoundTrip(), minRoundPeriod), maxRoundPeriod)
	for _, peer := range p.Peers {
		p.roundTrips[peer] = p.period
	}
	p.sendPing(uint64(p.collection), &wire.Ping{Nonce: p.nonce}, p.Peers...)
	p.timer.Reset(p.period)
}

func (p *Prober) finishRound() {
	p.Table.AddOwnLateness(p.env.Now().Sub(p.startedAt) - p.period)
	p.Table.AddRound(func(peer ledger.NodeID) time.Duration { return p.roundTrips[peer] }, p.env.IsLinkDown)
	p.remainingRoundCount--
	if p.remainingRoundCount > 0 {
		p.startRound()
	}
	if slices.ContainsFunc(p.Peers, p.Table.IsSlow) {
		p.HandleSlowPeer()
	}
}

func (p *Prober) sendPing(collection uint64, ping *wire.Ping, to ...ledger.NodeID) {
	p.env.Send(&wire.Message{Collection: collection, Body: &wire.Message_Ping{Ping: ping}}, to...)
}

// HandlePing processes a ping or an answer, and returns an error if the sender misbehaved.
func (p *Prober) HandlePing(from ledger.NodeID, message *wire.Message) error {
	switch ping := message.GetPing(); {
	case !slices.Contains(p.Peers, from):
		return errors.New("ping from a node that is no orderer of this cluster")
	case !ping.Answer && p.IsReady():
		p.sendPing(message.Collection, &wire.Ping{Nonce: ping.Nonce, Answer: true}, from)
	case ping.Answer && ping.Nonce == p.nonce:
		p.roundTrips[from] = min(p.roundTrips[from], max(p.env.Now().Sub(p.startedAt), 0))
	}
	return nil
}
