package filter

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// scriptedPeer is an orderer or an executor that replays a fixture's logs. Its state survives a restart.
type scriptedPeer struct {
	id   ledger.NodeID
	logs []*peerLog
}

// peerLog is a scripted peer's state in one collection.
type peerLog struct {
	*collectionLog
	peer       ledger.NodeID
	parameters ledger.Parameters
	senders    *stream.BlockSenders
	streamed   *stream.BatchReceiver
	// streamedHeight is the last block whose batch an orderer has streamed.
	streamedHeight uint64
	descriptor     *ledger.Collection
	receiver       *stream.Receiver
	checkpoint     ledger.Checkpoint
	// next is the next release of an orderer, or the next block of an executor.
	next uint64
	// heightLimit is the last block that the peer commits or executes.
	heightLimit uint64
	// An executor has releaseSenders in place of senders.
	releaseSenders  []*stream.ReleaseSender
	firstBodyHeight uint64
}

func newScriptedPeer(f *fixture, id ledger.NodeID) *scriptedPeer {
	p := &scriptedPeer{id: id}
	for _, log := range f.logs {
		p.logs = append(p.logs, &peerLog{
			collectionLog: log, descriptor: f.directory.FindCollection(log.id), peer: id,
			parameters: f.directory.Parameters, next: 1, heightLimit: uint64(len(log.headers)),
		})
	}
	return p
}

func (p *scriptedPeer) buildMachine(env node.Env) (node.Machine, error) {
	for _, log := range p.logs {
		filters := slices.Concat(log.parameters.ListInnerNeighbors(p.id), log.parameters.ListOuterNeighbors(p.id))
		log.createSenders(env, filters)
		log.receiver = stream.NewReceiver(env, log.id, filters, func(ledger.NodeID) *wire.Ack {
			return &wire.Ack{Next: log.next, CheckpointHeight: log.checkpoint.Height, FirstBodyHeight: log.firstBodyHeight}
		})
	}
	return &simnet.Script{
		OnStart: func() {
			for _, log := range p.logs {
				log.setCheckpoint(log.checkpoint)
				log.senders.Start()
				for _, sender := range log.releaseSenders {
					sender.Restart()
				}
			}
		},
		OnLinkUp: func(peer ledger.NodeID) {
			for _, log := range p.logs {
				log.senders.HandleLinkUp(peer)
				if !log.isOrderer() && peer.Role() == ledger.RoleFilter {
					log.releaseSenders[peer.Index()].Restart()
				}
			}
		},
		OnMessage: func(from ledger.NodeID, message *wire.Message) {
			for _, log := range p.logs {
				if uint64(log.id) == message.Collection {
					log.handleMessage(from, message)
				}
			}
		},
	}, nil
}

func (l *peerLog) isOrderer() bool { return l.peer.Role() == ledger.RoleOrderer }

func (l *peerLog) createSenders(env node.Env, filters []ledger.NodeID) {
	inner := l.parameters.ListInnerNeighbors(l.peer)
	l.senders = stream.NewBlockSenders(stream.NewDeferrer(env, inner), l.parameters, l.id, stream.NewSentBatchQuotas(l.parameters, len(inner)),
		func(height uint64) *stream.Block { return l.blocks[height-1] })
	if l.isOrderer() {
		return
	}
	l.streamed = stream.NewBatchReceiver(env, l.parameters, l.descriptor, stream.NewReceivedBatchQuotas(l.parameters, len(filters)))
	l.releaseSenders = nil
	for _, filter := range filters {
		l.releaseSenders = append(l.releaseSenders, stream.NewReleaseSender(env, l.id, filter, l.loadShare))
	}
}

func (l *peerLog) loadShare(sequence, firstBodyHeight uint64) *wire.Message {
	share := l.shares[l.peer.Index()][sequence-1]
	if l.heights[sequence-1] < firstBodyHeight {
		return stream.OmitBody(share)
	}
	return share
}

// handleMessage compares with the fixture where a real node would verify.
func (l *peerLog) handleMessage(from ledger.NodeID, message *wire.Message) {
	switch body := message.Body.(type) {
	case *wire.Message_Ack:
		l.senders.HandleAck(from, body.Ack)
		if !l.isOrderer() {
			l.releaseSenders[from.Index()].HandleAck(body.Ack)
		}
	case *wire.Message_Probe:
		for _, checkpoint := range l.checkpoints {
			if !l.isOrderer() && checkpoint.Height > l.checkpoint.Height && isEqual(checkpoint.Proof, body.Probe.Checkpoint) {
				l.setCheckpoint(checkpoint)
			}
		}
		l.receiver.AnswerProbe(from, nil)
	case *wire.Message_StreamedBatch:
		if !l.isOrderer() {
			_, _ = l.streamed.AddBatch(from, body.StreamedBatch) // A faulty filter's batch is dropped.
		}
	default:
		if delivery := message.GetDelivery(); delivery != nil && !l.isOrderer() {
			complete, _ := l.streamed.CompleteDelivery(from, delivery)
			if complete == nil {
				l.receiver.SendAck(from, func(ack *wire.Ack) { ack.Repeat = true })
				return
			}
			message = &wire.Message{Collection: message.Collection, Body: &wire.Message_Delivery{Delivery: complete}}
		}
		if expected := l.listExpected(); l.next <= uint64(len(expected)) && isEqual(message, expected[l.next-1]) {
			l.next++
			l.receiver.NoteProgress(message.SizeVT())
			l.updateRange()
		}
	}
}

func (l *peerLog) listExpected() []*wire.Message {
	if l.isOrderer() {
		return l.releases
	}
	return l.deliveries
}

func (l *peerLog) setCheckpoint(checkpoint ledger.Checkpoint) {
	l.checkpoint = checkpoint
	if l.isOrderer() {
		l.senders.SetCheckpoint(checkpoint)
	} else {
		l.next = max(l.next, checkpoint.Height+1)
	}
	l.updateRange()
}

func (l *peerLog) updateRange() {
	if l.isOrderer() {
		height := l.checkpoint.Height
		for height < l.heightLimit && l.parameters.IsInWindow(l.headers[height], l.checkpoint.LogBytes) {
			height++
		}
		for ; l.streamedHeight < height; l.streamedHeight++ {
			l.senders.StreamBatch(l.blocks[l.streamedHeight].ShardBatches[0])
		}
		l.senders.SetRange(l.checkpoint.Height+1, height+1)
		return
	}
	releaseCount, _ := slices.BinarySearch(l.heights, min(l.next, l.heightLimit+1))
	for _, sender := range l.releaseSenders {
		sender.SetRange(l.checkpoint.Sequence+1, max(uint64(releaseCount), l.checkpoint.Sequence)+1)
	}
}

func isEqual(a, b wire.Marshaler) bool { return slices.Equal(wire.Encode(a), wire.Encode(b)) }
