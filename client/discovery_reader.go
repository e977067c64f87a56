package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

// queryReader is a script.RecordReader on the queries of one client. It reads each collection at one position, since the
// records of a sorted set, or of any linked structure, do not fit together otherwise.
type queryReader struct {
	ctx   context.Context
	owner *Client
	// ownName is the contract's collection, and via that which orders the queries.
	ownName, via string
	// positions holds a uint64 by collection. The first get of a collection adds it.
	positions *sync.Map
}

func (r queryReader) buildQuery(collection string) Query {
	selection := Query{Collection: cmp.Or(collection, r.ownName), Via: r.via}
	if position, isKnown := r.positions.Load(selection.Collection); isKnown {
		selection.At = new(position.(uint64))
	}
	return selection
}

func (r queryReader) GetRecords(collection string, names []string) ([]script.Entry, error) {
	entries, _, err := r.getEntries(r.buildQuery(collection), names)
	return entries, err
}

func (r queryReader) getEntries(selection Query, names []string) (entries []script.Entry, position uint64, _ error) {
	snapshot, err := r.owner.GetAt(r.ctx, selection, names...)
	if err != nil {
		return nil, 0, err
	}
	r.positions.Store(selection.Collection, snapshot.Position)
	for index, value := range snapshot.Values {
		entries = append(entries, script.Entry{Name: names[index], Data: value.Data, Exists: value.Exists})
	}
	return entries, snapshot.Position, nil
}

func (r queryReader) ScanRecords(collection, prefix string, limit int) (entries []script.Entry, _ error) {
	selection, byteCount := r.buildQuery(collection), 0
	selection.Limit = limit
	for record, err := range r.owner.Scan(r.ctx, selection, prefix) {
		if err != nil {
			return nil, err
		}
		// No transaction could load the further records.
		if byteCount += len(record.Data); byteCount > contract.MaxLoadedBytes {
			break
		}
		entries = append(entries, script.Entry{Name: record.Key, Data: record.Data, Exists: true})
	}
	return entries, nil
}

// shardReader is a queryReader whose gets read each shard at a position of its own. That saves the second round trip in which
// the shards agree on one while the records change. The pages of a sorted set, which are on one shard, still fit together.
type shardReader struct {
	queryReader
	// shardPositions holds a uint64 by collectionShard. The first get of a shard adds it.
	shardPositions *sync.Map
}

type collectionShard struct {
	collection string
	shard      int
}

func (r shardReader) GetRecords(collection string, names []string) ([]script.Entry, error) {
	namesByShard := make([][]string, r.owner.engine.directory.ShardCount)
	for _, name := range names {
		shard := ledger.ComputeShard([]byte(name), len(namesByShard))
		namesByShard[shard] = append(namesByShard[shard], name)
	}
	var group errgroup.Group
	entries, base := make([][]script.Entry, len(namesByShard)), r.buildQuery(collection)
	for shard, names := range namesByShard {
		selection, id := base, collectionShard{collection, shard}
		if position, isKnown := r.shardPositions.Load(id); isKnown {
			selection.At = new(position.(uint64))
		}
		if len(names) > 0 {
			group.Go(func() (err error) {
				var position uint64
				if entries[shard], position, err = r.getEntries(selection, names); err == nil {
					r.shardPositions.Store(id, position)
				}
				return err
			})
		}
	}
	err := group.Wait()
	return slices.Concat(entries...), err
}

// getNextPosition returns the position that follows the one at which r reads the contract's collection.
func (r queryReader) getNextPosition() uint64 {
	value, _ := r.positions.Load(r.ownName)
	position, _ := value.(uint64)
	return position + 1
}
