package host

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// Now implements node.Env.
func (h *host) Now() time.Time { return time.Now() }

// Send implements node.Env.
func (h *host) Send(message *wire.Message, to ...ledger.NodeID) {
	if h.isStopping {
		return
	}
	if h.trace != nil {
		h.trace.addMessage("send", message, to...)
	}
	if err := h.network.Send(message, to...); err != nil {
		// The size and the receivers can depend on input that every replica gets, so stopping would stop all collections of the cluster.
		h.logger.Error("dropped a message", "collection", fmt.Sprintf("%016x", message.Collection), "cause", err)
	}
}

// TrackTransmission implements node.Env.
func (h *host) TrackTransmission(collection ledger.CollectionID, peer ledger.NodeID) node.TransmissionTracker {
	return h.network.TrackTransmission(collection, peer)
}

// IsLinkDown implements node.Env. A node has no link to itself, and so no link event.
func (h *host) IsLinkDown(peer ledger.NodeID) bool {
	return peer != h.self && h.network.IsLinkDown(peer)
}

// GetWireVersion implements node.Env.
func (h *host) GetWireVersion(peer ledger.NodeID) wire.ProtocolVersion {
	return h.network.GetWireVersion(peer)
}

// Random implements node.Env.
func (h *host) Random() io.Reader { return rand.Reader }

// Logger implements node.Env.
func (h *host) Logger() *slog.Logger { return h.logger }

// Fail implements node.Env.
func (h *host) Fail(cause error) {
	h.isStopping = true
	h.failure = cmp.Or(h.failure, cause, errors.New("machine failed without a cause"))
}
