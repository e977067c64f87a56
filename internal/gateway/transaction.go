package gateway

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/ledger"
)

const maxMinimumPositionCount = 64

type transactionOutcome struct {
	clientjson.Outcome
	// Receipt is the file that "cordon receipt verify" checks.
	Receipt json.RawMessage `json:"receipt,omitempty"`
}

func (e *exchange) postTransaction() error {
	decoded, err := clientjson.DecodeOperations(e.body)
	var operations []client.Operation
	if err == nil {
		operations, err = clientjson.ConvertOperations(decoded)
	}
	if err != nil {
		return newProblem(codeInvalidRequest, "body: %v", err)
	}
	return e.submitOperations(operations...)
}

func (e *exchange) putRecord() error {
	key, err := e.requireParameter("key")
	if err != nil {
		return err
	}
	return e.submitOperations(client.Put(key, e.body))
}

func (e *exchange) deleteRecord() error {
	key, err := e.requireParameter("key")
	if err != nil {
		return err
	}
	return e.submitOperations(client.Delete(key))
}

func (e *exchange) purgeRecord() error {
	key, err := e.requireParameter("key")
	if err != nil {
		return err
	}
	return e.submitOperations(client.Purge(key))
}

func (e *exchange) submitOperations(operations ...client.Operation) (err error) {
	if e.idempotencyKey, err = parseIdempotencyKey(e.request.Header.Values("Idempotency-Key")); err != nil {
		return err
	}
	disclosure, err := e.parseDisclosure()
	if err != nil {
		return err
	}
	if err := e.waitForMinimumPositions(); err != nil {
		return err
	}
	var result client.Result
	result.Receipt, result.Err = e.ledger.Submit(e.ctx, client.Transaction{Collection: e.collection, Operations: operations, IdempotencyKey: e.idempotencyKey})
	outcome := &transactionOutcome{Outcome: clientjson.ConvertResult(result, e.idempotencyKey)}
	if disclosure != nil && result.Receipt != nil {
		if outcome.Receipt, err = result.Receipt.BuildFile(*disclosure); err != nil {
			outcome.Receipt, outcome.Error = nil, "build the receipt: "+err.Error()
		}
	}
	if outcome.Status == client.StatusApplied {
		if failure := e.deliverMessages(result.Receipt, outcome); failure != nil {
			failure.Outcome = outcome
			return e.sendValues(failure.Status, "application/problem+json", e.metrics.countProblem(failure), &outcome.Values)
		}
	}
	return e.sendOutcome(result, outcome)
}

// deliverMessages returns a problem if one of the messages of an applied transaction is pending or rejected.
func (e *exchange) deliverMessages(receipt *client.Receipt, outcome *transactionOutcome) *problem {
	var err error
	if outcome.Messages, err = e.ledger.DeliverMessages(e.ctx, receipt); err != nil {
		if failure, found := errors.AsType[*client.DeliveryError](err); found && failure.NeedsOperator() {
			return newProblem(codeMessagePending, "the transaction applied, but %v", err)
		}
		return newProblem(codeMessagePending, "the transaction applied, but %v. Nothing is lost; repeat the request with the same Idempotency-Key and body", err)
	}
	if index := slices.IndexFunc(outcome.Messages, clientjson.IsRejected); index >= 0 {
		return newProblem(codeMessageRejected, "the transaction applied, but %s", clientjson.ExplainRejection(outcome.Messages[index]))
	}
	return nil
}

func (e *exchange) sendOutcome(result client.Result, outcome *transactionOutcome) error {
	const remedy = "repeat the request with the same Idempotency-Key and body"
	switch outcome.Status {
	case client.StatusApplied:
		return e.sendValues(http.StatusOK, "application/json", outcome, &outcome.Values)
	case client.StatusRefused:
		return e.sendValues(codeRefused.status, "application/problem+json", e.metrics.countProblem(explainOutcome(result, outcome, remedy)), nil)
	default:
		return explainOutcome(result, outcome, remedy)
	}
}

// parseIdempotencyKey requires a key: a caller that lost the response could not learn a generated one.
// It takes the key bare, or in the quotes of a structured field.
func parseIdempotencyKey(values []string) (string, error) {
	if len(values) != 1 {
		return "", newProblem(codeInvalidRequest, "the request has %d Idempotency-Key headers, expected one with a new unique value such as a UUID", len(values))
	}
	key := values[0]
	if len(key) >= 2 && key[0] == '"' && key[len(key)-1] == '"' {
		key = key[1 : len(key)-1]
	}
	isInvalid := func(character rune) bool {
		return character < ' ' || character > '~' || character == '"' || character == '\\'
	}
	if key == "" || len(key) > ledger.MaxIdempotencyKeyBytes || strings.ContainsFunc(key, isInvalid) {
		return "", newProblem(codeInvalidRequest, "Idempotency-Key must have 1 to %d printable ASCII characters, without a quote or a backslash", ledger.MaxIdempotencyKeyBytes)
	}
	return key, nil
}

// parseDisclosure returns nil if the caller asked for no receipt.
func (e *exchange) parseDisclosure() (*client.Disclosure, error) {
	if !e.parameters.Has("disclose") {
		return nil, nil
	}
	disclosure, err := clientjson.ParseDisclosure(strings.Split(e.parameters.Get("disclose"), ","))
	if err == nil {
		err = clientjson.CheckDisclosedDependencies(e.ledger, e.collection, disclosure.Dependencies)
	}
	if err != nil {
		return nil, newProblem(codeInvalidRequest, "%v", err)
	}
	return &disclosure, nil
}

// waitForMinimumPositions makes the client observe each position in "after" through a query's receipt.
// Client.ObservePosition would trust the caller, whose wrong position would then stall all other callers.
func (e *exchange) waitForMinimumPositions() error {
	ids := e.parameters["after"]
	if len(ids) > maxMinimumPositionCount {
		return newProblem(codeInvalidRequest, "the parameter after has %d values, expected at most %d", len(ids), maxMinimumPositionCount)
	}
	for _, id := range ids {
		entries, err := clientjson.ParseTransactionID(id)
		if err != nil {
			return newProblem(codeInvalidRequest, "after: %v", err)
		}
		for index, entry := range entries {
			_, err := e.ledger.GetAt(e.ctx, client.Query{Collection: entry.Collection, Via: e.collection, At: &entry.Position})
			if err != nil && !canIgnorePositionError(err, index > 0) {
				return fmt.Errorf("after: %w", err)
			}
		}
	}
	return nil
}

// canIgnorePositionError reports whether the transaction cannot read an earlier position, although the query at a position
// has failed with err. isInBrackets is set for the dependencies that an ID lists, which the caller has not chosen.
func canIgnorePositionError(err error, isInBrackets bool) bool {
	var reason client.Reason
	if failure, isQuery := errors.AsType[*client.QueryError](err); isQuery && failure.Cause == nil {
		reason = failure.Reason
	}
	// Only a position that was reached can be pruned, and no transaction reads a closed dependency.
	if errors.Is(err, client.ErrHistoryPruned) || reason == client.ReasonDependencyClosed {
		return true
	}
	return isInBrackets && (reason == client.ReasonUnauthorized || reason == client.ReasonDependencyPending ||
		errors.Is(err, client.ErrUnknownCollection) || errors.Is(err, client.ErrNotADependency) || errors.Is(err, client.ErrNoCredential))
}

// explainOutcome returns the problem of a result that did not apply. remedy resolves an unknown one.
func explainOutcome(result client.Result, outcome *transactionOutcome, remedy string) (failure *problem) {
	explanation := clientjson.ExplainReason(outcome.Reason)
	switch outcome.Status {
	case client.StatusRefused:
		failure = newProblem(codeRefused, "%s: %s", outcome.Reason, cmp.Or(outcome.Message, explanation))
	case client.StatusNotSent:
		failure = convertError(result.Err)
	default:
		explanation = clientjson.ExplainUnknownReason(outcome.Reason)
		failure = newProblem(codeUnknownOutcome, "%v: %s. It may have applied; to find out without applying it twice, %s", result.Err, explanation, remedy)
		if unknown, isUnknown := errors.AsType[*client.UnknownError](result.Err); isUnknown && unknown.IsReadOnly() {
			failure = newProblem(codeUnknownOutcome, "%v: %s. Nothing has changed; repeat the request", result.Err, explanation)
		}
		// Callers repeat a request after status 504, which would never end.
		failure = cmp.Or(findPermanentProblem(result.Err, outcome.Reason), failure)
	}
	failure.Outcome = outcome
	return failure
}

func (e *exchange) buildNotSentOutcome(cause error) *transactionOutcome {
	return &transactionOutcome{Outcome: clientjson.ConvertResult(client.Result{Err: &client.NotSentError{Cause: cause}}, e.idempotencyKey)}
}

func (e *exchange) approveContract() error {
	review, err := e.parseQuery("at")
	if err != nil {
		return err
	}
	source, err := e.parseContractSource()
	if err != nil {
		return err
	}
	approved := client.Contract{Name: e.request.PathValue("name"), Source: source, ReviewedPosition: review.At}
	return e.sendApproval(e.ledger.ApproveContract(e.ctx, e.collection, approved))
}

func (e *exchange) retireContract() error {
	return e.sendApproval(e.ledger.RetireContract(e.ctx, e.collection, e.request.PathValue("name")))
}

func (e *exchange) sendApproval(approval *client.Approval, err error) error {
	if err == nil {
		return e.sendJSON(clientjson.DescribeApproval(e.ctx, e.ledger, e.collection, approval))
	}
	result := client.Result{Err: err}
	if refused, isRefused := errors.AsType[*client.RefusedError](err); isRefused {
		result = client.Result{Receipt: refused.Receipt}
	}
	return explainOutcome(result, &transactionOutcome{Outcome: clientjson.ConvertResult(result, "")},
		`repeat the request. An approval needs a profile from "cordon client issue --administer-contracts"`)
}
