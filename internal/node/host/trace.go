package host

import (
	"bufio"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// A trace ends at the first of these limits. An event takes 64 bytes.
const (
	maxTraceSeconds    = 60
	maxTraceEventCount = 1 << 20
)

// traceEvent is a stage that a block has finished, or a message about a block. It holds no contents.
type traceEvent struct {
	timeUs       int64
	action, name string
	collection   ledger.CollectionID
	height       uint64
	peer         ledger.NodeID
}

// blockTrace collects the events of one request for /trace.
type blockTrace struct{ events []traceEvent }

func (t *blockTrace) addEvent(event traceEvent) {
	if len(t.events) < maxTraceEventCount {
		event.timeUs = time.Now().UnixMicro()
		t.events = append(t.events, event)
	}
}

func (t *blockTrace) addMessage(action string, message *wire.Message, peers ...ledger.NodeID) {
	if name, height := describeMessage(message); name != "" {
		for _, peer := range peers {
			t.addEvent(traceEvent{action: action, name: name, collection: ledger.CollectionID(message.Collection), height: height, peer: peer})
		}
	}
}

// describeMessage returns "" for a message that is not on the path of a block. The message is untrusted.
func describeMessage(message *wire.Message) (name string, height uint64) {
	switch body := message.Body.(type) {
	case *wire.Message_Proposal:
		return "proposal", decodeHeight(&wire.Header{}, body.Proposal.GetHeader())
	case *wire.Message_Votes:
		return body.Votes.GetKind().String(), body.Votes.GetHeight()
	case *wire.Message_Attestations:
		return "attestations", body.Attestations.GetFirstHeight()
	case *wire.Message_Delivery:
		return "delivery", decodeHeight(&wire.Header{}, body.Delivery.GetHeader())
	case *wire.Message_Release:
		statement := &ledger.Statement{}
		if height = decodeHeight(statement, body.Release.GetStatement()); statement.IsCheckpoint() {
			return "checkpoint", height
		}
		return "bundle", height
	case *wire.Message_Executor:
		if values := body.Executor.GetSliceValues(); values != nil {
			return "slice_values", values.Height
		} else if body.Executor.GetPartialValues() != nil {
			return "partial_values", 0
		}
	}
	return "", 0
}

// decodeHeight returns zero if encoded is malformed.
func decodeHeight(decoded interface {
	UnmarshalVT([]byte) error
	GetHeight() uint64
}, encoded []byte,
) uint64 {
	if decoded.UnmarshalVT(encoded) != nil {
		return 0
	}
	return decoded.GetHeight()
}

// TraceStage implements node.BlockTracer.
func (h *host) TraceStage(stage node.Stage, collection ledger.CollectionID, height uint64) {
	if h.trace != nil {
		h.trace.addEvent(traceEvent{action: "finish", name: string(stage), collection: collection, height: height, peer: h.self})
	}
}

// serveTrace answers after the requested time. A later request ends the collection for an earlier one.
func (h *host) serveTrace(writer http.ResponseWriter, request *http.Request) {
	seconds, err := strconv.ParseFloat(request.FormValue("seconds"), 64)
	if isInRange := seconds > 0 && seconds <= maxTraceSeconds; err != nil || !isInRange {
		http.Error(writer, fmt.Sprintf("seconds must be a number above 0 and up to %d", maxTraceSeconds), http.StatusBadRequest)
		return
	}
	trace := &blockTrace{}
	h.network.Post(func() { h.trace = trace })
	select {
	case <-time.After(time.Duration(seconds * float64(time.Second))):
	case <-request.Context().Done():
	}
	stopTrace := func() []traceEvent {
		if h.trace == trace {
			h.trace = nil
		}
		return trace.events
	}
	serveFromLoop(h, stopTrace, h.writeTrace)(writer, request)
}

func (h *host) writeTrace(writer http.ResponseWriter, _ *http.Request, events []traceEvent) {
	writer.Header().Set("Content-Type", "text/tab-separated-values; charset=utf-8")
	buffered := bufio.NewWriter(writer)
	for _, event := range events {
		_, _ = fmt.Fprintf(buffered, "%d\t%s\t%s\t%016x\t%d\t%s\n",
			event.timeUs, event.action, event.name, uint64(event.collection), event.height, h.directory.FormatNodeName(event.peer))
	}
	_ = buffered.Flush() // It fails only if the caller has disconnected.
}
