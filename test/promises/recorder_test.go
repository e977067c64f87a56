package promises

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/gateway"
)

// proofPeriod is the number of positions per verified proof.
const proofPeriod = 16

// session is one SDK Client, or one gateway. Exactly one of the two is set.
type session struct {
	*client.Client
	gateway *gateway.Process
	// userToken replaces the gateway's own token if it is set.
	userToken  string
	index      int
	credential *credential
	// openClient opens profilePath as it is now. Both are unset for a gateway.
	profilePath string
	openClient  func() *client.Client
}

// flow is the transactions that one company submits to one collection.
type flow struct{ company, collection string }

// recorder makes and records calls and queries. It is safe for concurrent use.
type recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	history
	// receiptFiles holds the first and the latest saved receipt of each company and interface.
	receiptFiles map[receiptSource][]receiptFile
	// submittedRequests is the set of each *request that submitRequest has received.
	submittedRequests sync.Map
	// longOutages maps a company to a channel that is closed once a round no longer keeps all executors of one of its shards down.
	longOutages sync.Map
}

// attempt is a recorded call, with what Resolve needs.
type attempt struct {
	*call
	session *session
	// unknown is nil for a call through a gateway.
	unknown     *client.UnknownError
	receiptFile []byte
}

func (r *recorder) getTime() time.Duration { return time.Since(r.startTime) }

func (r *recorder) waitForEndOfLongOutage(company string) {
	if ended, found := r.longOutages.Load(company); found {
		<-ended.(chan struct{})
	}
}

func (r *recorder) submitRequest(s *session, submitted *request, timeout time.Duration) attempt {
	_, isRepeat := r.submittedRequests.LoadOrStore(submitted, true)
	return r.recordCall(s, submitted, timeout, func(ctx context.Context, a *attempt) {
		switch {
		case s.gateway != nil:
			a.postTransaction(ctx)
		case submitted.hasOperation("approve"):
			a.setOutcome(approveGeneration(ctx, s, submitted))
		default:
			transaction := buildTransaction(submitted)
			if submitted.HasGeneratedKey && !isRepeat {
				transaction.IdempotencyKey = ""
			}
			receipt, err := s.Submit(ctx, transaction)
			if transaction.IdempotencyKey == "" {
				submitted.adoptGeneratedKey(receipt, err)
			}
			a.setOutcome(receipt, err)
		}
	})
}

// adoptGeneratedKey keeps the request's own key if the SDK has sent nothing.
func (r *request) adoptGeneratedKey(receipt *client.Receipt, err error) {
	if unknown, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown {
		r.IdempotencyKey = unknown.IdempotencyKey
	} else if receipt != nil {
		r.IdempotencyKey = receipt.GetIdempotencyKey()
	}
}

func (r *recorder) resolveAttempt(pending attempt, timeout time.Duration) attempt {
	if pending.unknown == nil {
		return r.submitRequest(pending.session, pending.Request, timeout)
	}
	return r.recordCall(pending.session, pending.Request, timeout, func(ctx context.Context, a *attempt) {
		a.setOutcome(pending.session.Resolve(ctx, pending.unknown))
	})
}

func (r *recorder) recordCall(s *session, submitted *request, timeout time.Duration, send func(context.Context, *attempt)) attempt {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	a := attempt{call: &call{Request: submitted, ClientIndex: s.index, Start: r.getTime()}, session: s}
	send(ctx, &a)
	a.End = r.getTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Calls = append(r.Calls, a.call)
	if source := (receiptSource{s.credential.Company, s.gateway != nil}); a.receiptFile != nil {
		files := r.receiptFiles[source]
		r.receiptFiles[source] = append(files[:min(len(files), 1)], receiptFile{a.call, a.receiptFile})
	}
	return a
}

func (a *attempt) setOutcome(receipt *client.Receipt, err error) {
	a.Status = client.Result{Receipt: receipt, Err: err}.GetStatus()
	if errors.As(err, &a.unknown) {
		a.Reason = a.unknown.Reason
	}
	if receipt == nil {
		return
	}
	a.result = newResult(receipt.Status, receipt.Reason, receipt.OperationIndex, receipt.Message, convertValues(receipt.Values), receipt.Events)
	a.Position, a.Dependencies = receipt.ID.Position, a.session.credential.selectCheckedEntries(receipt.ID.GetDependencyPositions())
	if a.Request.hasOperation("approve") {
		var entry wire.ContractEntry
		a.IsAwaitingMembers = len(receipt.Values) == 1 && entry.UnmarshalVT(receipt.Values[0].Data) == nil && len(entry.Approvals) > 0
		a.Values = nil // The manual does not specify them.
	} else if a.Position%proofPeriod == 0 {
		a.ProofError = a.findProofError(receipt)
	}
}

// newResult keeps of a message only the text that the contract chose.
func newResult(status client.Status, reason client.Reason, operationIndex int, message string, values []value, events []client.Event) result {
	if reason != client.ReasonContractRefused && reason != client.ReasonContractFailed {
		message = ""
	}
	return result{status, reason, operationIndex, values, message[strings.LastIndex(message, " ")+1:], formatEvents(events...)}
}

// selectCheckedEntries drops the readable collections that are newer than the profiles, which the model lacks. A client shows
// the ID of such a collection until it has learned its name. It keeps an unreadable one, which is a violation.
func (c *credential) selectCheckedEntries(positions map[string]uint64) map[string]uint64 {
	maps.DeleteFunc(positions, func(name string, _ uint64) bool {
		isLearned := name == newCollection && slices.Contains(strings.Split(name, "+"), c.Company)
		return (isLearned || strings.HasPrefix(name, "0x")) && c.canRead(name)
	})
	return positions
}

// countReceipts returns, by flow, the receipts of the calls that started after since.
func (r *recorder) countReceipts(since time.Duration) map[flow]int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	counts := map[flow]int{}
	for _, each := range r.Calls {
		if each.Start > since && each.hasReceipt() {
			counts[flow{each.Request.Credential.Company, each.Request.Collection}]++
		}
	}
	return counts
}

func (a *attempt) findProofError(receipt *client.Receipt) string {
	disclosure := client.Disclosure{Request: true, Result: true, Position: true, Dependencies: slices.Collect(maps.Keys(a.Dependencies))}
	evidence, err := a.session.VerifyProof(receipt.BuildProof(disclosure))
	if err == nil {
		a.receiptFile, err = receipt.BuildFile(client.Disclosure{Result: true, Position: true})
	}
	if err != nil {
		return err.Error()
	}
	a.ClientKey = evidence.ClientKey
	if !a.isEqual(newResult(evidence.Status, evidence.Reason, a.OperationIndex, evidence.Message, convertValues(evidence.Values), evidence.Events)) ||
		evidence.Company != a.Request.Credential.Company || evidence.Position != a.Position ||
		!maps.Equal(evidence.DependencyPositions, a.Dependencies) || a.session.IsProofOf(evidence, buildTransaction(a.Request)) != a.hasProvableRequest() {
		return fmt.Sprintf("the proof shows %s %s at %d%v", evidence.Status, evidence.Reason, evidence.Position, evidence.DependencyPositions)
	}
	return ""
}

// hasProvableRequest is false for a refusal before the last call has run, unless every shard has refused the calls.
func (c *call) hasProvableRequest() bool {
	if c.Status == client.StatusApplied || c.Reason == client.ReasonContractUpgraded {
		return true
	}
	remaining := request{Operations: c.Request.Operations[c.OperationIndex:]}
	if c.Reason == client.ReasonContractRefused {
		remaining.Operations = remaining.Operations[1:]
	}
	return !remaining.hasOperation("call")
}

func convertValues(returned []client.Value) (values []value) {
	for _, each := range returned {
		converted := newValue(each.Data, each.Position)
		converted.Exists, converted.IsPurged = each.Exists, each.IsPurged
		values = append(values, converted)
	}
	return values
}

func buildTransaction(r *request) client.Transaction {
	transaction := client.Transaction{Collection: r.Collection, IdempotencyKey: r.IdempotencyKey}
	for _, o := range r.Operations {
		if o.Kind == "call" {
			transaction.Operations = append(transaction.Operations, client.Call(contractName, o.Function, buildArguments(r, o)))
			continue
		}
		built := map[string]client.Operation{
			"get":                     client.Get(o.Key),
			"put":                     client.Put(o.Key, o.Data),
			"delete":                  client.Delete(o.Key),
			"purge":                   client.Purge(o.Key),
			"add":                     client.Add(o.Key, o.Amount),
			"transfer":                client.Transfer(o.Key, o.Amount, o.To...),
			"copy":                    client.Copy("", o.Key, o.To...),
			"require-exists":          client.RequireExists(o.Key),
			"require-absent":          client.RequireAbsent(o.Key),
			"require-equals":          client.RequireEquals(o.Key, o.Data),
			"require-unchanged-since": client.RequireUnchangedSince(o.Key, o.Position),
		}[o.Kind].From(o.From)
		if o.Minimum != nil {
			built = built.WithMinimum(*o.Minimum)
		}
		if o.Maximum != nil {
			built = built.WithMaximum(*o.Maximum)
		}
		transaction.Operations = append(transaction.Operations, built)
	}
	return transaction
}
