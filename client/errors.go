package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
)

// Causes of a NotSentError or an UnknownError, for errors.Is.
var (
	ErrClosed            = errors.New("client is closed")
	ErrQueueFull         = errors.New("too many transactions are pending in this shard of the collection")
	ErrInvalid           = errors.New("invalid transaction")
	ErrUnknownCollection = errors.New("unknown collection")
	ErrNotADependency    = errors.New("a transaction reads only its own collection and those with all of its members and more")
	ErrNoCredential      = errors.New("the profile has no credential for the collection")
	ErrRetryWindow       = errors.New("the retry window has ended")
	ErrProfileRejected   = errors.New("the profile cannot connect to these orderers; ask the company for a current one")
	ErrUnreachable       = errors.New("the orderers are unreachable")
)

// NotSentError reports that neither a copy of the transaction nor a claim of its idempotency key
// left the client in this call. It says nothing about an earlier call with the same key.
type NotSentError struct {
	Cause error
}

func (e *NotSentError) Error() string { return "transaction not sent: " + e.Cause.Error() }

// Unwrap returns Cause.
func (e *NotSentError) Unwrap() error { return e.Cause }

// UnknownError reports that a transaction, or the claim of its idempotency key, was sent and that there is no receipt. It may
// have applied, and may still apply. Client.Resolve finds out; so does submitting
// the same operations with IdempotencyKey, from any process with the same client name.
type UnknownError struct {
	Reason Reason
	// Cause is why the client stopped retrying. It is nil if Reason is why.
	Cause          error
	IdempotencyKey string
	// SentAt is when the transaction first left the client; RetryWindow starts then.
	SentAt time.Time
	// Execution is PrunedError.Execution for ReasonHistoryPruned. If it is set, only the receipt is missing, and the status is final.
	Execution *Execution

	// denial is why the client's own credentials do not permit the transaction, or empty.
	denial      string
	owner       *Client
	target      *collectionState
	transaction *contract.Transaction
	// hasFreshKey is set for a generated key, unless a call may need another encoding.
	hasFreshKey bool
	next        continuation
	// resume replaces transaction if the operation stopped between two of its transactions.
	resume func(context.Context) (*Receipt, error)
}

func (e *UnknownError) Error() string {
	if e.Execution != nil {
		return fmt.Sprintf("%s, but its receipt is deleted (%s)", e.Execution.describePruned(), e.Reason)
	}
	summary := "transaction outcome unknown"
	if e.IsReadOnly() {
		summary = "read not answered"
	}
	if e.denial != "" {
		return fmt.Sprintf("%s (%s): %s", summary, e.Reason, e.denial)
	}
	if e.Cause == nil {
		return fmt.Sprintf("%s (%s)", summary, e.Reason)
	}
	return fmt.Sprintf("%s (%s): %v", summary, e.Reason, e.Cause)
}

// IsReadOnly reports whether the transaction only reads, so that it has changed nothing whatever its outcome.
// A call never counts as such, since another version of its contract may write.
func (e *UnknownError) IsReadOnly() bool {
	t := e.transaction
	return t != nil && t.IsReadOnly() && !t.HasCall() && t.Revocation == nil
}

// Unwrap returns Cause.
func (e *UnknownError) Unwrap() error { return e.Cause }

// hasUnknownReason reports whether err is an *UnknownError that one of reasons has ended, and not a timeout or another cause.
func hasUnknownReason(err error, reasons ...Reason) bool {
	unknown, isUnknown := errors.AsType[*UnknownError](err)
	return isUnknown && unknown.Cause == nil && slices.Contains(reasons, unknown.Reason)
}

// Result is the outcome of an asynchronous submission.
type Result struct {
	// Exactly one of Receipt and Err is set. Err is a *NotSentError or an *UnknownError.
	Receipt *Receipt
	Err     error
	// SentAt is when the transaction first left the client, or zero if it never did.
	SentAt time.Time
}

// GetStatus returns which of the four outcomes r is.
func (r Result) GetStatus() Status {
	if r.Receipt != nil {
		return r.Receipt.Status
	}
	if _, isNotSent := errors.AsType[*NotSentError](r.Err); isNotSent {
		return StatusNotSent
	}
	return StatusUnknown
}
