package client

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/semaphore"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// catalog is the collections that an engine knows. It is immutable, and a later one has all of its collectionStates.
type catalog struct {
	// profile has the orderers' current addresses.
	profile         *wire.ClientProfile
	directory       *ledger.Directory
	collections     map[string]*collectionState
	collectionsByID map[ledger.CollectionID]*collectionState
}

// collectionView is the part of a collectionState that a later catalog can extend.
type collectionView struct {
	directory *ledger.Directory
	// supersets is in ascending order of ID.
	supersets []*collectionState
}

func (e *engine) getCatalog() *catalog { return e.catalog.Load() }

// extendCatalog adds the collections of directory, which is that of profile. It does nothing once the engine closes.
// isOpened is set for the profile whose certificate the connections use.
func (e *engine) extendCatalog(profile *wire.ClientProfile, directory *ledger.Directory, isOpened bool) {
	e.catalogMutex.Lock()
	defer e.catalogMutex.Unlock()
	if e.isCatalogFinal {
		return
	}
	next := &catalog{profile, directory, map[string]*collectionState{}, map[ledger.CollectionID]*collectionState{}}
	if current := e.getCatalog(); current != nil {
		if !isOpened {
			next.profile = current.profile
		}
		if len(directory.Collections) < len(current.collections) {
			directory, next.directory = current.directory, current.directory // Another profile has learned more.
		}
		maps.Copy(next.collections, current.collections)
		maps.Copy(next.collectionsByID, current.collectionsByID)
	}
	for _, collection := range directory.Collections {
		if next.collectionsByID[collection.ID] == nil {
			target := e.newCollectionState(profile, collection, len(next.collections))
			target.view.Store(&collectionView{directory: directory})
			next.collections[collection.Name], next.collectionsByID[collection.ID] = target, target
		}
	}
	for _, collection := range directory.Collections {
		view := &collectionView{directory: directory}
		for _, id := range collection.Supersets {
			view.supersets = append(view.supersets, next.collectionsByID[id])
		}
		next.collectionsByID[collection.ID].view.Store(view)
	}
	e.catalog.Store(next)
}

func (e *engine) newCollectionState(profile *wire.ClientProfile, collection *ledger.Collection, index int) *collectionState {
	target := &collectionState{Collection: collection, index: index}
	target.key.initialize(profile, collection, e.keyLease)
	target.answeringShard.Store(int32(rand.N(len(e.clusters))))
	if collection.Format.GetRules().OwnsIdempotencyKeys {
		target.observeKeyOwnership(ownershipComplete)
	}
	target.hasPermanentOutcomes = !collection.Format.GetRules().HasExpiringOutcomes
	target.contracts.fetchLock = semaphore.NewWeighted(1)
	for _, c := range e.clusters {
		target.keyChecks = append(target.keyChecks, keyCheck{reports: make([]keyReport, len(c.links))})
		target.routes = append(target.routes, &route{
			target:     target,
			cluster:    c,
			workers:    e.workers,
			requests:   make(map[ledger.SubmissionID]*request),
			queue:      sendQueue{packer: packer{senders: make(map[batchKey]*sender)}},
			window:     newCreditWindow(len(c.links)),
			readWindow: newCreditWindow(len(c.links)),
			selector: ordererSelector{
				links:          c.links,
				pings:          &c.pings,
				preferredIndex: (e.ordererOffset + index) % len(c.links),
				suspicions:     make([]suspicion, len(c.links)),
				heldCounts:     make([]int, len(c.links)),
			},
		})
	}
	return target
}

func (c *collectionState) getDirectory() *ledger.Directory { return c.view.Load().directory }

func (c *collectionState) listSupersets() []*collectionState { return c.view.Load().supersets }

// resolveSource returns the ID of the collection that an operation reads, or zero for c itself.
// The executors would refuse a read of any other collection than a superset, but
// only after every member of c had decrypted that collection's ID and the keys.
func (c *collectionState) resolveSource(name string) (ledger.CollectionID, error) {
	if name == "" || name == c.Name {
		return 0, nil
	}
	for _, dependency := range c.listSupersets() {
		if dependency.Name == name {
			return dependency.ID, nil
		}
	}
	if !slices.ContainsFunc(c.getDirectory().Collections, func(known *ledger.Collection) bool { return known.Name == name }) {
		return 0, fmt.Errorf("%q cannot read %q, which the profile does not know (reissue the profile if that collection is newer): %w", c.Name, name, ErrNotADependency)
	}
	return 0, fmt.Errorf("%q cannot read %q: %w", c.Name, name, ErrNotADependency)
}

// findSuperset returns nil if the profile is older than the collection with the given ID.
func (c *collectionState) findSuperset(id ledger.CollectionID) *collectionState {
	supersets := c.listSupersets()
	if index, found := slices.BinarySearchFunc(supersets, id, func(s *collectionState, id ledger.CollectionID) int { return cmp.Compare(s.ID, id) }); found {
		return supersets[index]
	}
	return nil
}
