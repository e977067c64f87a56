package requesterror

import (
	"errors"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/files"
)

// Handle takes the error of a read for a peer's request, and reports whether it has stopped the node.
// Only disk damage does, which starts a repair. After any other error the caller drops the request, since a peer
// can send the same one to every node of the cluster.
func Handle(env node.Env, peer ledger.NodeID, cause error) (hasFailed bool) {
	if errors.Is(cause, files.ErrCorrupt) {
		env.Fail(cause)
		return true
	}
	env.Logger().Error("cannot answer a request", "peer", peer, "cause", cause)
	return false
}
