package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// storeDelay exceeds the time for which an orderer buffers a commit before its store shows it.
const storeDelay = 1500 * time.Millisecond

// maxPassCount bounds how often the orderers are read to their ends while a notarized block is undecided.
const maxPassCount = 6

// PageFetcher returns an orderer's committed blocks from firstHeight, as FetchPage does.
type PageFetcher func(ctx context.Context, orderer ledger.NodeID, collection string, firstHeight uint64) ([]*wire.Block, error)

// Result describes the part of a log that passed. Members compare their Hash at one Height.
type Result struct {
	Collection string `json:"collection"`
	Height     uint64 `json:"height"`
	Position   uint64 `json:"position"`
	Hash       string `json:"hash"`
	KeyEpoch   uint32 `json:"key_epoch"`
	// DependencyHeights says, by name, how far each dependency's chain was verified.
	DependencyHeights map[string]uint64 `json:"dependency_heights"`
	// Findings are the orderers that did not answer or sent something invalid.
	Findings []string `json:"findings"`
	// FirstHeight is 1 unless the company was added later, or the retention has deleted blocks. Of the earlier ones, only the ends of the epochs were verified.
	FirstHeight uint64 `json:"first_height"`
}

type auditor struct {
	directory *ledger.Directory
	company   ledger.CompanyID
	fetchPage PageFetcher
	findings  []string
	// outdatedErr is set once an orderer has a block that only a later directory can verify.
	outdatedErr error
	// clockOffset is added to this machine's clock.
	clockOffset time.Duration
}

func (a *auditor) addFinding(orderer ledger.NodeID, collection *ledger.Collection, cause error) {
	if finding := fmt.Sprintf("%s, in %s: %v", a.directory.FormatNodeName(orderer), collection.Name, cause); !slices.Contains(a.findings, finding) {
		a.findings = append(a.findings, finding)
	}
}

// VerifyLog verifies the named collection from its genesis through lastHeight or, if that is zero,
// as far as company's orderers have it. An error means that the log could not be verified, or that a
// quorum certified an invalid block. The result is valid in either case.
func VerifyLog(ctx context.Context, directory *ledger.Directory, company ledger.CompanyID, name string, lastHeight uint64, fetchPage PageFetcher) (Result, error) {
	return VerifyLogAt(ctx, time.Now(), directory, company, name, lastHeight, fetchPage)
}

// VerifyLogAt is VerifyLog for a clock that shows now, from which it computes the age of missing blocks.
func VerifyLogAt(
	ctx context.Context, now time.Time, directory *ledger.Directory, company ledger.CompanyID, name string, lastHeight uint64, fetchPage PageFetcher,
) (Result, error) {
	collection := directory.FindCollection(directory.ComputeCollectionID(name))
	if collection == nil || !collection.HasMember(company) {
		return Result{Collection: name}, fmt.Errorf("the company has no collection %q", name)
	}
	a := &auditor{directory: directory, company: company, fetchPage: fetchPage, findings: []string{}, clockOffset: time.Until(now)}
	log, dependencies := a.newChain(collection), map[ledger.CollectionID]*chain{}
	for _, id := range collection.Supersets {
		dependencies[id] = a.newChain(directory.FindCollection(id))
	}
	var err error
	passed, storedAt := log.current, time.Now().Add(storeDelay)
	for passCount := 1; err == nil && (lastHeight == 0 || passed.Height < lastHeight); {
		if !log.advance(ctx) {
			if passCount == maxPassCount || passCount > 1 && !log.isUndecided() {
				break
			}
			// A block that committed before the audit began may reach the stores only now.
			time.Sleep(time.Until(storedAt))
			passCount, storedAt, log.isNotarizedFixed = passCount+1, time.Now().Add(storeDelay), true
			log.resetOrderers()
			continue
		}
		if err = checkVector(ctx, log, passed, dependencies); err == nil {
			passed = log.current
		}
	}
	switch {
	case err != nil:
	case lastHeight > 0 && passed.Height > lastHeight:
		err = fmt.Errorf("the retention has deleted block %d; the next remaining one is %d", lastHeight, passed.Height)
	case passed.Height < lastHeight:
		err = fmt.Errorf("no orderer has a valid block %d", passed.Height+1)
	case lastHeight == 0 && !log.hasAnswer:
		err = errNoAnswer
	case lastHeight == 0 && log.isUndecided():
		err = fmt.Errorf("block %d may have receipts, and is not committed; repeat the audit once the orderers are ready", log.notarized.Height)
	default:
		log.compareCurrent(ctx)
		err = log.confirmCurrent(ctx)
	}
	result := Result{name, passed.Height, passed.GetLastPosition(), fmt.Sprintf("%x", passed.Hash[:]), passed.KeyEpoch, map[string]uint64{}, a.findings, log.firstHeight}
	for _, id := range passed.Dependencies {
		dependency := dependencies[id]
		if dependency == nil {
			continue
		}
		result.DependencyHeights[dependency.collection.Name] = dependency.current.Height
		if err == nil {
			err = dependency.confirmCurrent(ctx)
		}
	}
	return result, cmp.Or(ctx.Err(), a.outdatedErr, err)
}

// checkVector verifies that the vector of log's current header names committed blocks, and is closed.
// CheckExtends has shown that it is monotonic, so each dependency is read once, in order. previous has passed this check.
func checkVector(ctx context.Context, log *chain, previous *ledger.Header, dependencies map[ledger.CollectionID]*chain) error {
	header := log.current
	for index, id := range header.Dependencies {
		dependency := dependencies[id]
		if log.collection.IsForeignDependency(id) {
			continue
		}
		if dependency == nil {
			return fmt.Errorf("block %d has a dependency that is not one of the company's strict supersets of the collection", header.Height)
		}
		height, name := header.DependencyHeights[index], dependency.collection.Name
		isReached := dependency.advanceTo(ctx, height)
		// The company may have been removed from the dependency, or have closed it, before a collection that it joined later read it.
		if (!isReached || dependency.current.IsClosed()) && log.directory.IsInheritedEntry(id, height) {
			dependency.lostHeight = height
			continue
		}
		if !isReached {
			return fmt.Errorf("block %d names block %d of %s, which no orderer has shown to be committed", header.Height, height, name)
		}
		if height < dependency.firstHeight && dependency.firstHeight > 1 {
			continue
		}
		named := dependency.current
		if named.GetLastPosition() != header.DependencyPositions[index] {
			return fmt.Errorf("block %d records a position of %s that does not end the named block", header.Height, name)
		}
		// From format 4, closure does not reach through a block that a member lacks. An entry that was closed or exempt stays so until the vector grows.
		// The members are those that ordered header, which may itself change them.
		isUnchanged := len(previous.Dependencies) == len(header.Dependencies) && previous.DependencyHeights[index] == height
		isExempt := func(id ledger.CollectionID) bool {
			return header.GetRules().CopiesUnsharedEntries &&
				(isUnchanged || !named.IsSharedBy(previous.ListOrderingMembers(log.company)) || dependency.collection.IsForeignDependency(id))
		}
		if !header.IsClosedOver(named, isExempt) {
			return fmt.Errorf("the vector of block %d is lower than that of the block of %s that it names", header.Height, name)
		}
	}
	return nil
}

// advanceTo reports whether the chain reaches height. The log may have grown since its orderers were read.
func (c *chain) advanceTo(ctx context.Context, height uint64) bool {
	if height > 0 && height == c.lostHeight {
		return false
	}
	for _, delay := range []time.Duration{0, 0, storeDelay} {
		time.Sleep(delay)
		for c.current.Height < height && c.advance(ctx) {
			continue
		}
		if c.current.Height == height || height < c.firstHeight {
			return true
		}
		c.resetOrderers()
	}
	return false
}
