package rejoin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

const (
	minAnchorRequestPeriod = 250 * time.Millisecond
	maxAnchorRequestPeriod = 8 * time.Second
	// MaxAnchorBytes keeps an answer with many epochs within the limits of a frame, for bytes and for fields.
	MaxAnchorBytes = ledger.MaxMessageBytes / 2
)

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
	// unanswered holds the peers that have yet to answer.
	unanswered []ledger.NodeID
}

// AnchorFetcher asks the cluster's other orderers for an anchor of every collection, and takes the highest of the
// first 2f answers. This orderer counts against f, so f+1 of those come from honest orderers with the whole log.
type AnchorFetcher struct {
	Config
	env        node.Env
	onFinished func(map[ledger.CollectionID]*Anchor)

	// searches holds the collections that lack answers.
	searches []*anchorSearch
	anchors  map[ledger.CollectionID]*Anchor
	backoff  timing.Backoff
	timer    node.Timer
}

// NewAnchorFetcher returns a fetcher for a cluster with f >= 1 and a directory with collections. It calls
// onFinished once. A collection without an anchor then starts at its genesis.
func NewAnchorFetcher(env node.Env, config Config, onFinished func(map[ledger.CollectionID]*Anchor)) *AnchorFetcher {
	f := &AnchorFetcher{
		Config: config, env: env, onFinished: onFinished, anchors: map[ledger.CollectionID]*Anchor{},
		backoff: timing.Backoff{Initial: minAnchorRequestPeriod, Max: maxAnchorRequestPeriod},
	}
	f.timer = env.NewTimer(f.SendRequests)
	for _, collection := range config.Directory.Collections {
		f.searches = append(f.searches, &anchorSearch{verifier{config, collection}, slices.Clone(config.ClusterPeers)})
	}
	return f
}

// SendRequests asks every peer that has not answered, and repeats that with a backoff.
func (f *AnchorFetcher) SendRequests() {
	for _, peer := range f.ClusterPeers {
		f.HandleLinkUp(peer)
	}
	f.timer.Reset(f.backoff.GetNextDelay())
}

// HandleLinkUp repeats the requests that peer has not answered.
func (f *AnchorFetcher) HandleLinkUp(peer ledger.NodeID) {
	for _, search := range f.searches {
		if slices.Contains(search.unanswered, peer) {
			body := &wire.Message_AnchorRequest{AnchorRequest: &wire.AnchorRequest{}}
			f.env.Send(&wire.Message{Collection: uint64(search.collection.ID), Body: body}, peer)
		}
	}
}

// HandleAnchor takes a peer's answer. An invalid one counts as an answer without an anchor.
func (f *AnchorFetcher) HandleAnchor(from ledger.NodeID, collection ledger.CollectionID, encoded *wire.Anchor) {
	index := slices.IndexFunc(f.searches, func(search *anchorSearch) bool { return search.collection.ID == collection })
	if index < 0 || !slices.Contains(f.searches[index].unanswered, from) {
		return
	}
	search := f.searches[index]
	search.unanswered = slices.DeleteFunc(search.unanswered, func(peer ledger.NodeID) bool { return peer == from })
	if err := f.addAnchor(search, encoded); err != nil && !errors.Is(err, errUnknownGeneration) {
		f.env.ReportMisbehavior(from, fmt.Errorf("anchor: %w", err))
	}
	if len(search.unanswered) > f.Directory.OrdererFaults {
		return
	}
	f.searches = slices.Delete(f.searches, index, index+1)
	if len(f.searches) == 0 {
		f.timer.Stop()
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
