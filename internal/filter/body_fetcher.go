package filter

import (
	"bytes"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/stream"
)

const (
	// The first deadline of a request is lastRowFetchDelay in the last row, and fetchDelayPerRow
	// more in each row further out, whose honest neighbors have their own deadlines.
	lastRowFetchDelay = 32 * time.Millisecond
	fetchDelayPerRow  = 48 * time.Millisecond
	// fetchTimeout is the age from which a request ends at its next deadline, complete or not.
	fetchTimeout = 600 * time.Millisecond
)

// bodyFetcher requests the bodies of consecutive certified bundles from all inner neighbors.
//
// A faulty neighbor can answer sooner than the honest ones, or not at all. A request therefore ends
// only at a deadline. Each deadline that finds it incomplete doubles its duration.
type bodyFetcher struct {
	env         node.Env
	sendRequest func(first uint64, count int)
	onFinished  func([]fetchedBody)
	// accounts is indexed like the inner tier, and is charged for the answers.
	accounts []*stream.Account

	// requested is empty unless a request is running.
	requested            []fetchedBody
	timer                node.Timer
	firstDelay, duration time.Duration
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

func newBodyFetcher(f *Filter, sendRequest func(first uint64, count int), onFinished func([]fetchedBody)) *bodyFetcher {
	b := &bodyFetcher{
		env: f.env, sendRequest: sendRequest, onFinished: onFinished,
		firstDelay: lastRowFetchDelay + time.Duration(f.directory.FilterFaults-f.id.Row())*fetchDelayPerRow,
	}
	for _, quota := range f.quotas.fetchedBodies {
		b.accounts = append(b.accounts, quota.NewAccount(nil))
	}
	b.timer = f.env.NewTimer(b.handleDeadline)
	return b
}

func (b *bodyFetcher) isRunning() bool { return len(b.requested) > 0 }

func (b *bodyFetcher) startRequest(statements []*ledger.Statement) {
	for _, statement := range statements {
		b.requested = append(b.requested, fetchedBody{statement: statement})
	}
	b.duration = b.firstDelay
	b.timer.Reset(b.duration)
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

func (b *bodyFetcher) handleDeadline() {
	if b.duration < fetchTimeout && slices.ContainsFunc(b.requested, func(each fetchedBody) bool { return each.body == nil }) {
		b.timer.Reset(b.duration)
		b.duration *= 2
		return
	}
	b.onFinished(b.stopRequest())
}

// stopRequest ends the running request, if there is one, and returns what it has fetched.
func (b *bodyFetcher) stopRequest() []fetchedBody {
	finished := b.requested
	b.requested = nil
	b.timer.Stop()
	for index, each := range finished {
		finished[index].isFinished = true
		if each.body != nil {
			each.account.AddBytes(-len(each.body))
		}
	}
	return finished
}
