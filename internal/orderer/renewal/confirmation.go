package renewal

import (
	"bytes"
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// confirmation asks each peer whether its log agrees with a chain. The answers need no signature, since a retired
// machine's TLS certificate is refused too.
type confirmation struct {
	// hashes are those of the blocks from firstHeight on.
	firstHeight uint64
	hashes      []ledger.Hash
	transfers   []*fetch.Transfer
}

func (c *confirmation) getLastHeight() uint64 { return c.firstHeight + uint64(len(c.hashes)) - 1 }

// agreesWith also holds for a block before the chain, so that a cluster which has lost all of its disks can follow its partners.
func (c *confirmation) agreesWith(height uint64, hash []byte) bool {
	return len(hash) > 0 && (height < c.firstHeight || height <= c.getLastHeight() && bytes.Equal(hash, c.hashes[height-c.firstHeight][:]))
}

func (c *confirmation) cancelTransfers() {
	for _, transfer := range c.transfers {
		transfer.Cancel()
	}
}

// ConfirmChain calls confirm once 2f peers have delivered no block that conflicts with hashes, the chain from firstHeight.
// If f+1 honest orderers of the cluster have such a block, one of them is among any 2f peers. f must be positive.
// It calls refute instead once f+1 peers have delivered such a block.
func (r *Renewer) ConfirmChain(firstHeight uint64, hashes []ledger.Hash, confirm, refute func()) {
	c, missingCount := &confirmation{firstHeight: firstHeight, hashes: hashes}, 2*r.Directory.OrdererFaults
	r.confirmations = append(r.confirmations, c)
	refuters := map[ledger.NodeID]bool{}
	for _, peer := range r.ClusterPeers {
		c.transfers = append(c.transfers, r.Fetcher.StartTransfer(fetch.Request{
			Collection: r.Collection, Priority: fetch.PriorityCatchUp, MaxBytes: fetch.ChunkBytes, ExpectedBytes: len(ledger.Hash{}),
			ListSources: func() []ledger.NodeID { return []ledger.NodeID{peer} },
			BuildQuery: func(ledger.NodeID) *wire.Message {
				return &wire.Message{Body: &wire.Message_Renewal{Renewal: &wire.Renewal{LastHeight: c.getLastHeight()}}}
			},
			HandleResponse: func(_ ledger.NodeID, response *wire.Message) error {
				switch answer := response.GetRenewal(); {
				case len(answer.GetLastHash()) == 0:
					return fetch.ErrUnavailable
				case c.agreesWith(answer.LastHeight, answer.LastHash):
					if missingCount--; missingCount == 0 {
						c.cancelTransfers()
						confirm()
					}
				default:
					if refuters[peer] = true; len(refuters) <= r.Directory.OrdererFaults {
						return fetch.ErrUnavailable
					}
					c.cancelTransfers()
					r.confirmations = slices.DeleteFunc(r.confirmations, func(other *confirmation) bool { return other == c })
					refute()
				}
				return nil
			},
		}))
	}
}

// CancelConfirmations ends those that the commit of header has decided.
func (r *Renewer) CancelConfirmations(header *ledger.Header) {
	r.confirmations = slices.DeleteFunc(r.confirmations, func(c *confirmation) bool {
		isDecided := header.EndsEpoch() || header.Height == c.getLastHeight() || !c.agreesWith(header.Height, header.Hash[:])
		if isDecided {
			c.cancelTransfers()
		}
		return isDecided
	})
}

// describeLastBlock answers a query of ConfirmChain. The result is empty if lastHeight is zero, or the block is not stored.
func (r *Renewer) describeLastBlock(lastHeight uint64) *wire.Renewal {
	header := r.log.GetDelivered()
	if lastHeight < header.Height {
		header = r.log.FindDeliveredHeader(lastHeight)
	}
	if lastHeight == 0 || header == nil {
		return &wire.Renewal{}
	}
	return &wire.Renewal{LastHeight: header.Height, LastHash: header.Hash[:]}
}
