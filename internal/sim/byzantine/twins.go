package byzantine

import (
	"errors"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// twinEnv is the Env of a second honest machine with the node's keys.
type twinEnv struct {
	node.Env
	node         *Node
	isOnTwinSide func(ledger.NodeID) bool
	isStopped    bool
}

// isBinding reports whether message is of a kind on which the twins may disagree.
func isBinding(message *wire.Message) bool {
	return message.GetProposal() != nil || message.GetVotes() != nil || message.GetTermStart() != nil
}

// installTwins starts a twin on a copy of the disk. Each of the two machines
// proposes to and votes before its own half of the committee.
func installTwins(n *Node) {
	env := &twinEnv{Env: n.Env, node: n, isOnTwinSide: n.drawHalf()}
	twin, err := env.buildTwin()
	if err != nil {
		n.Env.Fail(err)
		return
	}
	twin.Start()
	n.OnStop = func() { env.isStopped = true }
	mask := &incarnationMask{self: ledger.NodeID(n.config.Node)}
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		mask.noteSent(message)
		return !isBinding(message) || !env.isOnTwinSide(to)
	}
	n.OnReceive = func(from ledger.NodeID, message *wire.Message) bool {
		if !env.isStopped && from.Role() == ledger.RoleOrderer {
			twin.HandleMessage(from, CloneMessage(message))
		}
		mask.maskReceived(message)
		return true
	}
}

func (e *twinEnv) buildTwin() (node.Machine, error) {
	var batch kv.Batch
	store := memorykv.New()
	err := e.node.store.Scan(nil, nil, func(entry kv.Entry) bool {
		batch.Set(entry.Key, entry.Version, entry.Value)
		return true
	})
	if err == nil {
		err = errors.Join(store.Apply(&batch), files.CopyAll(store.GetFiles(), e.node.store.GetFiles()))
	}
	if err != nil {
		return nil, err
	}
	return NewTwin(e, e.node.config, e.node.Directory, store)
}

// Now differs from the first machine's clock, and so does every header.
func (e *twinEnv) Now() time.Time { return e.Env.Now().Add(time.Microsecond) }

func (e *twinEnv) Send(message *wire.Message, to ...ledger.NodeID) {
	for _, peer := range to {
		switch {
		case e.isStopped || peer.Role() != ledger.RoleOrderer:
		case !isBinding(message):
			e.Env.Send(message, peer)
		case e.isOnTwinSide(peer):
			e.node.Inject(message, peer)
		}
	}
}

func (e *twinEnv) NewPreciseTimer(fire func()) node.Timer { return e.NewTimer(fire) }

func (e *twinEnv) NewTimer(fire func()) node.Timer { return e.Env.NewTimer(e.guardCallback(fire)) }
func (e *twinEnv) RunAsync(work, done func())      { e.Env.RunAsync(work, e.guardCallback(done)) }
func (e *twinEnv) Fail(error)                      { e.isStopped = true }

// guardCallback returns a function that calls run unless the twin has stopped.
func (e *twinEnv) guardCallback(run func()) func() {
	return func() {
		if !e.isStopped {
			run()
		}
	}
}
