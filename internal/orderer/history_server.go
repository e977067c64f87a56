package orderer

import (
	"errors"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer/rejoin"
	"pinegate.example/cordon/internal/wire"
)

// historyBlockCostBytes is charged for the lookups of each block of a history page, in addition to its size.
const historyBlockCostBytes = 8 << 10

func (b *committedBlock) encodeAttested() *wire.AttestedBlock {
	return &wire.AttestedBlock{Block: b.Encode(), Attestations: b.attestations}
}

// handleAnchorRequest answers also without a log of the collection, since the peer starts no log until it has its answers.
func (o *Orderer) handleAnchorRequest(from ledger.NodeID, message *wire.Message) error {
	if from.Role() != ledger.RoleOrderer || from.Cluster() != o.self.Cluster() {
		return errors.New("anchor request is not from an orderer of this cluster")
	}
	o.fetcher.ServeQuery(from, message, fetch.PriorityHistory, func(respond fetch.Responder) {
		sendAnchor := func(anchor *wire.Anchor, blockCount int) {
			respond(&wire.Message{Body: &wire.Message_Anchor{Anchor: rejoin.LimitAnchor(anchor)}}, blockCount*historyBlockCostBytes)
		}
		if log := o.logByID[ledger.CollectionID(message.Collection)]; log != nil && log.selectAnchorHeight() > 0 {
			log.readAnchor(func(anchor *wire.Anchor) { sendAnchor(anchor, 2+len(anchor.EpochEnds)) })
		} else {
			sendAnchor(&wire.Anchor{}, 0)
		}
	})
	return nil
}

// selectAnchorHeight returns the highest block that can be an anchor, or zero.
func (l *collectionLog) selectAnchorHeight() uint64 {
	if l.store.firstHeight > l.store.horizon || len(l.pastEpochs) > rejoin.MaxEpochEnds {
		return 0
	}
	height := l.history.delivered.Height - min(l.history.delivered.Height, ledger.BatchLifetimeBlocks)
	for ; height >= l.store.firstHeight; height-- {
		if height, _ = l.history.getHeader(height).GetVectorBase(); l.findCommittee(height+1).Genesis.Height != height {
			break
		}
	}
	if l.store.lacksBodies(height) {
		return 0
	}
	return height
}

// readAnchor calls done, unless the node fails. The log must have a block that can be an anchor.
func (l *collectionLog) readAnchor(done func(*wire.Anchor)) {
	height, tip, anchor := l.selectAnchorHeight(), l.history.delivered, &wire.Anchor{}
	attestations, err := l.store.readAttestations(tip.Height)
	if err == nil {
		anchor.EpochEnds, err = l.readEpochEnds(l.findCommittee(height).Epoch - consensus.GetFirstEpoch(l.collection))
	}
	if err != nil {
		l.history.fail(height, err)
		return
	}
	anchor.Tip = &wire.AttestedBlock{Block: &wire.Block{Header: tip.Encoded}, Attestations: attestations}
	l.store.readBlocks(blockSelection{heights: []uint64{height}, shard: allSections, isFull: rejoin.IsPageFull, isForPeer: true}, func(blocks []*committedBlock) {
		if len(blocks) == 0 {
			done(&wire.Anchor{})
			return
		}
		anchor.Block = blocks[0].encodeAttested()
		proofs := []attestedHeader{{tip, &anchor.Tip.Attestations}, {blocks[0].Header, &anchor.Block.Attestations}}
		for epoch, end := range anchor.EpochEnds {
			proofs = append(proofs, attestedHeader{l.findCommittee(l.pastEpochs[epoch].endHeight + 1).Genesis, &end.Attestations})
		}
		l.renewAnchor(anchor, proofs, done)
	})
}

// attestedHeader is a header of an anchor, and the field that has its attestations.
type attestedHeader struct {
	header       *ledger.Header
	attestations *[]*wire.Signature
}

// renewAnchor calls done with anchor once no refused key has attested any of proofs, or with an empty anchor if a renewal fails.
func (l *collectionLog) renewAnchor(anchor *wire.Anchor, proofs []attestedHeader, done func(*wire.Anchor)) {
	var refusedHeights []uint64
	for _, proof := range proofs {
		if accepted := l.history.renewer.SelectAttestations(proof.header, *proof.attestations); accepted != nil {
			*proof.attestations = accepted
		} else {
			refusedHeights = append(refusedHeights, proof.header.Height)
		}
	}
	if len(refusedHeights) == 0 {
		done(anchor)
		return
	}
	l.history.renewer.RenewBlocks(refusedHeights, func(isRenewed bool) {
		if isRenewed {
			l.renewAnchor(anchor, proofs, done)
		} else {
			done(&wire.Anchor{})
		}
	})
}

func (l *collectionLog) readEpochEnds(epochCount uint32) ([]*wire.EpochEnd, error) {
	ends := make([]*wire.EpochEnd, epochCount)
	for epoch := range ends {
		attestations, err := l.store.readAttestations(l.pastEpochs[epoch].endHeight)
		if err != nil {
			return nil, err
		}
		ends[epoch] = &wire.EpochEnd{Proof: &wire.Blocks{}, Attestations: attestations}
		if err := l.store.readMessage(l.store.buildKey(keyEpochEnd), uint64(l.pastEpochs[epoch].committee.Epoch), ends[epoch].Proof); err != nil {
			return nil, err
		}
	}
	return ends, nil
}

func (l *collectionLog) handleHistoryRequest(from ledger.NodeID, message *wire.Message) error {
	if from.Cluster() != l.self.Cluster() {
		return errors.New("history request from another cluster")
	}
	l.fetcher.ServeQuery(from, message, fetch.PriorityHistory, func(respond fetch.Responder) {
		page := &wire.HistoryPage{LastHeight: message.GetHistoryRequest().GetLastHeight()}
		response := &wire.Message{Body: &wire.Message_HistoryPage{HistoryPage: page}}
		if page.LastHeight < l.store.firstHeight || page.LastHeight > l.history.delivered.Height {
			respond(response, 0)
			return
		}
		selected := blockSelection{heights: listHeights(page.LastHeight, l.store.firstHeight), shard: allSections, isFull: rejoin.IsPageFull, isForPeer: true}
		l.store.readBlocks(selected, func(blocks []*committedBlock) {
			for _, block := range blocks {
				page.Blocks = append(page.Blocks, block.encodeAttested())
			}
			respond(response, len(blocks)*historyBlockCostBytes)
		})
	})
	return nil
}
