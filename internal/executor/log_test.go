package executor

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/query"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// request is a submission and, once it is in a block, the serial model's outcomes.
type request struct {
	*submission.Sealed
	draft    *submission.Draft
	expected []*wire.Outcome
	// omitsStepsPrefix puts the submission in a batch that does not count declared steps.
	omitsStepsPrefix bool
}

// testLog orders one collection, and executes it serially in one unsharded map.
type testLog struct {
	*fixture
	collection *ledger.Collection
	// dependency is nil for "all".
	dependency *testLog
	session    *submission.Session
	header     *ledger.Header
	keyCount   int
	// elapsedTime is added to the timestamps of the following blocks.
	elapsedTime time.Duration
	// timestampLeadMs goes into the following blocks.
	timestampLeadMs uint32
	// change goes into the next block.
	change *wire.Change
	// editHeader, if set, modifies the following blocks.
	editHeader func(*wire.Header)

	requests []*request
	state    map[string]*wire.Value
	outcomes map[string]*wire.Outcome
	registry *contract.Registry
	// isRevoked is by company, each of which has one client.
	isRevoked map[ledger.CompanyID]bool
}

func newTestLog(f *fixture, company ledger.CompanyID, name string, dependency *testLog) *testLog {
	directory := f.GetMember(company).Directory
	collection := directory.FindCollection(directory.ComputeCollectionID(name))
	l := &testLog{
		fixture: f, collection: collection, dependency: dependency, header: ledger.NewGenesisHeader(collection),
		session: require.Value(submission.NewSession(rand.NewChaCha8([32]byte{1}), directory, collection)),
		state:   map[string]*wire.Value{}, outcomes: map[string]*wire.Outcome{}, registry: contract.NewRegistry(directory, collection),
		isRevoked: map[ledger.CompanyID]bool{},
	}
	if dependency == nil {
		for _, record := range slices.Concat(f.genesis...) {
			l.state[string(record.Key)] = &wire.Value{Exists: true, Data: record.Value}
		}
	}
	return l
}

func buildTransaction(idempotencyKey string, operations ...*wire.Operation) *contract.Transaction {
	return require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte(idempotencyKey), Operations: operations})))
}

// newTransaction returns a transaction with an unused idempotency key.
func (l *testLog) newTransaction(operations ...*wire.Operation) *contract.Transaction {
	l.keyCount++
	return buildTransaction(fmt.Sprintf("key-%08d", l.keyCount), operations...)
}

// newDraft addresses transactions to the shard and section of the first one, and declares a read of each dependency.
func (l *testLog) newDraft(company ledger.CompanyID, transactions ...*contract.Transaction) *submission.Draft {
	shard, isCrossShard := transactions[0].Locate(l.Parameters.ShardCount)
	draft := &submission.Draft{
		Cluster: ledger.ClusterID{Company: company, Shard: shard}, IsCrossShard: isCrossShard, IsKeyClaimed: true,
		Now: simnet.StartTime, Expiry: simnet.StartTime.Add(time.Hour), Transactions: transactions,
	}
	for _, id := range l.header.Dependencies {
		draft.Minimums = append(draft.Minimums, &wire.MinimumPosition{Collection: uint64(id)})
	}
	return draft
}

// listReservations leaves room for the current values of the records that transactions may return.
func (l *testLog) listReservations(transactions []*contract.Transaction) (reservations []int) {
	for _, transaction := range transactions {
		byteCount := 4 << 10
		if _, recordCount := transaction.CountReturnedValues(); recordCount > 0 {
			for _, key := range transaction.Keys {
				byteCount += len(l.state[string(key.Name)].GetData())
			}
		}
		if transaction.Query != nil {
			byteCount = 2 * query.PageWork
		}
		reservations = append(reservations, min(byteCount, ledger.MaxReservedBytes/len(transactions)))
	}
	return reservations
}

func (l *testLog) sealDraft(draft *submission.Draft) *request {
	return l.sealDraftAs(l.identities[draft.Cluster.Company], draft)
}

func (l *testLog) sealDraftAs(identity *submission.Identity, draft *submission.Draft) *request {
	if draft.ResultBytes == nil {
		draft.ResultBytes = l.listReservations(draft.Transactions)
	}
	return &request{Sealed: require.Value(identity.Seal(l.session, draft)), draft: draft}
}

// newRequest returns the maker's submission of one new transaction.
func (l *testLog) newRequest(operations ...*wire.Operation) *request {
	return l.sealDraft(l.newDraft(maker, l.newTransaction(operations...)))
}

func (l *testLog) getSection(r *request) int {
	if r.draft.IsCrossShard {
		return l.Parameters.ShardCount
	}
	return r.Cluster.Shard
}

func (l *testLog) buildBatch(r *request) *ledger.Batch {
	return require.Value(l.Parameters.ParseBatch(l.collection, ledger.EncodeBatch(&wire.Batch{
		Origin: uint32(r.Cluster.Orderer(0)), CrossShard: r.draft.IsCrossShard, Submissions: [][]byte{r.Encoded},
	}, l.header.GetRules().DeclaresSteps && !r.omitsStepsPrefix)))
}

// appendBlock orders requests, and returns the batches of the new l.header.
func (l *testLog) appendBlock(requests []*request) (batches []*ledger.Batch) {
	requests = slices.Clone(requests)
	slices.SortStableFunc(requests, func(a, b *request) int { return l.getSection(a) - l.getSection(b) })
	for _, r := range requests {
		batches = append(batches, l.buildBatch(r))
	}
	fields := &wire.Header{TimestampNs: simnet.StartTime.Add(l.elapsedTime).UnixNano() + int64(l.header.Height), TimestampLeadMs: l.timestampLeadMs}
	for section := range l.Parameters.ShardCount + 1 {
		fields.Sections = append(fields.Sections, ledger.SummarizeSection(ledger.SelectSection(batches, section)))
	}
	if l.editHeader != nil {
		l.editHeader(fields)
	}
	if l.dependency != nil && (len(l.header.Dependencies) > 0 || l.change.GetAddedDependency() != 0) {
		fields.DependencyHeights = []uint64{l.dependency.header.Height}
		fields.DependencyPositions = []uint64{l.dependency.header.GetLastPosition()}
	}
	if l.change != nil {
		fields.SignedChange, l.change = &wire.SignedChange{Change: wire.Encode(l.change)}, nil
	}
	l.header = l.Parameters.NewHeader(l.header, fields)
	position := l.header.FirstPosition
	for _, r := range requests {
		for _, transaction := range r.draft.Transactions {
			r.expected = append(r.expected, l.executeSerially(r.draft, r.GetKeyEpoch(), transaction, position))
			position++
		}
	}
	l.requests = append(l.requests, requests...)
	return batches
}

func (l *testLog) executeSerially(draft *submission.Draft, keyEpoch uint32, transaction *contract.Transaction, position uint64) *wire.Outcome {
	shard, isCrossShard := transaction.Locate(l.Parameters.ShardCount)
	if transaction.Staging != nil {
		transaction = transaction.Staging.Complete
	}
	outcome := &wire.Outcome{TransactionDigest: transaction.Digest[:], Position: position}
	switch {
	case keyEpoch != l.header.KeyEpoch:
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_WRONG_KEY_EPOCH}
	case draft.Expiry.Before(simnet.StartTime):
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_EXPIRED}
	case shard != draft.Cluster.Shard || isCrossShard != draft.IsCrossShard:
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_MISPLACED}
	case len(draft.Minimums) > 0 && len(l.header.Dependencies) == 0:
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_DEPENDENCY_PENDING}
	case l.isRevoked[draft.Cluster.Company] || transaction.Revocation != nil && transaction.Revocation.Company != uint32(draft.Cluster.Company):
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: wire.Reason_REASON_UNAUTHORIZED}
	}
	if outcome.Result != nil {
		return outcome
	}
	outcome.DependencyPositions = l.header.DependencyPositions
	if transaction.StagedValues != nil {
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Provisional: true}
		return outcome
	}
	if transaction.Revocation != nil {
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}
		l.isRevoked[draft.Cluster.Company] = l.identities[draft.Cluster.Company].IsNamedIn(transaction.Revocation)
		return outcome
	}
	if !transaction.IsReadOnly() {
		checkedKeys := []string{fmt.Sprintln(draft.Cluster.Company, shard, string(transaction.IdempotencyKey))}
		storedKeys := slices.Clone(checkedKeys)
		for _, key := range transaction.Keys {
			outcomeKey := fmt.Sprintln(draft.Cluster.Company, key.ShardHash.GetShard(l.Parameters.ShardCount), string(transaction.IdempotencyKey))
			if key.IsWritten {
				storedKeys = append(storedKeys, outcomeKey)
			}
			if key.IsWritten && !key.IsOverwritten {
				checkedKeys = append(checkedKeys, outcomeKey)
			}
		}
		for _, outcomeKey := range checkedKeys {
			if first := l.outcomes[outcomeKey]; first != nil && ledger.Hash(first.TransactionDigest) == transaction.Digest {
				return first
			} else if first != nil {
				outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED}
			}
		}
		if outcome.Result != nil {
			return outcome
		}
		defer func() {
			for _, outcomeKey := range storedKeys {
				if outcome.Result.Reason != wire.Reason_REASON_CONTRACT_UPGRADED && !outcome.Result.Provisional && l.outcomes[outcomeKey] == nil {
					l.outcomes[outcomeKey] = outcome
				}
			}
		}()
	}
	var values []*wire.Value
	for _, key := range transaction.Keys {
		switch {
		case key.Collection == 0:
			values = append(values, l.state[string(key.Name)])
		case slices.Contains(l.header.Dependencies, key.Collection):
			values = append(values, l.dependency.state[string(key.Name)])
		default:
			outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: wire.Reason_REASON_NOT_A_DEPENDENCY}
			return outcome
		}
	}
	env := &contract.Environment{
		Rules:    ledger.CurrentFormat.GetRules(),
		Position: position, TimestampNs: l.header.TimestampNs, Registry: l.registry, Steps: script.MaxSteps,
		Caller: &wire.Credential{Company: uint32(draft.Cluster.Company)},
	}
	if transaction.Approval != nil {
		effect := transaction.Approve(env, contract.EarlierWrites{})
		outcome.Result, l.registry = effect.Result, effect.Registry
		return outcome
	}
	var writes []contract.Write
	outcome.Result, writes = transaction.Execute(env, values)
	for _, write := range writes {
		l.state[string(transaction.Keys[write.KeyIndex].Name)] = write.Value
	}
	return outcome
}

func (l *testLog) listKeys() []string { return slices.Sorted(maps.Keys(l.state)) }

// drawOperation uses few keys, so that most transactions conflict.
func (l *testLog) drawOperation(drawIndex func(count int) int) *wire.Operation {
	drawKey := func() []byte { return formatBalanceKey(drawIndex(balanceCount)) }
	var source ledger.CollectionID
	if l.dependency != nil && drawIndex(2) == 1 {
		source = l.dependency.collection.ID
	}
	switch drawIndex(12) {
	case 0, 1:
		return newAdd(drawKey(), int64(drawIndex(50)))
	case 2, 3:
		return newGet(source, drawKey())
	case 4, 5:
		return newCopy(source, drawKey(), drawKey())
	case 6:
		return newPut(drawKey(), []byte("70"))
	case 7:
		return &wire.Operation{Kind: &wire.Operation_Delete{Delete: &wire.Delete{Key: drawKey()}}}
	case 8:
		return &wire.Operation{Kind: &wire.Operation_Require{Require: &wire.Require{
			Key: drawKey(), Condition: wire.Condition_CONDITION_UNCHANGED_SINCE, Position: l.header.GetLastPosition(),
		}}}
	default:
		return newTransfer(int64(1+drawIndex(60)), drawKey(), drawKey(), drawKey())
	}
}

// drawRequest returns a new request, a retry, or one of the kinds that do not execute.
func (l *testLog) drawRequest(earlier []*request, drawIndex func(count int) int) *request {
	company := l.collection.Committee[drawIndex(len(l.collection.Committee))].Company
	operations := []*wire.Operation{l.drawOperation(drawIndex)}
	for drawIndex(3) == 2 {
		operations = append(operations, l.drawOperation(drawIndex))
	}
	draft := l.newDraft(company, l.newTransaction(operations...))
	earlier = slices.Concat(l.requests[max(0, len(l.requests)-8):], earlier)
	switch kind := drawIndex(16); {
	case kind >= 14 && len(earlier) > 0:
		draft = earlier[drawIndex(len(earlier))].draft
	case kind == 13 && len(earlier) > 0:
		reusedKey := earlier[drawIndex(len(earlier))].draft.Transactions[0].IdempotencyKey
		draft = l.newDraft(company, buildTransaction(string(reusedKey), operations...))
	case kind == 12:
		draft.Cluster.Shard, draft.IsCrossShard = drawIndex(l.Parameters.ShardCount), drawIndex(2) == 1
	case kind == 11:
		draft.Expiry = simnet.StartTime.Add(-time.Second)
	case kind == 10:
		foreign := []ledger.CollectionID{l.Parameters.ComputeCollectionID("supplier"), 2}[drawIndex(2)]
		draft = l.newDraft(company, l.newTransaction(append(operations, newGet(foreign, formatBalanceKey(0)))...))
	case kind == 9:
		draft.Transactions = append(draft.Transactions, l.newTransaction(operations...), draft.Transactions[0])
	}
	return l.sealDraft(draft)
}

func (l *testLog) drawRequests(count int, drawIndex func(count int) int) (requests []*request) {
	for range count {
		requests = append(requests, l.drawRequest(requests, drawIndex))
	}
	return requests
}
