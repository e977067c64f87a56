package promises

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"pinegate.example/cordon/client"
)

// reasonNoResponse marks an HTTP request that ended without a response, whatever the gateway did with it.
const reasonNoResponse client.Reason = "no_response"

// Problem codes of docs/gateway.md.
const (
	codeUnknownContract = "unknown_contract"
	codeInvalidRequest  = "invalid_request"
)

// maxLineBytes bounds a line of a stream, which holds one record or change.
const maxLineBytes = 16 << 20

var (
	httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 16}}
	// idEntryPattern matches the entries of a transaction ID.
	idEntryPattern = regexp.MustCompile(`([^\[\], :]+):(\d+)`)
	queryPaths     = map[string]string{queryGet: "values", queryScan: "records", queryHistory: "history", queryFeed: "changes", queryOutcome: "outcome"}
)

// jsonRecord is a value, a record or a version, as docs/queries.md specifies them.
type jsonRecord struct {
	Key      string
	Exists   bool
	Text     string `json:"value"`
	Binary   []byte `json:"value_base64"`
	Position uint64
	IsPurged bool `json:"purged"`
	// Data replaces Text and Binary in the output of "cordon receipt verify".
	Data json.RawMessage
}

func (r jsonRecord) convertValue() value {
	return convertValues([]client.Value{{Exists: r.Exists, Data: append(r.Binary, r.Text...), Position: r.Position, IsPurged: r.IsPurged}})[0]
}

// jsonItem has the fields of all items, and of a transaction's outcome.
type jsonItem struct {
	jsonRecord
	ID, Company, Client, Roles, Message string
	Time                                time.Time
	Writes, Values                      []jsonRecord
	Events                              []client.Event
	Status                              client.Status
	Reason                              client.Reason
	OperationIndex                      int `json:"operation_index"`
	Receipt                             json.RawMessage
}

// convertItem takes the item of a query of the given kind, whose key a history's item omits.
func (j jsonItem) convertItem(kind, key string) item {
	converted := item{Author: client.Author{Company: j.Company, Client: j.Client, Roles: j.Roles}, Time: j.Time, Dependencies: map[string]uint64{}}
	for index, entry := range idEntryPattern.FindAllStringSubmatch(j.ID, -1) {
		if position, _ := strconv.ParseUint(entry[2], 10, 64); index == 0 {
			converted.Position = position
		} else {
			converted.Dependencies[entry[1]] = position
		}
	}
	var values []value
	for _, each := range j.Values {
		values = append(values, each.convertValue())
	}
	converted.result = newResult(j.Status, j.Reason, j.OperationIndex, j.Message, values, j.Events)
	if kind != queryFeed && kind != queryOutcome {
		j.Writes = []jsonRecord{j.jsonRecord}
	}
	for _, write := range j.Writes {
		converted.Writes = append(converted.Writes, record{cmp.Or(write.Key, key), write.convertValue()})
	}
	return converted
}

func (s *session) sendRequest(ctx context.Context, method, path string, header http.Header, body []byte) (*http.Response, error) {
	sent, err := http.NewRequestWithContext(ctx, method, s.gateway.URL+"/v1/collections/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	sent.Header = header
	sent.Header.Set("Authorization", "Bearer "+cmp.Or(s.userToken, s.gateway.Token))
	return httpClient.Do(sent)
}

func encodeOperations(r *request) []byte {
	var operations []map[string]any
	for _, o := range r.Operations {
		encoded := map[string]any{"op": o.Kind, "key": o.Key}
		switch o.Kind {
		case "call":
			encoded["key"], encoded["function"], encoded["arguments"] = contractName, o.Function, buildArguments(r, o)
		case "put", "require-equals":
			encoded["value_base64"] = append([]byte{}, o.Data...)
		case "add":
			encoded["amount"] = o.Amount
			for name, bound := range map[string]*int64{"min": o.Minimum, "max": o.Maximum} {
				if bound != nil {
					encoded[name] = bound
				}
			}
		case "transfer":
			encoded["amount"], encoded["to"] = o.Amount, o.To
		case "copy":
			encoded["to"] = o.To
		case "require-unchanged-since":
			encoded["position"] = o.Position
		}
		if o.From != "" && o.Kind != "call" {
			encoded["from"] = o.From
		}
		operations = append(operations, encoded)
	}
	body, _ := json.Marshal(operations) // These types always encode.
	return body
}

// listDocumentedOutcomes is the table in docs/gateway.md.
func listDocumentedOutcomes(httpStatus int, problemCode string) []client.Status {
	switch httpStatus {
	case http.StatusOK:
		return []client.Status{client.StatusApplied}
	case http.StatusConflict:
		return []client.Status{cmp.Or(map[string]client.Status{"message_rejected": client.StatusApplied}[problemCode], client.StatusRefused)}
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusRequestEntityTooLarge,
		http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return []client.Status{client.StatusNotSent}
	case http.StatusForbidden, http.StatusInternalServerError:
		return []client.Status{client.StatusNotSent, client.StatusUnknown}
	case http.StatusUnprocessableEntity:
		return []client.Status{client.StatusUnknown}
	case http.StatusGatewayTimeout:
		return []client.Status{cmp.Or(map[string]client.Status{"message_pending": client.StatusApplied}[problemCode], client.StatusUnknown)}
	default:
		return nil
	}
}

// postTransaction takes the status from the body, and records an HTTP status that does not stand for it.
func (a *attempt) postTransaction(ctx context.Context) {
	a.Status, a.Reason = client.StatusUnknown, reasonNoResponse
	path := a.Request.Collection + "/transactions?disclose=result,position"
	response, err := a.session.sendRequest(ctx, http.MethodPost, path, http.Header{"Idempotency-Key": {a.Request.IdempotencyKey}}, encodeOperations(a.Request))
	if err != nil {
		return
	}
	defer func() { _ = response.Body.Close() }()
	var problem struct {
		Code    string
		Outcome jsonItem
	}
	var decoded any = &problem
	if response.StatusCode == http.StatusOK {
		decoded = &problem.Outcome
	}
	if json.NewDecoder(response.Body).Decode(decoded) != nil {
		return
	}
	a.ProblemCode = problem.Code
	converted := problem.Outcome.convertItem(queryOutcome, "")
	a.result, a.Position, a.receiptFile = converted.result, converted.Position, problem.Outcome.Receipt
	a.Dependencies = a.session.credential.selectCheckedEntries(converted.Dependencies)
	// A request that is refused before it reaches its route has no outcome.
	if a.Status = cmp.Or(a.Status, client.StatusNotSent); !slices.Contains(listDocumentedOutcomes(response.StatusCode, problem.Code), a.Status) {
		a.UndocumentedAnswer = fmt.Sprintf("HTTP status %d with the outcome %q", response.StatusCode, a.Status)
	}
}

// openQuery returns the body of a successful response.
func (s *session) openQuery(ctx context.Context, q *query, parameters url.Values) (io.ReadCloser, error) {
	path, header, endName := queryPaths[q.Kind], http.Header{}, "at"
	switch q.Kind {
	case queryGet:
		parameters = url.Values{"key": q.Keys}
	case queryOutcome:
		parameters = url.Values{"idempotency_key": {q.Key}}
	case queryHistory:
		parameters.Set("key", q.Key)
	case queryScan:
		parameters.Set("prefix", q.Key)
		for name, text := range map[string]string{"start": q.StartKey, "end": q.EndKey, "reverse": map[bool]string{true: "true"}[q.IsReversed]} {
			if text != "" {
				parameters.Set(name, text)
			}
		}
	case queryFeed:
		parameters.Set("prefix", q.Key)
		if endName = "until"; q.IsStream {
			path, header = "feed", http.Header{"Last-Event-Id": {fmt.Sprint(q.After)}}
		} else {
			parameters.Set("after", fmt.Sprint(q.After))
		}
	}
	if q.IsStream && q.Kind != queryFeed {
		header.Set("Accept", "application/x-ndjson")
	}
	if q.At != nil {
		parameters.Set(endName, fmt.Sprint(*q.At))
	}
	if q.Via != "" {
		parameters.Set("via", q.Via)
	}
	response, err := s.sendRequest(ctx, http.MethodGet, q.Collection+"/"+path+"?"+parameters.Encode(), header, nil)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusNoContent {
		detail, err := io.ReadAll(response.Body)
		return nil, errors.Join(convertProblem(detail), err, response.Body.Close())
	}
	return response.Body, nil
}

// convertProblem returns the SDK's error for a problem that classifyFailure knows.
func convertProblem(body []byte) error {
	var problem struct{ Code string }
	_ = json.Unmarshal(body, &problem) // Any other body has no code.
	switch problem.Code {
	case "history_pruned", "receipt_pruned":
		return client.ErrHistoryPruned
	case "no_credential":
		return client.ErrNoCredential
	}
	return errors.New(string(body))
}

func (s *session) fetchHTTPPage(ctx context.Context, q *query, limit int, cursor string) (page, error) {
	parameters := url.Values{"limit": {strconv.Itoa(limit)}}
	if cursor != "" {
		parameters.Set("cursor", cursor)
	}
	body, err := s.openQuery(ctx, q, parameters)
	if err != nil {
		return page{}, err
	}
	defer func() { _ = body.Close() }()
	var decoded struct {
		Position                  uint64
		SearchedPosition          uint64 `json:"searched_position"`
		Cursor                    string
		Items, Values, Executions []jsonItem
	}
	err = json.NewDecoder(body).Decode(&decoded)
	fetched := page{position: max(decoded.Position, decoded.SearchedPosition), cursor: decoded.Cursor}
	for _, each := range append(decoded.Items, decoded.Executions...) {
		fetched.items = append(fetched.items, each.convertItem(q.Kind, q.Key))
	}
	for index, each := range decoded.Values {
		fetched.items = append(fetched.items, each.convertItem(q.Kind, q.Keys[index]))
	}
	return fetched, err
}

// readHTTPStream reads JSON lines, or the server-sent events of a feed.
func (s *session) readHTTPStream(ctx context.Context, q *query) error {
	body, err := s.openQuery(ctx, q, url.Values{})
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	lines, eventType := bufio.NewScanner(body), ""
	lines.Buffer(nil, maxLineBytes)
	for lines.Scan() && lines.Err() == nil {
		data := lines.Text()
		if q.Kind == queryFeed {
			var field string
			switch field, data, _ = strings.Cut(data, ": "); {
			case lines.Text() == "":
				eventType = ""
			case field == "event":
				eventType = data
			case field == "data" && eventType == "problem":
				return convertProblem([]byte(data))
			}
			if field != "data" || eventType != "" {
				continue
			}
		}
		var decoded jsonItem
		if err := json.Unmarshal([]byte(data), &decoded); err != nil {
			return err
		}
		q.Items = append(q.Items, decoded.convertItem(q.Kind, q.Key))
	}
	// The gateway aborts JSON lines at an error. checkPrunedQuery requires that this can have been the cause.
	if q.Kind == queryHistory && errors.Is(lines.Err(), io.ErrUnexpectedEOF) {
		// The last item lacks its closing brace, so that a caller behind a proxy notices the error.
		var last jsonItem
		if json.Unmarshal([]byte(lines.Text()+"}"), &last) == nil {
			q.Items = append(q.Items, last.convertItem(q.Kind, q.Key))
		}
		return client.ErrHistoryPruned
	}
	return lines.Err()
}
