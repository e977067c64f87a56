package fetchtest

import (
	"math"
	"sync/atomic"

	"pinegate.example/cordon/internal/wire"
)

var lastRequestID atomic.Uint64

// MarkQuery gives message a header with a new request ID, if it is the query of a fetch. A server ignores a query without one.
// The header asks for the whole response at once.
func MarkQuery(message *wire.Message) *wire.Message {
	switch message.Body.(type) {
	case *wire.Message_BlockRequest, *wire.Message_BatchFetch, *wire.Message_DeliveryRequest,
		*wire.Message_AnchorRequest, *wire.Message_HistoryRequest, *wire.Message_Renewal:
	default:
		if body := message.GetExecutor(); body.GetPartRequest() == nil && body.GetRecordRequest() == nil {
			return message
		}
	}
	message.Fetch = &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_QUERY, RequestId: lastRequestID.Add(1), ChunkCount: math.MaxInt32}
	return message
}

// BuildClose returns the message that lets the server discard the response of which part is a message.
func BuildClose(part *wire.Message) *wire.Message {
	control := &wire.FetchControl{Action: wire.FetchAction_FETCH_ACTION_CLOSE, Id: part.Fetch.RequestId}
	return &wire.Message{Collection: part.Collection, Body: &wire.Message_FetchControl{FetchControl: control}}
}
