package byzantine

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// tickPeriod separates the calls of Hooks.OnTick.
const tickPeriod = 100 * time.Millisecond

// Options configure a faulty node.
type Options struct {
	// Variants are active in turn, each for RotationPeriod. With a period of zero only the first is.
	Variants       []Variant
	RotationPeriod time.Duration
	// SelectVariant, if set, replaces Variants. It is polled once per RotationPeriod,
	// and its result is installed if the name has changed.
	SelectVariant func() Variant
	// OnAct, if set, is called on the event loop for each deviation from the protocol.
	OnAct func(variantName string)
	// IsIdle, if set, suspends Hooks.OnTick while it returns true, so that the logs can stop growing.
	IsIdle func() bool
	// GetCommittee, if set, returns the current committee. Otherwise variants inject to that of the first epoch.
	GetCommittee func(*ledger.Collection) *consensus.Committee
	// NewHonest, if set, builds the wrapped machine instead of daemon.NewMachine.
	NewHonest daemon.MachineFactory
}

// NewFactory returns the factory of a faulty node.
func NewFactory(options Options) daemon.MachineFactory {
	return func(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
		if len(options.Variants) == 0 && options.SelectVariant == nil {
			return nil, errors.New("options name no variant")
		}
		var seed [32]byte
		if _, err := io.ReadFull(env.Random(), seed[:]); err != nil {
			return nil, fmt.Errorf("read a random seed: %w", err)
		}
		n := &Node{
			ID: ledger.NodeID(config.Node), Env: env, Directory: directory, Random: rand.New(rand.NewChaCha8(seed)),
			config: config, store: store, options: options,
		}
		var err error
		switch n.ID.Role() {
		case ledger.RoleOrderer:
			n.signer, err = directory.Suite.NewSigner(config.SigningSeed)
		case ledger.RoleExecutor:
			n.signer, err = directory.Suite.NewShareSigner(config.ReleaseShare)
		}
		if err != nil {
			return nil, fmt.Errorf("signing key: %w", err)
		}
		newHonest := daemon.NewMachine
		if options.NewHonest != nil {
			newHonest = options.NewHonest
		}
		n.Honest, err = newHonest(&hookedEnv{env, n}, config, directory, store)
		return &machine{Machine: n.Honest, node: n}, err
	}
}

// hookedEnv passes what the honest machine sends through Hooks.OnSend.
type hookedEnv struct {
	node.Env
	node *Node
}

func (e *hookedEnv) Send(message *wire.Message, to ...ledger.NodeID) {
	if e.node.OnSend == nil {
		e.Env.Send(message, to...)
		return
	}
	for _, peer := range to {
		if clone := CloneMessage(message); e.node.OnSend(peer, clone) {
			e.Env.Send(clone, peer)
		}
	}
}

// InterceptResponse implements node.ResponseInterceptor.
func (e *hookedEnv) InterceptResponse(response *wire.Message, to ledger.NodeID) *wire.Message {
	if e.node.OnSend != nil {
		if response = CloneMessage(response); !e.node.OnSend(to, response) {
			return nil
		}
	}
	if network, isInterceptor := e.Env.(node.ResponseInterceptor); isInterceptor {
		return network.InterceptResponse(response, to)
	}
	return response
}

// machine passes what the honest machine receives through the hooks, and rotates the variants.
type machine struct {
	node.Machine
	node                     *Node
	activationCount          int
	rotationTimer, tickTimer node.Timer
}

func (m *machine) Start() {
	m.rotationTimer, m.tickTimer = m.node.Env.NewTimer(m.activateNextVariant), m.node.Env.NewTimer(m.handleTick)
	m.Machine.Start()
	m.activateNextVariant()
}

func (m *machine) activateNextVariant() {
	options := m.node.options
	if options.SelectVariant == nil {
		m.installVariant(options.Variants[m.activationCount%len(options.Variants)])
		m.activationCount++
	} else if variant := options.SelectVariant(); variant.Name != m.node.variantName {
		m.installVariant(variant)
	}
	if options.RotationPeriod > 0 {
		m.rotationTimer.Reset(options.RotationPeriod)
	}
}

func (m *machine) installVariant(variant Variant) {
	n := m.node
	if n.OnStop != nil {
		n.OnStop()
	}
	n.Hooks, n.variantName = Hooks{}, variant.Name
	variant.Install(n)
	if m.tickTimer.Stop(); n.OnTick != nil {
		m.tickTimer.Reset(tickPeriod)
	}
}

func (m *machine) handleTick() {
	m.tickTimer.Reset(tickPeriod)
	if isIdle := m.node.options.IsIdle; isIdle == nil || !isIdle() {
		m.node.OnTick()
	}
}

func (m *machine) HandleMessage(from ledger.NodeID, message *wire.Message) {
	if m.node.OnReceive == nil || m.node.OnReceive(from, message) {
		m.Machine.HandleMessage(from, message)
	}
}
