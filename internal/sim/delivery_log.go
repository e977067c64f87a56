package sim

import (
	"bytes"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// deliveryLog reconstructs the blocks of one collection from the messages that enter the firewalls. Unlike the
// receipts, it shows every ordered copy of a submission.
type deliveryLog struct {
	world      *World
	collection *ledger.Collection
	batches    map[ledger.Hash][]byte
	sections   map[sectionKey][]ledger.Hash
}

type sectionKey struct {
	encodedHeader string
	section       int
}

func newDeliveryLog(w *World, collection *ledger.Collection) *deliveryLog {
	return &deliveryLog{w, collection, map[ledger.Hash][]byte{}, map[sectionKey][]ledger.Hash{}}
}

func (l *deliveryLog) observeMessage(from, to ledger.NodeID, message *wire.Message) {
	if streamed := message.GetStreamedBatch(); streamed != nil {
		l.addBatch(streamed.Batch)
	}
	delivery := message.GetDelivery()
	if delivery == nil || to.Role() != ledger.RoleFilter || from.Role() != ledger.RoleOrderer || !l.world.isHonest(from) {
		return
	}
	omittedDigests := delivery.OmittedDigests
	addSection := func(section int, batches [][]byte) {
		digests := make([]ledger.Hash, len(batches))
		for index, encoded := range batches {
			if len(encoded) > 0 {
				digests[index] = l.addBatch(encoded)
			} else {
				omittedDigests = omittedDigests[copy(digests[index][:], omittedDigests):]
			}
		}
		l.sections[sectionKey{string(delivery.Header), section}] = digests
	}
	addSection(to.Cluster().Shard, delivery.ShardBatches)
	addSection(l.world.Parameters.ShardCount, delivery.CrossBatches)
}

func (l *deliveryLog) addBatch(encoded []byte) ledger.Hash {
	digest := ledger.ComputeBatchDigest(encoded)
	if l.batches[digest] == nil {
		l.batches[digest] = bytes.Clone(encoded)
	}
	return digest
}

// listSectionTransactions returns, by position, the transactions of World.Clients in the section that contains position.
func (l *deliveryLog) listSectionTransactions(position uint64) map[uint64]*Transaction {
	header, section := l.world.findHeader(l.collection, position), 0
	for header.GetSectionStart(section+1) <= position {
		section++
	}
	transactions, nextPosition := map[uint64]*Transaction{}, header.GetSectionStart(section)
	for _, digest := range l.sections[sectionKey{string(header.Encoded), section}] {
		batch, err := l.world.Parameters.ParseBatch(l.collection, l.batches[digest])
		if err != nil {
			continue // Only an empty recovery batch can have been streamed before the loads started.
		}
		for _, ordered := range batch.Submissions {
			for _, c := range l.world.Clients {
				if sent, found := c.attempts[ledger.ComputeSubmissionID(ordered.Encoded)]; found {
					for index, t := range sent.transactions {
						transactions[nextPosition+uint64(index)] = t
					}
				}
			}
			nextPosition += uint64(ordered.Envelope.TransactionCount)
		}
	}
	return transactions
}
