package executor

import (
	"bytes"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func buildStreamedMessage(collection uint64, batch *ledger.Batch) *wire.Message {
	streamed := &wire.StreamedBatch{Batch: batch.Encoded, Digest: bytes.Clone(batch.Digest[:]), Origin: uint32(batch.Origin)}
	return &wire.Message{Collection: collection, Body: &wire.Message_StreamedBatch{StreamedBatch: streamed}}
}

// separateBatches replaces all batches of a delivery by their digests, and returns the messages that stream them.
func separateBatches(message *wire.Message, batches []*ledger.Batch) (streamed []*wire.Message) {
	delivery := message.GetDelivery()
	clear(delivery.ShardBatches)
	clear(delivery.CrossBatches)
	for _, batch := range batches {
		delivery.OmittedDigests = append(delivery.OmittedDigests, batch.Digest[:]...)
		streamed = append(streamed, buildStreamedMessage(message.Collection, batch))
	}
	return streamed
}
