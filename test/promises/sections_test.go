package promises

import (
	"errors"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/audit"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

// fetchCrossSections returns history.CrossSections, and requires that they reach every receipt.
func (ld *load) fetchCrossSections(t *testing.T, d *harness.Deployment) map[string][]positionRange {
	sections := map[string][]positionRange{}
	for _, each := range ld.Calls {
		collection := each.Request.Collection
		known := sections[collection]
		for each.hasReceipt() && (len(known) == 0 || known[len(known)-1].End <= each.Position) {
			for _, block := range ld.fetchBlocks(t, d, collection, uint64(len(known)+1)) {
				var header ledger.Header
				require.NoError(t, header.UnmarshalVT(block.Header))
				known = append(known, positionRange{header.GetSectionStart(ld.layout.ShardCount), header.GetLastPosition() + 1})
			}
		}
		sections[collection] = known
	}
	return sections
}

// fetchBlocks returns at least the block at firstHeight. Only the voters of its epoch serve it.
func (ld *load) fetchBlocks(t *testing.T, d *harness.Deployment, collection string, firstHeight uint64) []*wire.Block {
	var failures []error
	for _, orderer := range d.SelectNodes(isOrderer) {
		if !slices.Contains(ld.layout.Members[collection], orderer.Company) {
			continue
		}
		source := monitor.NewSocketSource(orderer.ID, orderer.Company, orderer.GetAdminSocketPath())
		blocks, err := audit.FetchPage(t.Context(), source.Client, source.BaseURL, collection, firstHeight)
		blocks = slices.DeleteFunc(blocks, func(block *wire.Block) bool { return len(block.Header) == 0 })
		if source.Client.CloseIdleConnections(); len(blocks) > 0 {
			return blocks
		}
		failures = append(failures, err)
	}
	t.Fatalf("no orderer serves block %d of %s: %v", firstHeight, collection, errors.Join(failures...))
	return nil
}
