package sim

import (
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

type responseKey struct {
	from, to  ledger.NodeID
	requestID uint64
}

// chunkedResponses holds the chunks that were sent of each unfinished response, so that observers see its content.
type chunkedResponses map[responseKey][]byte

// assembleMessage returns the whole response for its last chunk, nil for its other parts, and any other message itself.
func (c chunkedResponses) assembleMessage(from, to ledger.NodeID, message *wire.Message) *wire.Message {
	if control := message.GetFetchControl(); control.GetAction() == wire.FetchAction_FETCH_ACTION_CLOSE {
		delete(c, responseKey{to, from, control.Id})
	}
	header := message.Fetch
	if header.GetPart() != wire.FetchPart_FETCH_PART_SIZE && header.GetPart() != wire.FetchPart_FETCH_PART_CHUNK {
		return message
	}
	key := responseKey{from, to, header.RequestId}
	if int(header.ChunkIndex)*fetch.ChunkBytes != len(c[key]) {
		return nil
	}
	encoded := append(c[key], header.Data...) //nolint:gocritic // The map element is replaced or deleted.
	if c[key] = encoded; len(encoded) < int(header.ByteCount) {
		return nil
	}
	delete(c, key)
	response, _ := ledger.DecodeMessage(from.Role(), to.Role(), encoded)
	return response
}
