package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/internal/clientjson"
)

// problemCode is the machine-readable cause of a problem. It determines the HTTP status.
type problemCode struct {
	name   string
	status int
}

var (
	codeInvalidRequest       = problemCode{"invalid_request", http.StatusBadRequest}
	codeNotADependency       = problemCode{"not_a_dependency", http.StatusBadRequest}
	codePositionNotReached   = problemCode{"position_not_reached", http.StatusBadRequest}
	codeHistoryPruned        = problemCode{"history_pruned", http.StatusBadRequest}
	codePositionLost         = problemCode{"position_lost", http.StatusBadRequest}
	codeUnauthenticated      = problemCode{"unauthenticated", http.StatusUnauthorized}
	codeBrowserRequest       = problemCode{"browser_request", http.StatusForbidden}
	codeWrongHost            = problemCode{"wrong_host", http.StatusForbidden}
	codeNoCredential         = problemCode{"no_credential", http.StatusForbidden}
	codeUnknownPath          = problemCode{"unknown_path", http.StatusNotFound}
	codeUnknownCollection    = problemCode{"unknown_collection", http.StatusNotFound}
	codeUnknownContract      = problemCode{"unknown_contract", http.StatusNotFound}
	codeRecordAbsent         = problemCode{"record_absent", http.StatusNotFound}
	codeWrongMethod          = problemCode{"wrong_method", http.StatusMethodNotAllowed}
	codeRefused              = problemCode{"refused", http.StatusConflict}
	codeMessageRejected      = problemCode{"message_rejected", http.StatusConflict}
	codeBodyTooLarge         = problemCode{"body_too_large", http.StatusRequestEntityTooLarge}
	codeKeyUsedBeforeUpgrade = problemCode{"key_used_before_upgrade", http.StatusUnprocessableEntity}
	codeReceiptPruned        = problemCode{"receipt_pruned", http.StatusUnprocessableEntity}
	codeDependencyClosed     = problemCode{"dependency_closed", http.StatusUnprocessableEntity}
	codeUnresolvable         = problemCode{"unresolvable", http.StatusUnprocessableEntity}
	codeFileDamaged          = problemCode{"file_damaged", http.StatusUnprocessableEntity}
	codeOverloaded           = problemCode{"overloaded", http.StatusTooManyRequests}
	codeMisconfigured        = problemCode{"misconfigured", http.StatusInternalServerError}
	codeUnavailable          = problemCode{"unavailable", http.StatusServiceUnavailable}
	codeMessagePending       = problemCode{"message_pending", http.StatusGatewayTimeout}
	codeUnknownOutcome       = problemCode{"unknown_outcome", http.StatusGatewayTimeout}
)

// problem is the problem details object of RFC 9457, with the default type about:blank.
type problem struct {
	Status int    `json:"status"`
	Title  string `json:"title"`
	Code   string `json:"code"`
	Detail string `json:"detail"`
	// Outcome is set for a transaction and for an approval.
	Outcome *transactionOutcome `json:"outcome,omitempty"`
}

func (p *problem) Error() string { return p.Detail }

// isTemporary reports whether repeating the request can succeed without a correction.
func (p *problem) isTemporary() bool {
	return p.Status == codeOverloaded.status || p.Status == codeUnavailable.status
}

func newProblem(code problemCode, format string, arguments ...any) *problem {
	return &problem{Status: code.status, Title: http.StatusText(code.status), Code: code.name, Detail: fmt.Sprintf(format, arguments...)}
}

// causeCodes is searched in order: an invalid transaction wraps its more specific cause.
var causeCodes = []struct {
	cause error
	code  problemCode
}{
	{client.ErrUnknownCollection, codeUnknownCollection},
	{client.ErrUnknownContract, codeUnknownContract},
	{client.ErrNotADependency, codeNotADependency},
	{client.ErrNoCredential, codeNoCredential},
	{client.ErrProfileRejected, codeMisconfigured},
	{client.ErrPositionNotReached, codePositionNotReached},
	{client.ErrHistoryPruned, codeHistoryPruned},
	{client.ErrPositionLost, codePositionLost},
	{attachment.ErrNotFound, codeRecordAbsent},
	{attachment.ErrDamaged, codeFileDamaged},
	{client.ErrQueueFull, codeOverloaded},
	{client.ErrInvalid, codeInvalidRequest},
	{client.ErrInvalidQuery, codeInvalidRequest},
	{clientjson.ErrAmbiguousSource, codeInvalidRequest},
}

// permanentReasonCodes has the reasons for a missing receipt that no retry removes.
var permanentReasonCodes = map[client.Reason]problemCode{
	client.ReasonUnauthorized:         codeNoCredential,
	client.ReasonKeyUsedBeforeUpgrade: codeKeyUsedBeforeUpgrade,
	client.ReasonIdempotencyKeyReused: codeKeyUsedBeforeUpgrade,
	client.ReasonHistoryPruned:        codeReceiptPruned,
	client.ReasonDependencyClosed:     codeDependencyClosed,
	client.ReasonClientTooOld:         codeMisconfigured,
	client.ReasonMalformed:            codeMisconfigured,
	client.ReasonMisplaced:            codeMisconfigured,
	client.ReasonUnknownCollection:    codeMisconfigured,
	client.ReasonWrongCluster:         codeMisconfigured,
}

// findPermanentProblem returns the problem of an unknown outcome that no retry resolves, or nil.
// Its status is never one that stands for a transaction which was not sent.
func findPermanentProblem(unknown error, reason client.Reason) *problem {
	cause := convertError(unknown)
	switch {
	case cause.isTemporary():
		return nil
	case cause.Status != http.StatusBadRequest && cause.Status != http.StatusNotFound:
		return cause
	case errors.Is(unknown, client.ErrNotADependency):
		return newProblem(codeMisconfigured, "%v", unknown)
	default:
		return newProblem(cmp.Or(permanentReasonCodes[reason], codeUnresolvable), "%v. It may have applied; query the key's outcome", unknown)
	}
}

// convertError returns the problem that describes the cause of err.
func convertError(err error) *problem {
	if converted, isProblem := errors.AsType[*problem](err); isProblem {
		return converted
	}
	for _, entry := range causeCodes {
		if errors.Is(err, entry.cause) {
			return newProblem(entry.code, "%v", err)
		}
	}
	var reason client.Reason
	if failure, isQuery := errors.AsType[*client.QueryError](err); isQuery {
		reason = failure.Reason
	} else if unknown, isUnknown := errors.AsType[*client.UnknownError](err); isUnknown {
		reason = unknown.Reason
	}
	if explanation := clientjson.ExplainUnknownReason(reason); explanation != "" {
		code, isPermanent := permanentReasonCodes[reason]
		// After a timeout, the reason may be the claim of one faulty orderer.
		if !isPermanent || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
			code = codeUnavailable
		}
		return newProblem(code, "%v: %s", err, explanation)
	}
	if errors.Is(err, client.ErrUnreachable) {
		return newProblem(codeUnavailable, "%v: check that the orderers are running", err)
	}
	return newProblem(codeUnavailable, "%v", err)
}
