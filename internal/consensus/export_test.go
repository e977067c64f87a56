package consensus

import (
	"errors"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// HandleUnrequestedBlocks takes the blocks of message as if a fetch had returned them.
func (r *Replica) HandleUnrequestedBlocks(from ledger.NodeID, message *wire.Message) error {
	defer r.Advance()
	if _, err := r.addFetchedBlocks(from, message.GetBlocks().GetBlocks()); !errors.Is(err, ErrUnknownTier) {
		return err
	}
	return nil
}
