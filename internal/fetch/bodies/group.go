package bodies

import (
	"encoding/binary"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

const (
	// MaxQueryBlocks bounds the blocks that one query names.
	MaxQueryBlocks = 256
	// MaxResponseBytes is the size from which a response takes no further batch.
	MaxResponseBytes = ledger.MaxBlockBytes
)

// group is a set of missing bodies with one transfer.
type group struct {
	table *Table
	// Of members, missingCount still belong to the group.
	members                    []*body
	missingCount, bytesPerBody int
	// options is the request of the first demand, and sources the union over all demands.
	options  *Request
	sources  []ledger.NodeID
	transfer *fetch.Transfer
}

func (g *group) startTransfer() {
	g.members = slices.DeleteFunc(g.members, func(b *body) bool { return b.group != g })
	request := fetch.Request{
		Collection: g.table.config.Collection.ID, Priority: g.options.Priority, MayBePushed: g.options.MayBePushed,
		ExpectedBytes: g.missingCount * g.bytesPerBody, MaxBytes: 2 * MaxResponseBytes, IsReplicated: g.options.IsFinal,
		ListSources: func() []ledger.NodeID { return g.sources },
		BuildQuery:  g.buildQuery, HandleResponse: g.handleResponse, HandleFailure: g.handleFailure,
	}
	if g.options.IsShared {
		request.ShareKey = binary.LittleEndian.Uint64(g.members[0].digest[:])
	}
	g.transfer = g.table.config.Fetcher.StartTransfer(request)
}

func (g *group) addDemand(d *Demand) {
	for _, source := range d.request.Sources {
		if !slices.Contains(g.sources, source) {
			g.sources = append(g.sources, source)
			g.transfer.RetrySource(source)
		}
	}
	if source := d.request.PreferredSource; source != 0 {
		g.transfer.PreferSource(source)
	}
}

func (b *body) leaveGroup() {
	if g := b.group; g != nil {
		if b.group, g.missingCount = nil, g.missingCount-1; g.missingCount == 0 {
			g.transfer.Cancel()
		}
	}
}

// selectReference prefers a final block, since a faulty leader can propose a digest at any height and index.
func (b *body) selectReference() reference {
	selected := b.references[0]
	for _, r := range b.references {
		if r.demand.request.Height > 0 && !selected.demand.request.IsFinal {
			selected = r
		}
	}
	return selected
}

func (g *group) buildQuery(source ledger.NodeID) *wire.Message {
	config, query := g.table.config, &wire.BatchFetch{}
	// The source may be the offerer of another demand. It serves the blocks of a private collection only to its own cluster.
	servesBlocks := source.Cluster() == config.Self.Cluster() || len(config.Collection.Committee) > 1
	for _, b := range g.members {
		if b.group != g {
			continue
		}
		request := &b.selectReference().demand.request
		if request.Height == 0 || !servesBlocks {
			query.OfferedDigests = append(query.OfferedDigests, b.digest[:]...)
			continue
		}
		index := slices.IndexFunc(query.Blocks, func(block *wire.BlockDigests) bool { return block.Height == request.Height })
		if index < 0 && len(query.Blocks) == MaxQueryBlocks {
			continue
		}
		if index < 0 {
			index, query.Blocks = len(query.Blocks), append(query.Blocks, &wire.BlockDigests{Height: request.Height})
		}
		query.Blocks[index].Digests = append(query.Blocks[index].Digests, b.digest[:]...)
	}
	return &wire.Message{Body: &wire.Message_BatchFetch{BatchFetch: query}}
}

func (g *group) handleResponse(_ ledger.NodeID, response *wire.Message) error {
	if response.GetBatches() == nil {
		return errors.New("response to a batch fetch is no list of batches")
	}
	batches, err := g.table.config.Parameters.ParseBatches(g.table.config.Collection, response.GetBatches().Batches)
	if err != nil {
		return err
	}
	previousCount := g.missingCount
	if g.table.AddBatches(batches); g.missingCount == previousCount {
		return fetch.ErrUnavailable
	}
	if g.transfer.Cancel(); g.missingCount > 0 {
		g.startTransfer()
	}
	return nil
}

// handleFailure closes the demands that can fail. The transfer continues if another one remains.
func (g *group) handleFailure() {
	var failed []*Demand
	for _, b := range g.members {
		for _, r := range b.references {
			if b.group == g && r.isMissing() && r.demand.request.HandleFailure != nil && !slices.Contains(failed, r.demand) {
				failed = append(failed, r.demand)
			}
		}
	}
	for _, d := range failed {
		if !d.isClosed {
			d.Close()
			d.request.HandleFailure()
		}
	}
}
