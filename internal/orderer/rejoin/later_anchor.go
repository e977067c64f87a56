package rejoin

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func buildAnchorQuery(ledger.NodeID) *wire.Message {
	return &wire.Message{Body: &wire.Message_AnchorRequest{AnchorRequest: &wire.AnchorRequest{}}}
}

// RequestAnchor asks the cluster's other orderers in turn for an anchor of collection, until acceptAnchor returns true for a verified one.
func RequestAnchor(config Config, collection *ledger.Collection, acceptAnchor func(*Anchor) bool) *fetch.Transfer {
	return config.Fetcher.StartTransfer(fetch.Request{
		Collection: collection.ID, Priority: fetch.PriorityHistory, MaxBytes: ledger.MaxMessageBytes,
		ListSources: func() []ledger.NodeID { return config.ClusterPeers },
		BuildQuery:  buildAnchorQuery,
		HandleResponse: func(_ ledger.NodeID, response *wire.Message) error {
			if response.GetAnchor().GetBlock() == nil {
				return fetch.ErrUnavailable
			}
			switch anchor, err := (verifier{config, collection}).verifyAnchor(response.GetAnchor()); {
			case err != nil && !errors.Is(err, errUnknownGeneration):
				return fmt.Errorf("anchor: %w", err)
			case err != nil || !acceptAnchor(anchor):
				return fetch.ErrUnavailable
			default:
				return nil
			}
		},
	})
}
