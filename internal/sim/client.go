package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const (
	submissionLifetime = 10 * time.Minute
	// A client's first retry follows after minRetryTimeout to maxRetryTimeout.
	// The timeout doubles up to maxRetryTimeout.
	minRetryTimeout = 50 * time.Millisecond
	maxRetryTimeout = 2 * time.Second
	// firstReservationBytes is too small for large reads, which are then sent again.
	firstReservationBytes = 1 << 10
)

// Transaction is a submitted transaction.
type Transaction struct {
	// Entry is its line of the history. Entry.HasReceipt tells whether it is complete.
	Entry history.Entry
	// Receipt is the first final receipt, or nil.
	Receipt *submission.Receipt
	body    *contract.Transaction
	// onReceipt, if set, takes the first final receipt in place of Entry.
	onReceipt func(*submission.Receipt)
	// writes is set by the model of the contract load.
	writes map[string][]byte
}

// request is the transactions of one submission, through all of its retries.
type request struct {
	collection   *ledger.Collection
	draft        submission.Draft
	transactions []*Transaction
	sealed       *submission.Sealed
	ordererIndex int
	timer        node.Timer
	timeout      time.Duration
	// route replaces timer and timeout under World.UsesSDKRetries.
	route        *route
	sentAt       time.Time
	timeoutCount int
}

func (r *request) isComplete() bool {
	return !slices.ContainsFunc(r.transactions, func(t *Transaction) bool { return t.Receipt == nil })
}

// attempt is one encryption of a request.
type attempt struct {
	*request
	sealed *submission.Sealed
}

// Client submits transactions, retries them at the cluster's orderers in turn
// until each has a final receipt, and verifies every receipt.
type Client struct {
	workload.Client
	Company  ledger.CompanyID
	Identity *submission.Identity
	// AllowsStaleReads is submission.Draft.AllowsStaleReads for the next transactions.
	AllowsStaleReads bool
	// Host is nil before World.Start.
	Host *simnet.Host

	world     *World
	directory *ledger.Directory
	script    simnet.Script
	sessions  map[ledger.CollectionID]*sessionSet
	attempts  map[ledger.SubmissionID]attempt
	// positions holds the highest position in each collection's receipts, which later minimums name.
	positions map[ledger.CollectionID]uint64
	clockEras map[ledger.CollectionID]uint32
	// formats has an entry once a reply has shown that the collection has left its descriptor's format.
	formats map[ledger.CollectionID]ledger.Format
	routes  []*route
	// reusedKey, if set, is the idempotency key of the next transaction.
	reusedKey []byte
}

func newClient(w *World, id workload.Client, identity *submission.Identity) *Client {
	return &Client{
		Client: id, Company: ledger.CompanyID(id.CompanyIndex + 1), Identity: identity, world: w, directory: w.Consortium.Members[id.CompanyIndex].Directory,
		sessions: map[ledger.CollectionID]*sessionSet{}, attempts: map[ledger.SubmissionID]attempt{},
		clockEras: map[ledger.CollectionID]uint32{}, formats: map[ledger.CollectionID]ledger.Format{},
		positions: map[ledger.CollectionID]uint64{},
	}
}

func (c *Client) start() {
	c.script.OnMessage, c.script.OnLinkDown = c.handleMessage, c.handleLinkDown
	c.Host = c.world.Network.AddClient(c.Company, c.script.Build)
}

// Submit sends arrivals in as few submissions as their collections, shards and dependency reads allow.
func (c *Client) Submit(arrivals ...*workload.Arrival) []*Transaction {
	return c.submitInPhase("load", arrivals)
}

func (c *Client) submitInPhase(phase string, arrivals []*workload.Arrival) []*Transaction {
	w, firstIndex := c.world, len(c.world.transactions)
	var requests []*request
	for _, arrival := range arrivals {
		arrival.Client = c.Client
		t := &Transaction{Entry: history.NewEntry(w.Workload, phase, arrival, w.Network.Now().UnixNano())}
		t.Entry.SentNs, t.Entry.Status = t.Entry.ScheduledNs, history.Unknown
		idempotencyKey := binary.BigEndian.AppendUint64(nil, uint64(len(w.transactions)))
		if c.reusedKey != nil {
			idempotencyKey, c.reusedKey = c.reusedKey, nil
		}
		var err error
		if t.body, err = contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: idempotencyKey, Operations: w.buildOperations(arrival)})); err != nil {
			w.ReportViolation("build a transaction: %w", err)
			return nil
		}
		w.transactions = append(w.transactions, t)
		w.pendingCount++
		collection := w.FindCollection(arrival.Collection.Name)
		shard, isCrossShard := t.body.Locate(w.Parameters.ShardCount)
		index := slices.IndexFunc(requests, func(r *request) bool {
			return r.collection == collection && r.draft.Cluster.Shard == shard && r.draft.IsCrossShard == isCrossShard &&
				slices.Equal(listReads(collection, r.draft.Transactions), listReads(collection, []*contract.Transaction{t.body})) &&
				len(r.transactions) < ledger.MaxTransactionsPerSubmission
		})
		if index < 0 {
			index, requests = len(requests), append(requests, c.newRequest(collection, shard, isCrossShard))
		}
		r := requests[index]
		r.transactions, r.draft.Transactions = append(r.transactions, t), append(r.draft.Transactions, t.body)
	}
	for _, r := range requests {
		c.sendRequest(r)
	}
	return slices.Clip(w.transactions[firstIndex:])
}

func (c *Client) newRequest(collection *ledger.Collection, shard int, isCrossShard bool) *request {
	w := c.world
	r := &request{
		collection:   collection,
		draft:        submission.Draft{Cluster: ledger.ClusterID{Company: c.Company, Shard: shard}, IsCrossShard: isCrossShard, IsKeyClaimed: true},
		ordererIndex: w.Random.IntN(w.Parameters.OrdererCount()),
		timeout:      w.drawDuration(minRetryTimeout, maxRetryTimeout),
	}
	for slices.Contains(w.AvoidedOrderers, r.draft.Cluster.Orderer(r.ordererIndex)) {
		r.ordererIndex = w.Random.IntN(w.Parameters.OrdererCount())
	}
	r.draft.AllowsStaleReads = c.AllowsStaleReads
	r.timer = c.script.Env.NewTimer(func() {
		w.Counters["client/retry"]++
		r.ordererIndex, r.timeout = (r.ordererIndex+1)%w.Parameters.OrdererCount(), min(2*r.timeout, maxRetryTimeout)
		c.sendRequest(r)
	})
	if w.UsesSDKRetries {
		c.getOrAddRoute(r).addRequest(r)
	}
	w.trackRequest(r)
	return r
}

// listReads returns the supersets of collection that transactions read, ascending.
func listReads(collection *ledger.Collection, transactions []*contract.Transaction) []ledger.CollectionID {
	return slices.DeleteFunc(slices.Clone(collection.Supersets), func(id ledger.CollectionID) bool {
		return !slices.ContainsFunc(transactions, func(t *contract.Transaction) bool {
			return slices.ContainsFunc(t.Keys, func(key contract.Key) bool { return key.Collection == id })
		})
	})
}

// sendRequest repeats the same bytes, unless the last copy was not executed.
func (c *Client) sendRequest(r *request) {
	if r.sealed == nil {
		if err := c.sealRequest(r); err != nil {
			c.world.ReportViolation("seal a submission: %w", err)
			return
		}
	}
	message := &wire.Message{Collection: uint64(r.collection.ID), Body: &wire.Message_Submission{Submission: r.sealed.Encoded}}
	c.script.Env.Send(message, r.draft.Cluster.Orderer(r.ordererIndex))
	if r.sentAt = c.world.Network.Now(); r.route == nil {
		r.timer.Reset(r.timeout)
	}
}

func (c *Client) sealRequest(r *request) error {
	w := c.world
	session, err := c.getSession(r.collection.ID, &r.draft)
	if err != nil {
		return err
	}
	if r.draft.Minimums == nil {
		for _, id := range listReads(r.collection, r.draft.Transactions) {
			r.draft.Minimums = append(r.draft.Minimums, &wire.MinimumPosition{Collection: uint64(id), Position: c.positions[id]})
		}
	}
	if r.draft.ResultBytes == nil {
		r.draft.ResultBytes = slices.Repeat([]int{firstReservationBytes}, len(r.transactions))
	}
	r.draft.Now, r.draft.Expiry = w.Network.Now(), w.Network.Now().Add(submissionLifetime)
	r.draft.ClockEra, r.draft.Format = c.clockEras[r.collection.ID], c.formats[r.collection.ID]
	if r.sealed, err = c.Identity.Seal(session, &r.draft); err == nil {
		c.attempts[r.sealed.ID] = attempt{r, r.sealed}
	}
	return err
}

func (c *Client) handleMessage(from ledger.NodeID, message *wire.Message) {
	w := c.world
	if rejection := message.GetRejection(); rejection != nil {
		w.Counters["client/"+rejection.Reason.String()]++
		return
	}
	answers := submission.ListAnswers(message)
	if len(answers) == 0 && w.isHonest(from) {
		w.ReportViolation("%s sent a client %T", from, message.Body)
	}
	for _, answer := range answers {
		c.handleAnswer(from, answer.Receipts)
	}
}

func (c *Client) handleAnswer(from ledger.NodeID, answer *wire.Receipts) {
	w := c.world
	var id ledger.SubmissionID
	copy(id[:], answer.SubmissionId)
	a, isKnown := c.attempts[id]
	if !isKnown {
		if w.isHonest(from) {
			w.ReportViolation("%s sent a client receipts for no submission of its own", from)
		}
		return
	}
	receipts, err := a.sealed.VerifyReceipts(c.directory, answer)
	if err != nil {
		w.Counters["client/invalid receipt"]++
		hasFaultyFilter := slices.ContainsFunc(w.Parameters.ListInnerNeighbors(from), func(id ledger.NodeID) bool { return !w.isHonest(id) })
		if isForgeable := answer.IsUnverified && hasFaultyFilter; w.isHonest(from) && !isForgeable {
			w.ReportViolation("%s sent an invalid receipt: %w", from, err)
		}
		return
	}
	// A new profile discards the sessions, and a repeated receipt can arrive after that.
	if key, sessions := receipts[0].Key, c.sessions[a.collection.ID]; sessions != nil && key.Epoch > sessions.key.Epoch {
		c.sessions[a.collection.ID] = c.newSessionSet(key)
	}
	isLatest, needsNewSubmission := a.sealed == a.request.sealed, false
	if a.route != nil && !a.isComplete() {
		a.route.recordAnswer(a.request, from)
	}
	for index := range receipts {
		c.handleReceipt(a.request, a.transactions[index], w.resolvePrunedRetry(a.collection, a.transactions[index], &receipts[index]))
		if requiredBytes := int(receipts[index].Result.RequiredBytes); requiredBytes > a.draft.ResultBytes[index] {
			a.draft.ResultBytes[index], needsNewSubmission = requiredBytes+requiredBytes/4, true
		}
		// As in the SDK, a read whose first reply was lost is sent again at once.
		if isLatest && a.transactions[index].Receipt == nil && receipts[index].Result.Reason == wire.Reason_REASON_REPLAYED {
			needsNewSubmission = true
		}
	}
	if a.isComplete() {
		a.timer.Stop()
	} else if needsNewSubmission {
		c.sendRequest(a.request)
	}
}

func (c *Client) handleReceipt(r *request, t *Transaction, receipt *submission.Receipt) {
	w := c.world
	switch {
	case receipt.Result.Verdict == wire.Verdict_VERDICT_NOT_EXECUTED:
		w.Counters["client/not executed: "+receipt.Result.Reason.String()]++
		r.sealed = nil
		c.clockEras[r.collection.ID] = max(c.clockEras[r.collection.ID], receipt.Result.ClockEra)
		if shards := receipt.Result.RequiredShards; shards != 0 {
			w.Counters["client/required shards"]++
			r.draft.IsCrossShard, r.draft.CheckedShards = true, r.draft.CheckedShards|shards
		} else if receipt.Result.Reason == wire.Reason_REASON_CLIENT_TOO_OLD {
			c.formats[r.collection.ID] = ledger.CurrentFormat.GetRules().MinClientFormat
		}
	case t.Receipt == nil && t.onReceipt != nil:
		t.Receipt = receipt
		t.onReceipt(receipt)
	case t.Receipt == nil:
		c.completeTransaction(r, t, receipt)
	case t.Receipt.Result.Reason == wire.Reason_REASON_CONTRACT_UPGRADED:
		// This refusal is not recorded, and the call's next encoding may have taken the idempotency key.
		if reason := receipt.Result.Reason; reason != wire.Reason_REASON_CONTRACT_UPGRADED && reason != wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED {
			w.ReportViolation("the call at %s:%d was refused as upgraded, but a copy executed at %d", r.collection.Name, t.Receipt.Position, receipt.Position)
		}
	case !t.body.IsReadOnly():
		w.Counters["client/repeated receipt"]++
		if receipt.Position != t.Receipt.Position || !slices.Equal(receipt.DependencyPositions, t.Receipt.DependencyPositions) ||
			!slices.Equal(wire.Encode(&receipt.Result), wire.Encode(&t.Receipt.Result)) {
			w.ReportViolation("a retry of %s:%d has another outcome, at position %d", r.collection.Name, t.Receipt.Position, receipt.Position)
		}
	}
}

func (c *Client) completeTransaction(r *request, t *Transaction, receipt *submission.Receipt) {
	w, entry := c.world, &t.Entry
	t.Receipt = receipt
	w.pendingCount--
	entry.CompletedNs, entry.Position, entry.Status = w.Network.Now().UnixNano(), receipt.Position, history.Refused
	if receipt.Result.Verdict == wire.Verdict_VERDICT_APPLIED {
		entry.Status = history.Applied
	}
	for _, value := range receipt.Result.Values {
		entry.AppendValue(value.Data, value.Exists)
	}
	if entry.Operation == workload.Copy {
		var isDependency bool
		if *entry.SourcePosition, isDependency = receipt.FindPosition(w.FindCollection(entry.ReadsFrom).ID); !isDependency {
			w.ReportViolation("%s:%d is final, and lacks an entry for %s", r.collection.Name, receipt.Position, entry.ReadsFrom)
		}
		w.Counters["transaction/dependency read"]++
	}
	for _, minimum := range r.draft.Minimums {
		if position, found := receipt.FindPosition(ledger.CollectionID(minimum.Collection)); found && position < minimum.Position {
			w.ReportViolation("%s:%d was ordered below its minimum position %d", r.collection.Name, receipt.Position, minimum.Position)
		}
	}
	c.positions[r.collection.ID] = max(c.positions[r.collection.ID], receipt.Position)
	w.Counters["transaction/"+string(entry.Status)]++
	if r.draft.IsCrossShard {
		w.Counters["transaction/cross-shard"]++
	}
	w.Tracef("client %s: %s at %s:%d", entry.Client, entry.Status, entry.Collection, entry.Position)
}
