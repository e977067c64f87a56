package bodies

import (
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
)

// A shared request is split into transfers of about sharedGroupBytes, which the orderers of a cluster divide among them.
const sharedGroupBytes = 128 << 10

// Request names missing batches.
type Request struct {
	Digests []ledger.Hash
	// ByteCount is the size of all of them, or zero if that is unknown.
	ByteCount int
	// FindBatch, if set, returns the batch with Digests[index] if the caller holds it.
	FindBatch func(index int) *ledger.Batch
	// Height is that of the block with the batches, or zero. IsFinal means that this block is known to commit.
	Height  uint64
	IsFinal bool

	Sources []ledger.NodeID
	// PreferredSource, unless zero, is asked at once.
	PreferredSource ledger.NodeID
	Priority        fetch.Priority
	// IsShared means that the other orderers of this cluster make the same request. See fetch.Request for MayBePushed.
	IsShared, MayBePushed bool

	// HandleArrival takes the batches that have just been added to Demand.Batches.
	HandleArrival func(arrived []*ledger.Batch)
	// HandleFailure runs, after the demand was closed, if no source has one of the batches. If it is nil, they are asked again.
	HandleFailure func()
}

// Demand is a running Request. Peers can fetch its batches until it is closed.
type Demand struct {
	// Batches is aligned with Request.Digests, and has MissingCount nil elements.
	Batches      []*ledger.Batch
	MissingCount int

	request  Request
	table    *Table
	isClosed bool
}

// reference is one element of a demand.
type reference struct {
	demand *Demand
	index  int
}

// body is a digest that open demands name. It has either a batch or a group.
type body struct {
	digest     ledger.Hash
	references []reference
	batch      *ledger.Batch
	group      *group
}

// Config identifies the collection of a Table.
type Config struct {
	Self       ledger.NodeID
	Parameters ledger.Parameters
	Collection *ledger.Collection
	Fetcher    *fetch.Fetcher
	// CacheUsage is shared by the orderer's collections.
	CacheUsage *CacheUsage
}

// Table holds the open demands of one collection.
type Table struct {
	config       Config
	bodyByDigest map[ledger.Hash]*body
	Cache
}

// NewTable returns a table without demands.
func NewTable(config Config) *Table {
	return &Table{config: config, bodyByDigest: map[ledger.Hash]*body{}, Cache: Cache{usage: config.CacheUsage}}
}

// FindBatch returns a batch of an open demand or of the cache, or nil.
func (t *Table) FindBatch(digest ledger.Hash) *ledger.Batch {
	if b := t.bodyByDigest[digest]; b != nil && b.batch != nil {
		return b.batch
	}
	return t.batchByDigest[digest]
}

// OpenDemand takes the batches that are known, without a call of HandleArrival, and fetches the others.
func (t *Table) OpenDemand(request Request) *Demand {
	d := &Demand{Batches: make([]*ledger.Batch, len(request.Digests)), request: request, table: t}
	var unrequested []*body
	var joined []*group
	missingBytes := request.ByteCount
	for index, digest := range request.Digests {
		if d.Batches[index] = t.FindBatch(digest); d.Batches[index] == nil && request.FindBatch != nil {
			d.Batches[index] = request.FindBatch(index)
		}
		b, isKnown := t.bodyByDigest[digest]
		if !isKnown {
			b = &body{digest: digest, batch: d.Batches[index]}
			t.bodyByDigest[digest] = b
		}
		b.references = append(b.references, reference{d, index})
		if d.Batches[index] != nil {
			missingBytes -= d.Batches[index].ByteCount
			continue
		}
		if d.MissingCount++; !isKnown {
			unrequested = append(unrequested, b)
		} else if b.group != nil && !slices.Contains(joined, b.group) {
			joined = append(joined, b.group)
		}
	}
	for _, g := range joined {
		g.addDemand(d)
	}
	if len(unrequested) > 0 {
		t.startGroups(d, unrequested, max(missingBytes, 0)/d.MissingCount)
	}
	return d
}

func (t *Table) startGroups(d *Demand, missing []*body, bytesPerBody int) {
	groupSize := len(missing)
	if d.request.IsShared && bytesPerBody > 0 {
		groupSize = max(sharedGroupBytes/bytesPerBody, 1)
	}
	for members := range slices.Chunk(missing, groupSize) {
		g := &group{table: t, members: members, missingCount: len(members), bytesPerBody: bytesPerBody, options: &d.request}
		for _, b := range members {
			b.group = g
		}
		g.startTransfer()
		g.addDemand(d)
	}
}

// AddBatches gives batches to the demands that lack them.
func (t *Table) AddBatches(batches []*ledger.Batch) {
	if len(t.bodyByDigest) == 0 {
		return
	}
	var demands []*Demand
	arrivedByDemand := map[*Demand][]*ledger.Batch{}
	for _, batch := range batches {
		b := t.bodyByDigest[batch.Digest]
		if b == nil || b.batch != nil {
			continue
		}
		b.batch = batch
		b.leaveGroup()
		for _, r := range b.references {
			if d := r.demand; d.Batches[r.index] == nil {
				if arrivedByDemand[d] == nil {
					demands = append(demands, d)
				}
				d.Batches[r.index], d.MissingCount, arrivedByDemand[d] = batch, d.MissingCount-1, append(arrivedByDemand[d], batch)
			}
		}
	}
	for _, d := range demands {
		if !d.isClosed {
			d.request.HandleArrival(arrivedByDemand[d])
		}
	}
}

// Close ends d, which may be nil or closed. It cancels the transfers that no other demand needs.
func (d *Demand) Close() {
	if d == nil || d.isClosed {
		return
	}
	d.isClosed = true
	for _, digest := range d.request.Digests {
		b := d.table.bodyByDigest[digest]
		if b == nil {
			continue // The request names the digest twice.
		}
		b.references = slices.DeleteFunc(b.references, func(r reference) bool { return r.demand == d })
		if len(b.references) == 0 {
			delete(d.table.bodyByDigest, digest)
			b.leaveGroup()
		} else if b.batch == nil && !slices.ContainsFunc(b.references, reference.isMissing) {
			b.batch = b.references[0].demand.Batches[b.references[0].index]
			b.leaveGroup()
		}
	}
}

func (r reference) isMissing() bool { return r.demand.Batches[r.index] == nil }
