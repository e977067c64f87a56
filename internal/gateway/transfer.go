package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/client/bulk"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/importer"
	"pinegate.example/cordon/internal/pagebudget"
)

// A transfer is a load, or a request for a file. It streams its body, and the gateway's timeout applies to each of its transactions and
// queries. Its memory is constant, so gateway.transferSlots bounds that in place of the byte budget.
const (
	filePath  = collectionPath + "/file"
	loadsPath = collectionPath + "/loads"
	// maxLoadBytes bounds the body of a load, which the gateway holds in a temporary file.
	maxLoadBytes = 1 << 30
	// A transfer can take hours and is never evicted, so one user gets only a part of the slots, in all collections together.
	maxTransferCount, maxGroupTransferCount = 64, 32
	// reservedTransferCount slots are only for users who have none.
	reservedTransferCount = 24
)

var loadParameters = []string{"key...", "prefix", "value", "format", "encoding", "header_line", "skip_lines...", "record_lines...", "check"}

func (r *route) isTransfer() bool { return r.path == filePath || r.path == loadsPath }

func newTransferSlots() *pagebudget.Budget {
	slots := pagebudget.NewBudget(maxTransferCount, maxGroupTransferCount)
	slots.Reserve = reservedTransferCount
	return slots
}

// runTransfer is the rest of runRoute for a transfer.
func (e *exchange) runTransfer(route *route) error {
	if err := e.checkBodyHeaders(route.maxBodyBytes); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(e.ctx, e.timeout)
	defer cancel()
	slot := e.transferSlots.NewHolder(&pagebudget.Account{Group: e.user.Name, StartedAt: e.startedAt}, func() {})
	if slot.Acquire(ctx, 1) != nil {
		return newProblem(codeOverloaded, "the loads and file requests in progress have reached the limit of %d for this user, or %d in all, of which %d are for users without one",
			maxGroupTransferCount, maxTransferCount, reservedTransferCount)
	}
	defer slot.Release()
	controller := http.NewResponseController(e.writer)
	if e.request.ContentLength == 0 {
		_ = controller.SetReadDeadline(time.Time{}) // As in readBody.
	}
	e.streamedBody = &streamedBody{input: http.MaxBytesReader(e.writer, e.request.Body, route.maxBodyBytes), controller: controller, maxBytes: route.maxBodyBytes}
	return e.runHandler(route)
}

// streamedBody is a request's body, each bodyChunkBytes of which must arrive within bodyChunkTimeout of waiting.
type streamedBody struct {
	input      io.Reader
	controller *http.ResponseController
	maxBytes   int64
	// chunkBytes and chunkWait describe the current chunk.
	chunkBytes int
	chunkWait  time.Duration
	// err is the problem that has ended the body.
	err error
}

func (b *streamedBody) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	// Setting a deadline fails only on a closed connection, which the read reports.
	_ = b.controller.SetReadDeadline(startedAt.Add(bodyChunkTimeout - b.chunkWait))
	count, err := b.input.Read(buffer)
	if b.chunkBytes, b.chunkWait = b.chunkBytes+count, b.chunkWait+time.Since(startedAt); b.chunkBytes >= bodyChunkBytes {
		b.chunkBytes, b.chunkWait = 0, 0
	}
	if err == nil || errors.Is(err, io.EOF) {
		_ = b.controller.SetReadDeadline(time.Time{})
		return count, err
	}
	b.err = convertReadError(err, b.maxBytes)
	return count, b.err
}

// convertTransferError gives err the outcome of the transaction that has failed. mayHaveWritten says whether an earlier one may have had an effect.
func (e *exchange) convertTransferError(err error, mayHaveWritten bool) error {
	if _, isInput := errors.AsType[importer.InputError](err); isInput {
		return cmp.Or[error](e.streamedBody.err, newProblem(codeInvalidRequest, "%v", err))
	}
	result := client.Result{Err: err}
	refusal, isRefused := errors.AsType[*client.RefusedError](err)
	switch _, isUnknown := errors.AsType[*client.UnknownError](err); {
	case isRefused:
		failure := newProblem(codeRefused, "%v", err)
		failure.Outcome = &transactionOutcome{Outcome: clientjson.ConvertResult(client.Result{Receipt: refusal.Receipt}, e.idempotencyKey)}
		return failure
	case isUnknown:
	case mayHaveWritten:
		result.Err = &client.UnknownError{Reason: client.ReasonNoReply, Cause: errors.New(err.Error())}
	default:
		return err
	}
	return explainOutcome(result, &transactionOutcome{Outcome: clientjson.ConvertResult(result, e.idempotencyKey)}, "repeat the request with the same Idempotency-Key and body")
}

func (e *exchange) postLoad() error {
	get := e.parameters.Get
	files := &importer.Files{Paths: []string{"body"}, Input: e.streamedBody, Options: importer.Options{
		KeyColumns: e.parameters["key"], KeyPrefix: get("prefix"), ValueColumn: get("value"), Encoding: get("encoding"),
		SkipLines: e.parameters["skip_lines"], RecordLines: e.parameters["record_lines"],
	}}
	isCheck, err := e.parseBoolean("check")
	if err == nil {
		files.Format, err = e.requireParameter("format")
	}
	if err == nil && !isCheck {
		e.idempotencyKey, err = parseIdempotencyKey(e.request.Header.Values("Idempotency-Key"))
	}
	if err != nil {
		return err
	}
	if files.HeaderLine, err = strconv.Atoi(cmp.Or(get("header_line"), "0")); err != nil || files.HeaderLine < 0 {
		return newProblem(codeInvalidRequest, "header_line is not a line number")
	}
	options := bulk.Options{Collection: e.collection, IdempotencyKey: e.idempotencyKey, Timeout: e.timeout}
	report, err := files.Load(e.ctx, e.ledger, importer.LoadOptions{Options: options, IsCheck: isCheck})
	if err != nil {
		_, isIncomplete := errors.AsType[*bulk.IncompleteError](err)
		return e.convertTransferError(err, isIncomplete)
	}
	return e.sendJSON(report)
}

func (e *exchange) parseFileOptions() (options attachment.Options, err error) {
	if options.Key, err = e.requireParameter("key"); err == nil {
		e.idempotencyKey, err = parseIdempotencyKey(e.request.Header.Values("Idempotency-Key"))
	}
	options.Collection, options.IdempotencyKey, options.Timeout = e.collection, e.idempotencyKey, e.timeout
	return options, err
}

func (e *exchange) putFile() error {
	options, err := e.parseFileOptions()
	if err != nil {
		return err
	}
	stored, err := attachment.Put(e.ctx, e.ledger, options, e.streamedBody)
	if err != nil {
		_, isQuery := errors.AsType[*client.QueryError](err)
		return e.convertTransferError(err, isQuery)
	}
	return e.sendJSON(stored)
}

func (e *exchange) deleteFile() error {
	options, err := e.parseFileOptions()
	if err != nil {
		return err
	}
	position, err := attachment.Delete(e.ctx, e.ledger, options)
	if err != nil {
		return e.convertTransferError(err, position > 0)
	}
	return e.sendJSON(map[string]uint64{"position": position})
}

func (e *exchange) getFile() error {
	key, err := e.requireParameter("key")
	if err != nil {
		return err
	}
	query, err := e.parseQuery("at")
	if err != nil {
		return err
	}
	file, err := attachment.Open(e.ctx, e.ledger, query, key)
	if err != nil {
		return err
	}
	response := &fileResponse{deadlineWriter: deadlineWriter{response: e.writer}, info: file.Info}
	if e.request.Method != http.MethodHead {
		err = file.WriteContent(e.ctx, response)
	}
	if err != nil && response.hasHeader {
		panic(http.ErrAbortHandler) // The body is shorter than its Content-Length, which every HTTP client reports.
	}
	if err == nil {
		response.sendHeaderOnce()
	}
	return err
}

// fileResponse sends its header with the first chunk, so that an earlier error can still become a problem.
type fileResponse struct {
	deadlineWriter
	info      attachment.Info
	hasHeader bool
}

func (r *fileResponse) sendHeaderOnce() {
	if !r.hasHeader {
		r.hasHeader = true
		r.response.Header().Set("Cordon-Record-Position", strconv.FormatUint(r.info.Position, 10))
		r.response.Header().Set("Cordon-File-Sha256", r.info.Digest)
		sendHeader(r.response, http.StatusOK, binaryContentType, int(r.info.Size))
	}
}

func (r *fileResponse) Write(data []byte) (int, error) {
	r.sendHeaderOnce()
	return r.deadlineWriter.Write(data)
}
