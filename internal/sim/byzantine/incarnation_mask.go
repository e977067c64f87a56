package byzantine

import (
	"slices"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// incarnationMask hides a twin's incarnations from an honest machine, which would otherwise stop voting.
type incarnationMask struct {
	self ledger.NodeID
	// sent has, by collection, the last incarnation of self that the machine has sent.
	sent map[uint64]*wire.Incarnation
}

func (m *incarnationMask) findOwnIndex(message *wire.Message) int {
	return slices.IndexFunc(message.GetStatus().GetIncarnations(), func(incarnation *wire.Incarnation) bool {
		return ledger.NodeID(incarnation.GetSignature().GetSigner()) == m.self
	})
}

func (m *incarnationMask) noteSent(message *wire.Message) {
	if index := m.findOwnIndex(message); index >= 0 {
		if m.sent == nil {
			m.sent = map[uint64]*wire.Incarnation{}
		}
		m.sent[message.Collection] = message.GetStatus().Incarnations[index]
	}
}

func (m *incarnationMask) maskReceived(message *wire.Message) {
	if status := message.GetStatus(); m.findOwnIndex(message) >= 0 {
		status.Incarnations = consensus.IncarnationList(status.Incarnations).DropOrderer(m.self)
		if sent := m.sent[message.Collection]; sent != nil {
			status.Incarnations = append(status.Incarnations, sent)
		}
	}
}

type maskedEnv struct {
	node.Env
	mask *incarnationMask
}

func (e maskedEnv) Send(message *wire.Message, to ...ledger.NodeID) {
	e.mask.noteSent(message)
	e.Env.Send(message, to...)
}

type maskedMachine struct {
	node.Machine
	mask *incarnationMask
}

func (m maskedMachine) HandleMessage(from ledger.NodeID, message *wire.Message) {
	m.mask.maskReceived(message)
	m.Machine.HandleMessage(from, message)
}

// NewTwin is daemon.NewMachine for an orderer that keeps voting beside another one with its key.
func NewTwin(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
	mask := &incarnationMask{self: ledger.NodeID(config.Node)}
	machine, err := daemon.NewMachine(maskedEnv{env, mask}, config, directory, store)
	return maskedMachine{machine, mask}, err
}
