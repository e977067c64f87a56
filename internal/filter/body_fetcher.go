package filter

import (
	"bytes"
	"slices"
	"time"

	"pinegate.example/cordon/internal/filter/deadline"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/stream"
)

// bodyFetcher requests the bodies of consecutive certified bundles from all inner neighbors.
//
// A faulty neighbor can answer sooner than the honest ones, or not at all. A request therefore ends
// only at a tick, when the policy decides so.
type bodyFetcher struct {
	env             node.Env
	ticker          *ticker
	policy          deadline.Policy
	collectionIndex int
	sendRequest     func(first uint64, count int)
	onFinished      func([]fetchedBody)
	// accounts is indexed like the inner tier, and is charged for the answers.
	accounts []*stream.Account

	// requested is empty unless a request is running.
	requested []fetchedBody
	fetch     deadline.Fetch
}

// fetchedBody is one bundle of a request.
type fetchedBody struct {
	statement *ledger.Statement
	// body is nil until a matching one has arrived. It is charged to account.
	body    []byte
	account *stream.Account
	// senderMask has a bit for each neighbor that has answered.
	senderMask uint32
	isFinished bool
}

func newBodyFetcher(f *Filter, collectionIndex int, sendRequest func(first uint64, count int), onFinished func([]fetchedBody)) *bodyFetcher {
	b := &bodyFetcher{
		env: f.env, sendRequest: sendRequest, onFinished: onFinished,
		ticker: f.ticker, policy: f.policy, collectionIndex: collectionIndex,
	}
	for _, quota := range f.quotas.fetchedBodies {
		b.accounts = append(b.accounts, quota.NewAccount(nil))
	}
	return b
}

func (b *bodyFetcher) isRunning() bool { return len(b.requested) > 0 }

func (b *bodyFetcher) startRequest(statements []*ledger.Statement) {
	for _, statement := range statements {
		b.requested = append(b.requested, fetchedBody{statement: statement})
	}
	b.fetch = b.policy.StartFetch(b.ticker.getWallTime())
	b.requestTick()
	b.sendRequest(statements[0].Sequence, len(statements))
}

// handleAnswer takes the body of a release that is already certified, if it is a requested one.
func (b *bodyFetcher) handleAnswer(sender ledger.NodeID, sequence uint64, body []byte) {
	index := slices.IndexFunc(b.requested, func(each fetchedBody) bool { return each.statement.Sequence == sequence })
	if index < 0 || len(body) == 0 {
		return
	}
	fetched, account, senderBit := &b.requested[index], b.accounts[sender.Index()], uint32(1)<<sender.Index()
	if fetched.body != nil || fetched.senderMask&senderBit != 0 || !account.HasRoomFor(len(body)) {
		return
	}
	fetched.senderMask |= senderBit
	account.AddBytes(len(body))
	statement, body := fetched.statement, bytes.Clone(body)
	var err error
	b.env.RunAsync(func() { err = statement.CheckBody(body) }, func() {
		if err != nil {
			b.env.ReportMisbehavior(sender, err)
		}
		if err != nil || fetched.body != nil || fetched.isFinished {
			account.AddBytes(-len(body))
		} else {
			fetched.body, fetched.account = body, account
		}
	})
}

func (b *bodyFetcher) requestTick() {
	if b.isRunning() {
		b.ticker.requestTickAt(b.collectionIndex, b.fetch.DueAt)
	}
}

// finishIfDue runs at a tick.
func (b *bodyFetcher) finishIfDue(now time.Time) {
	if b.isRunning() && now.Before(b.fetch.StartedAt) { // The clock has stepped back.
		b.fetch = b.policy.StartFetch(now)
	}
	if !b.isRunning() || now.Before(b.fetch.DueAt) {
		return
	}
	hasBodies := make([]bool, len(b.requested))
	for index, each := range b.requested {
		hasBodies[index] = each.body != nil
	}
	if keptCount, isFinished := b.policy.DecideFetch(&b.fetch, hasBodies, now); isFinished {
		b.onFinished(b.stopRequest()[:keptCount])
	}
}

// stopRequest ends the running request, if there is one, and returns what it has fetched.
func (b *bodyFetcher) stopRequest() []fetchedBody {
	finished := b.requested
	b.requested = nil
	for index, each := range finished {
		finished[index].isFinished = true
		if each.body != nil {
			each.account.AddBytes(-len(each.body))
		}
	}
	return finished
}
