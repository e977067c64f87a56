package rejoin

import (
	"cmp"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// MaxAnchorBytes keeps an answer with many epochs within the limits of a frame, for bytes and for fields.
const MaxAnchorBytes = ledger.MaxMessageBytes / 2

// LimitAnchor replaces an answer of over MaxAnchorBytes by the empty one, whose receiver starts at the genesis.
func LimitAnchor(anchor *wire.Anchor) *wire.Anchor {
	if anchor.SizeVT() > MaxAnchorBytes {
		return &wire.Anchor{}
	}
	return anchor
}

// anchorSearch collects the answers for one collection.
type anchorSearch struct {
	verifier
	// transfers has an element for each peer.
	transfers   []*fetch.Transfer
	answerCount int
}

// AnchorFetcher asks the cluster's other orderers for an anchor of every collection, and takes the highest of the
// first 2f answers. This orderer counts against f, so f+1 of those come from honest orderers with the whole log.
type AnchorFetcher struct {
	Config
	env        node.Env
	onFinished func(map[ledger.CollectionID]*Anchor)

	// searchCount is the number of collections that lack answers.
	searchCount int
	anchors     map[ledger.CollectionID]*Anchor
}

// NewAnchorFetcher returns a fetcher for a cluster with f >= 1 and a directory with collections. It calls
// onFinished once. A collection without an anchor then starts at its genesis.
func NewAnchorFetcher(env node.Env, config Config, onFinished func(map[ledger.CollectionID]*Anchor)) *AnchorFetcher {
	return &AnchorFetcher{
		Config: config, env: env, onFinished: onFinished,
		searchCount: len(config.Directory.Collections), anchors: map[ledger.CollectionID]*Anchor{},
	}
}

// Start asks every peer for an anchor of every collection.
func (f *AnchorFetcher) Start() {
	for _, collection := range f.Directory.Collections {
		search := &anchorSearch{verifier: verifier{f.Config, collection}}
		for index := range f.ClusterPeers {
			search.transfers = append(search.transfers, f.Fetcher.StartTransfer(fetch.Request{
				Collection: collection.ID, Priority: fetch.PriorityHistory, MaxBytes: ledger.MaxMessageBytes,
				ListSources: func() []ledger.NodeID { return f.ClusterPeers[index : index+1] },
				BuildQuery:  buildAnchorQuery,
				HandleResponse: func(source ledger.NodeID, response *wire.Message) error {
					f.handleAnchor(search, source, response.GetAnchor())
					return nil
				},
			}))
		}
	}
}

// handleAnchor takes a peer's only answer. An invalid one counts as an answer without an anchor.
func (f *AnchorFetcher) handleAnchor(search *anchorSearch, source ledger.NodeID, encoded *wire.Anchor) {
	if err := f.addAnchor(search, encoded); err != nil && !errors.Is(err, errUnknownGeneration) {
		f.Fetcher.RejectPeer(source, fmt.Errorf("anchor: %w", err))
	}
	if search.answerCount++; len(f.ClusterPeers)-search.answerCount > f.Directory.OrdererFaults {
		return
	}
	for _, transfer := range search.transfers {
		transfer.Cancel()
	}
	if f.searchCount--; f.searchCount == 0 {
		f.onFinished(f.anchors)
	}
}

func (f *AnchorFetcher) addAnchor(search *anchorSearch, encoded *wire.Anchor) error {
	if encoded.GetBlock() == nil {
		return nil
	}
	anchor, err := search.verifyAnchor(encoded)
	if err != nil {
		return err
	}
	if highest := f.anchors[search.collection.ID]; highest == nil || f.compareHeaders(anchor.Header, highest.Header) > 0 {
		f.anchors[search.collection.ID] = anchor
	}
	return nil
}

// compareHeaders orders by generation first, since retired keys can attest any height of an earlier generation.
func (f *AnchorFetcher) compareHeaders(a, b *ledger.Header) int {
	company := f.Self.Cluster().Company
	return cmp.Or(cmp.Compare(a.GetGeneration(company), b.GetGeneration(company)), cmp.Compare(a.Height, b.Height))
}
