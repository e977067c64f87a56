package sim

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const (
	// maxQueryCount bounds the queries of a run, which cost as much as the transactions that they read.
	maxQueryCount = 8
	// Notes are records that the query load puts and deletes, which the other load never does.
	notePrefix = "note/"
	noteCount  = 4
)

var queryPrefixes = []string{"", "balance/", "balance/{1}", "document/", notePrefix, poolPrefix}

// queryLoad runs the SDK's readers against the cluster. checkQueries compares their answers with the receipts.
type queryLoad struct {
	// notes holds the transactions that write notes, and checks one function per answer.
	notes  []*Transaction
	checks []func(*queryModel) error
	// sentCount counts the transactions of this load, of which pendingCount have no receipt.
	sentCount, pendingCount int
}

// submitBody is submitKeyedBody for a transaction that must apply, with a new idempotency key.
func (c *Client) submitBody(collection *ledger.Collection, body *wire.Transaction, onReceipt func(*submission.Receipt)) *Transaction {
	body.IdempotencyKey = fmt.Appendf(nil, "query load %d", c.world.queries.sentCount)
	return c.submitKeyedBody(collection, body, func(receipt *submission.Receipt) {
		switch {
		case receipt.Result.Reason == wire.Reason_REASON_HISTORY_PRUNED:
			c.world.checkPrunedQuery(collection, body.Query, receipt)
		case receipt.Result.Verdict != wire.Verdict_VERDICT_APPLIED:
			c.world.ReportViolation("%s:%d of the query load was refused: %s", collection.Name, receipt.Position, receipt.Result.Reason)
		default:
			onReceipt(receipt)
		}
	})
}

// submitKeyedBody is Submit for a transaction outside the workload. awaitQueries waits for it.
func (c *Client) submitKeyedBody(collection *ledger.Collection, body *wire.Transaction, onReceipt func(*submission.Receipt)) *Transaction {
	w, load, t := c.world, &c.world.queries, &Transaction{}
	var err error
	if t.body, err = contract.Parse(wire.Encode(body)); err != nil {
		w.ReportViolation("build a transaction: %w", err)
		return t
	}
	t.Entry.Client, t.Entry.Collection = w.Workload.FormatClient(c.Client), collection.Name
	load.sentCount, load.pendingCount = load.sentCount+1, load.pendingCount+1
	t.onReceipt = func(receipt *submission.Receipt) {
		load.pendingCount--
		c.positions[collection.ID] = max(c.positions[collection.ID], receipt.Position)
		onReceipt(receipt)
	}
	shard, isCrossShard := t.body.Locate(w.Parameters.ShardCount)
	r := c.newRequest(collection, shard, isCrossShard)
	r.transactions, r.draft.Transactions = []*Transaction{t}, []*contract.Transaction{t.body}
	if function := t.body.FindFirstCall().GetFunction(); function == contract.DeliveryFunction || function == contract.DepartureFunction {
		r.draft.ExtraSteps = deliveryExtraSteps
	}
	c.sendRequest(r)
	return t
}

// submitQueries calls onAnswers once each of queries has its answer.
func (c *Client) submitQueries(collection *ledger.Collection, queries []*wire.Query, onAnswers func([]query.Answer)) {
	answers, pendingCount := make([]query.Answer, len(queries)), len(queries)
	for index, request := range queries {
		c.submitBody(collection, &wire.Transaction{Query: request}, func(receipt *submission.Receipt) {
			answers[index] = query.Answer{Page: &wire.QueryPage{}, LogPosition: receipt.Position}
			if values := receipt.Result.Values; len(values) != 1 || answers[index].Page.UnmarshalVT(values[0].Data) != nil {
				c.world.ReportViolation("%s:%d has no page", collection.Name, receipt.Position)
			} else if pendingCount--; pendingCount == 0 {
				onAnswers(answers)
			}
		})
	}
}

// runReader calls onComplete with all of reader's rows.
func (c *Client) runReader(collection *ledger.Collection, reader query.Reader, rows []query.Row, onComplete func([]query.Row)) {
	queries := reader.BuildQueries()
	if len(queries) == 0 {
		onComplete(rows)
		return
	}
	c.submitQueries(collection, queries, func(answers []query.Answer) {
		if answers[0].Page.IsTruncated {
			c.world.Counters["query/truncated page"]++
		}
		if added, err := reader.AddAnswers(answers); err != nil {
			c.world.ReportViolation("%T in %s: %w", reader, collection.Name, err)
		} else {
			c.runReader(collection, reader, append(rows, added...), onComplete)
		}
	})
}

// startQueries starts random queries until the returned function is called.
func (w *World) startQueries() (stop func()) {
	remainingCount := maxQueryCount
	var startQuery func()
	startQuery = func() {
		if remainingCount--; remainingCount < 0 {
			return
		}
		c := drawElement(w.Random, w.Clients)
		target := w.FindCollection(w.drawCollection(c).Name)
		c.writeNotes(target)
		if w.Random.IntN(5) == 0 && len(w.transactions) > 0 {
			w.startOutcomeQuery()
		} else {
			c.startReader(target)
		}
		w.Network.Schedule(w.drawDuration(100*time.Millisecond, 4*time.Second), startQuery)
	}
	w.Network.Schedule(w.drawDuration(100*time.Millisecond, 4*time.Second), startQuery)
	return func() { remainingCount = 0 }
}

func (c *Client) writeNotes(collection *ledger.Collection) {
	w, indexes := c.world, c.world.Random.Perm(noteCount)
	put := &wire.Put{Key: fmt.Append(nil, notePrefix, indexes[0]), Value: fmt.Append(nil, w.queries.sentCount)}
	w.queries.notes = append(w.queries.notes, c.submitBody(collection, &wire.Transaction{Operations: []*wire.Operation{
		{Kind: &wire.Operation_Put{Put: put}}, {Kind: &wire.Operation_Delete{Delete: &wire.Delete{Key: fmt.Append(nil, notePrefix, indexes[1])}}},
	}}, func(*submission.Receipt) {}))
}

// startReader queries target or, from it, one of its dependencies.
func (c *Client) startReader(target *ledger.Collection) {
	w, source := c.world, target
	scope := query.Scope{ShardCount: w.Parameters.ShardCount, Limit: drawElement(w.Random, []int{0, 0, 6, 20})}
	// A query must see every receipt so far, and a dependency read its own client's.
	var visiblePosition uint64
	if len(target.Supersets) > 0 && w.Random.IntN(2) == 0 {
		w.Counters["query/dependency read"]++
		scope.Collection = drawElement(w.Random, target.Supersets)
		source, visiblePosition = w.monitor.findChain(scope.Collection).collection, c.positions[scope.Collection]
	} else {
		for _, other := range w.Clients {
			visiblePosition = max(visiblePosition, other.positions[source.ID])
		}
	}
	if w.Random.IntN(3) == 0 {
		visiblePosition = w.Random.Uint64N(visiblePosition + 1)
		scope.Position = &visiblePosition
	}
	var actualRows []query.Row
	start := func(kind string, reader query.Reader, readerScope *query.Scope, expectRows func(*collectionModel, uint64) []string) {
		c.runReader(target, reader, nil, func(rows []query.Row) {
			w.Counters["query/"+kind]++
			actualRows = rows
			w.queries.checks = append(w.queries.checks, func(model *queryModel) error {
				position, m := *readerScope.Position, model.getCollection(source)
				if actual, expected := m.formatRows(rows), expectRows(m, position); position < visiblePosition || !slices.Equal(actual, expected) {
					return fmt.Errorf("%s of %s at %d, which must see %d, in %s returned\n%q\nexpected\n%q",
						kind, source.Name, position, visiblePosition, target.Name, actual, expected)
				}
				return nil
			})
		})
	}
	prefix := drawElement(w.Random, queryPrefixes)
	keys := [][]byte{w.drawKey(false).AppendTo(nil), w.drawKey(true).AppendTo(nil), fmt.Append(nil, notePrefix, w.Random.IntN(noteCount))}
	switch w.Random.IntN(4) {
	case 0:
		reader := query.NewGetReader(scope, keys)
		start("get", reader, &reader.Scope, func(m *collectionModel, position uint64) []string { return m.expectGet(position, keys, actualRows) })
	case 1:
		reader := query.NewScanReader(scope, []byte(prefix), nil)
		start("scan", reader, &reader.Scope, func(m *collectionModel, position uint64) []string { return m.expectScan(position, prefix) })
	case 2:
		key := drawElement(w.Random, keys)
		reader := query.NewHistoryReader(scope, key, nil)
		start("history", reader, &reader.Scope, func(m *collectionModel, position uint64) []string {
			return m.expectHistory(position, string(key), len(actualRows))
		})
	default:
		// The feed's own queries take its collection to a later position, but not a dependency.
		after := w.Random.Uint64N(visiblePosition/2 + 1)
		if scope.Position = new(visiblePosition); source == target {
			*scope.Position += w.Random.Uint64N(6)
		}
		reader := query.NewFeedReader(scope, []byte(prefix), after)
		start("feed", reader, &reader.Scope, func(m *collectionModel, position uint64) []string { return m.expectFeed(after, position, prefix) })
	}
}

// startOutcomeQuery asks for a recent transaction, as its own client or as the company's other one.
func (w *World) startOutcomeQuery() {
	t := drawElement(w.Random, w.transactions[max(len(w.transactions)-16, 0):])
	ownerIndex := slices.IndexFunc(w.Clients, func(c *Client) bool { return w.Workload.FormatClient(c.Client) == t.Entry.Client })
	owner := w.Clients[ownerIndex]
	c := w.Clients[ownerIndex-owner.Index+w.Random.IntN(ClientsPerCompany)]
	shard, _ := t.body.Locate(w.Parameters.ShardCount)
	request := &wire.Query{Shard: uint32(shard), Kind: &wire.Query_Outcome{Outcome: &wire.OutcomeQuery{IdempotencyKey: t.body.IdempotencyKey}}}
	c.submitQueries(w.FindCollection(t.Entry.Collection), []*wire.Query{request}, func(answers []query.Answer) {
		page := answers[0].Page
		w.Counters[fmt.Sprintf("query/outcome, found %t", page.Outcome != nil)]++
		w.queries.checks = append(w.queries.checks, func(*queryModel) error {
			expected := &wire.Outcome{}
			if receipt := t.Receipt; c == owner && !t.body.IsReadOnly() && receipt.Position <= page.Horizon {
				header := w.findHeader(w.FindCollection(t.Entry.Collection), receipt.Position)
				expected = &wire.Outcome{Result: &receipt.Result, Position: receipt.Position, AddedDependencies: header.AddedDependencies}
				expected.DependencyPositions = listPositionsInHeaderOrder(receipt.Vector, header)
			}
			if !slices.Equal(page.Outcome, wire.Encode(expected)) {
				return fmt.Errorf("outcome of %s:%d at %d differs from its receipt", t.Entry.Collection, t.Receipt.Position, page.Horizon)
			}
			return nil
		})
	})
}

// awaitQueries allows ReceiptTimeout for each round of the remaining queries.
func (w *World) awaitQueries() error {
	for load := &w.queries; load.pendingCount > 0; {
		sentCount := load.sentCount
		if err := w.RunUntil(ReceiptTimeout, "query pages", func() bool { return load.pendingCount == 0 || load.sentCount > sentCount }); err != nil {
			return err
		}
		if load.sentCount > 1000*maxQueryCount {
			return fmt.Errorf("the queries are incomplete after %d pages", load.sentCount)
		}
	}
	return nil
}

// checkQueries needs every receipt.
func (w *World) checkQueries() error {
	model := &queryModel{world: w, collections: map[string]*collectionModel{}}
	for _, check := range w.queries.checks {
		if err := check(model); err != nil {
			return err
		}
	}
	return nil
}
