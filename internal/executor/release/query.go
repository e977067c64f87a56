package release

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// isOpenQuery reports whether a is for an admitted query, whose page is still missing.
func isOpenQuery(a apply.Answer) bool {
	return a.Result.Verdict == wire.Verdict_VERDICT_APPLIED && a.Transaction.Body.Query != nil
}

func listOpenQueries(answers []apply.Answer) (queries []*apply.Answer) {
	for index, a := range answers {
		if isOpenQuery(a) {
			queries = append(queries, &answers[index])
		}
	}
	return queries
}

// interleaveClients returns every client's first query, then every client's second one, and so
// on, so that one client's many queries do not use up the block's work before another's first.
// The height selects the client that starts.
func interleaveClients(height uint64, queries []*apply.Answer) []*apply.Answer {
	var rounds [][]*apply.Answer
	queryCounts := map[ledger.Hash]int{}
	for _, a := range queries {
		round := queryCounts[a.Transaction.Opened.ClientHash]
		queryCounts[a.Transaction.Opened.ClientHash]++
		if round == len(rounds) {
			rounds = append(rounds, nil)
		}
		rounds[round] = append(rounds[round], a)
	}
	first := plan.SelectByHeight(height, len(rounds[0]))
	rounds[0] = slices.Concat(rounds[0][first:], rounds[0][:first])
	return slices.Concat(rounds...)
}

// answerQueries sets the results of a block's queries. It runs when the block is signed: all earlier
// blocks are then stored, later ones execute meanwhile, and only the replying company does the work.
func (b *Builder) answerQueries(header *ledger.Header, queries []*apply.Answer) (err error) {
	budget := query.NewBudget(len(queries))
	if header.GetRules().ScalesQueryBudget {
		own, cross := header.Sections[b.Cluster.Shard], header.Sections[len(header.Sections)-1]
		budget.AddSectionBytes(int(own.ByteCount)+int(cross.ByteCount), int(own.ReservedBytes))
	}
	var reserve *query.Budget
	if header.GetRules().InterleavesQueries && len(queries) > 1 {
		queries = interleaveClients(header.Height, queries)
		reserve = query.NewReserve()
	}
	for _, a := range queries {
		request := a.Transaction.Body.Query
		storage := &queryStorage{builder: b, header: header, collection: b.Collection, submission: a.Transaction.Opened}
		if storage.namespace = records.NamespaceUser; a.Transaction.Body.UsesMessages || a.Transaction.Body.QueriesContracts {
			storage.namespace = records.NamespaceSystem
		}
		source := query.Source{
			Storage: storage, Horizon: header.FirstPosition - 1, TimestampNs: header.TimestampNs, KeyOwnership: header.GetKeyOwnership(),
			HasReverseScans: header.GetRules().HasReverseScans, HasScanRanges: header.GetRules().HasScanRanges,
		}
		if index, isDependency := header.FindDependency(ledger.CollectionID(request.Collection)); isDependency {
			storage.collection, source.Horizon = b.Directory.FindCollection(
				header.Dependencies[index],
			), header.DependencyPositions[index]
		} else {
			source.Restarts = header.Restarts
		}
		if source.EarliestPosition, err = storage.loadEarliestPosition(source.Horizon); err != nil {
			return err
		}
		if header.GetRules().HasVersionRetention && storage.namespace == records.NamespaceUser {
			loader := apply.Loader{Store: b.Store, Collection: storage.collection.ID}
			source.LoadPurgePosition = func(key []byte) (uint64, error) { return loader.LoadPurge(key, source.Horizon) }
			if source.LastPurgePosition, err = loader.LoadLastPurge(source.Horizon); err != nil {
				return err
			}
		}
		if storage.namespace == records.NamespaceUser {
			source.TombstoneExpiry = storage.horizon.TombstoneExpiry
		}
		for _, later := range storage.collection.LaterMembers {
			if source.AddedMemberNames == nil {
				source.AddedMemberNames = map[uint32]string{}
			}
			source.AddedMemberNames[later.Company] = b.Directory.FindCompany(ledger.CompanyID(later.Company)).Name
		}
		source.ResolveStamp = (&stampResolver{builder: b, collection: storage.collection}).resolveStamp
		if header.GetRules().HidesUnreadablePositions {
			source.FilterVector = a.Transaction.Opened.NewVectorFilter(storage.collection).FilterVector
		}
		a.Result, err = budget.SelectBudget(request, reserve).Answer(request, source)
		if err == nil {
			err = b.Store.CheckTombstoneExpiry(uint64(storage.collection.ID), storage.horizon.TombstoneExpiry)
		}
		switch {
		case errors.Is(err, apply.ErrOutsideScope):
			// The verdict tells this from an invalid credential, which says nothing about the idempotency key.
			a.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: wire.Reason_REASON_UNAUTHORIZED}
		case errors.Is(err, errOutcomePruned):
			a.Result = query.BuildPrunedResult(source.EarliestPosition)
			if storage.prunedOutcome != nil {
				a.Result.Values = []*wire.Value{{Exists: true, Data: wire.Encode(storage.prunedOutcome)}}
			}
		case err != nil:
			return fmt.Errorf("query at position %d: %w", a.Position, err)
		}
	}
	return nil
}

// queryStorage is the query.Storage of one collection, as the signer of submission may see it.
type queryStorage struct {
	builder *Builder
	// header is that of the query's block.
	header     *ledger.Header
	collection *ledger.Collection
	submission *submission.Opened
	// namespace holds the records that the query reads.
	namespace records.Namespace
	// blocks is nil until the first LoadChanges.
	blocks *records.BlockReader
	// horizon is set by loadEarliestPosition.
	horizon *wire.VersionHorizon
	// prunedOutcome is what the signer may learn with errOutcomePruned, or nil.
	prunedOutcome *wire.Outcome
}

var errOutcomePruned = errors.New("the outcome precedes the earliest position")

// loadEarliestPosition uses the horizon as of position, so the result does not depend on how far a dependency has executed.
func (s *queryStorage) loadEarliestPosition(position uint64) (_ uint64, err error) {
	s.horizon, err = apply.Loader{Store: s.builder.Store, Collection: s.collection.ID}.LoadHorizon(position)
	return max(s.horizon.GetEarliest().GetPosition(), s.collection.GetGenesisPosition()), err
}

func (s *queryStorage) iterateVersions(namespace records.Namespace, start, end []byte, read func(query.Iterator)) error {
	return s.builder.Store.IterateVersions(
		uint64(s.collection.ID),
		namespace,
		start,
		end,
		func(iterator *records.VersionIterator) { read(iterator) },
	)
}

func (s *queryStorage) IterateRecords(start, end []byte, read func(query.Iterator)) error {
	return s.iterateVersions(s.namespace, start, end, read)
}

func (s *queryStorage) GetRecord(key []byte, position uint64) (query.Row, error) {
	value, err := s.builder.Store.GetRecord(uint64(s.collection.ID), s.namespace, key, position)
	return query.NewVersionRow(value.Position, value.Data, value.Exists), err
}

func (s *queryStorage) IterateSummaries(read func(query.Iterator)) error {
	return s.iterateVersions(records.NamespaceSummary, nil, nil, read)
}

func (s *queryStorage) LoadChanges(height uint64) (query.BlockChanges, error) {
	if s.blocks == nil {
		s.blocks = s.builder.Store.NewBlockReader(uint64(s.collection.ID))
	}
	encoded, found, err := s.blocks.GetBlock(height)
	var record wire.BlockRecord
	if err == nil && (!found || record.UnmarshalVTUnsafe(encoded) != nil) {
		err = fmt.Errorf("%w: record of block %d of %q", kv.ErrInconsistent, height, s.collection.Name)
	}
	writes := slices.DeleteFunc(
		record.Writes,
		func(write *wire.RecordWrite) bool { return records.Namespace(write.Namespace) != s.namespace },
	)
	if !s.canReadAllKeys() {
		record.Events = nil
	}
	return query.BlockChanges{Writes: writes, Events: record.Events, ByteCount: len(encoded)}, err
}

// canReadAllKeys reports whether the signer may see events and stored results, which do not say from which keys they come.
func (s *queryStorage) canReadAllKeys() bool { return s.submission.CanReadAllKeys(s.collection.ID) }

func (s *queryStorage) LoadOutcome(idempotencyKey []byte, position uint64) ([]byte, error) {
	outcome, err := apply.Loader{
		Store:      s.builder.Store,
		Collection: s.collection.ID,
	}.LoadOutcome(
		s.header,
		s.submission,
		idempotencyKey,
		position,
		s.horizon.GetEarliest().GetPosition(),
	)
	if outcome == nil {
		return nil, err
	}
	var positions []uint64
	if apply.IsPruned(outcome, s.horizon.GetEarliest().GetPosition(), s.header.GetRules()) {
		err = errOutcomePruned
	} else {
		positions, err = s.builder.loadDependencyPositions(outcome.Position, s.header)
	}
	if err != nil {
		s.prunedOutcome = apply.DescribePrunedOutcome(outcome, s.header, s.submission)
		return nil, err
	}
	disclosed := &wire.Outcome{
		Result:              outcome.Result,
		Position:            outcome.Position,
		DependencyPositions: positions,
		AddedDependencies:   s.header.ListAddedDependencies(len(positions)),
	}
	if s.header.GetRules().HidesUnreadablePositions {
		filter := s.submission.NewVectorFilter(s.builder.Collection)
		disclosed.AddedDependencies, disclosed.DependencyPositions = filter.FilterVector(disclosed.AddedDependencies, positions)
	}
	isLimited := func(id uint64) bool { return !s.submission.CanReadAllKeys(ledger.CollectionID(id)) }
	if result := outcome.Result; result != nil && (!s.canReadAllKeys() || slices.ContainsFunc(outcome.ReadCollections, isLimited)) {
		disclosed.Result = &wire.Result{Verdict: result.Verdict, Reason: result.Reason, OperationIndex: result.OperationIndex}
	}
	if outcome.IsFence {
		disclosed.IsFence, disclosed.UnboundDigest = true, outcome.UnboundDigest
	}
	return wire.Encode(disclosed), nil
}
