package gateway

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

// maxPageLimit bounds the parameter limit. The SDK also ends a page at about 4 MiB.
const maxPageLimit = 100_000

// parsePosition returns nil if the parameter is absent.
func (e *exchange) parsePosition(name string) (*uint64, error) {
	if !e.parameters.Has(name) {
		return nil, nil
	}
	position, err := clientjson.ParsePosition(e.parameters.Get(name), e.collection)
	if err != nil {
		return nil, newProblem(codeInvalidRequest, "%s: %v", name, err)
	}
	return &position, nil
}

// parseQuery takes Query.At from the parameter positionName.
func (e *exchange) parseQuery(positionName string) (query client.Query, err error) {
	query = client.Query{Collection: e.collection, Via: e.parameters.Get("via"), Cursor: e.parameters.Get("cursor"), PageTimeout: e.timeout}
	query.Start, query.End = e.parameters.Get("start"), e.parameters.Get("end")
	if query.IsReversed, err = e.parseBoolean("reverse"); err != nil {
		return query, err
	}
	if e.parameters.Has("limit") {
		if query.Limit, err = strconv.Atoi(e.parameters.Get("limit")); err != nil || query.Limit < 1 || query.Limit > maxPageLimit {
			return query, newProblem(codeInvalidRequest, "limit is not an integer from 1 to %d", maxPageLimit)
		}
	}
	query.At, err = e.parsePosition(positionName)
	return query, err
}

func (e *exchange) readSnapshot(keys ...string) (*client.Snapshot, error) {
	query, err := e.parseQuery("at")
	if err != nil {
		return nil, err
	}
	return e.ledger.GetAt(e.ctx, query, keys...)
}

func (e *exchange) getRecord() error {
	key, err := e.requireParameter("key")
	if err != nil {
		return err
	}
	snapshot, err := e.readSnapshot(key)
	if err != nil {
		return err
	}
	value := snapshot.Values[0]
	if !value.Exists {
		return newProblem(codeRecordAbsent, "the record does not exist at %s:%d", e.collection, snapshot.Position)
	}
	e.writer.Header().Set("Cordon-Record-Position", strconv.FormatUint(value.Position, 10))
	return e.sendResult(binaryContentType, value.Data)
}

func (e *exchange) getValues() error {
	keys := e.parameters["key"]
	if len(keys) > 1 {
		if err := e.acquireFetchSlot(); err != nil {
			return err
		}
	}
	snapshot, err := e.readSnapshot(keys...)
	if err != nil {
		return err
	}
	converted := clientjson.ConvertSnapshot(e.collection, snapshot)
	return e.sendValues(http.StatusOK, "application/json", &converted, &converted.Values)
}

func (e *exchange) scanRecords() error {
	if e.prefersMediaType(linesContentType) {
		return sendLines(e, e.parameters.Get("prefix"), e.ledger.Scan, clientjson.ConvertRecord)
	}
	return sendPage(e, "at", e.parameters.Get("prefix"), e.ledger.GetScanPage, clientjson.ConvertRecord)
}

func (e *exchange) getHistory() error {
	key, err := e.requireParameter("key")
	if err != nil {
		return err
	}
	if e.prefersMediaType(linesContentType) {
		return sendLines(e, key, e.ledger.GetHistory, clientjson.ConvertVersion)
	}
	return sendPage(e, "at", key, e.ledger.GetHistoryPage, clientjson.ConvertVersion)
}

func (e *exchange) listChanges() error {
	after, err := e.parsePosition("after")
	if err != nil {
		return err
	}
	if after == nil {
		after = new(uint64)
	}
	getPage := func(ctx context.Context, query client.Query, prefix string) (*client.Page[client.Change], error) {
		return e.ledger.GetChangePage(ctx, query, prefix, *after)
	}
	return sendPage(e, "until", e.parameters.Get("prefix"), getPage, clientjson.ConvertChange)
}

// sendPage answers with one page of a query, whose subject is a key or a prefix.
func sendPage[T, J any](
	e *exchange, positionName, subject string, getPage func(context.Context, client.Query, string) (*client.Page[T], error), convertItem func(T) J,
) error {
	query, err := e.parseQuery(positionName)
	if err != nil {
		return err
	}
	if err := e.acquireFetchSlot(); err != nil {
		return err
	}
	page, err := getPage(e.ctx, query, subject)
	if err != nil {
		return err
	}
	body, err := encodePage(page, convertItem)
	if err != nil {
		panic("a page cannot be encoded as JSON") // As in encodeLine.
	}
	return e.sendResult("application/json", body)
}

func (e *exchange) getOutcome() error {
	idempotencyKey, err := e.requireParameter("idempotency_key")
	if err == nil {
		// A caller may pass the header's value, with its quotes.
		idempotencyKey, err = parseIdempotencyKey([]string{idempotencyKey})
	}
	if err != nil {
		return err
	}
	outcome, err := e.ledger.GetOutcome(e.ctx, e.collection, idempotencyKey)
	if errors.Is(err, client.ErrHistoryPruned) {
		return newProblem(codeReceiptPruned, "%v: %s", err, clientjson.ExplainReason(client.ReasonHistoryPruned))
	} else if err != nil {
		return err
	}
	executions := make([]clientjson.Outcome, len(outcome.Executions))
	for index, execution := range outcome.Executions {
		executions[index] = clientjson.ConvertResult(clientjson.BuildExecutionResult(execution), idempotencyKey)
	}
	return e.sendValues(http.StatusOK, "application/json", struct {
		Executions []clientjson.Outcome `json:"executions"`
		Position   uint64               `json:"searched_position"`
		Since      time.Time            `json:"searched_since"`
		Time       time.Time            `json:"time"`
	}{executions, outcome.Position, outcome.Since, outcome.Time}, nil)
}

func (e *exchange) listCollections() error {
	return e.sendJSON(map[string]any{"company": e.ledger.GetCompany(), "collections": e.ledger.ListCollections()})
}

func (e *exchange) listContracts() error {
	contracts, err := e.ledger.ListContracts(e.ctx, e.collection)
	if err != nil {
		return err
	}
	return e.sendJSON(contracts)
}

func (e *exchange) getContract() error {
	contract, err := clientjson.LoadContract(e.ctx, e.ledger, e.collection, e.request.PathValue("name"), e.parameters.Get("digest"))
	if err != nil {
		return err
	}
	return e.sendJSON(contract)
}
