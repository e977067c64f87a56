package clientjson

import (
	"errors"

	"pinegate.example/cordon/client"
)

// Outcome is how a transaction ended.
type Outcome struct {
	Status         client.Status     `json:"status"`
	Reason         client.Reason     `json:"reason,omitempty"`
	OperationIndex *int              `json:"operation_index,omitempty"`
	Message        string            `json:"message,omitempty"`
	Error          string            `json:"error,omitempty"`
	ID             string            `json:"id,omitempty"`
	Collection     string            `json:"collection,omitempty"`
	Position       uint64            `json:"position,omitempty"`
	Dependencies   map[string]uint64 `json:"dependencies,omitzero"`
	Values         []Value           `json:"values,omitempty"`
	Events         []client.Event    `json:"events,omitempty"`
	Messages       []client.Message  `json:"messages,omitempty"`
	// FilesPurgedAt is the last position at which the chunks of a purged file were purged.
	FilesPurgedAt  uint64 `json:"files_purged_at,omitempty"`
	IdempotencyKey string `json:"idempotency_key"`
}

// ConvertResult returns the JSON form of result.
func ConvertResult(result client.Result, idempotencyKey string) Outcome {
	outcome := Outcome{Status: result.GetStatus(), IdempotencyKey: idempotencyKey}
	if receipt := result.Receipt; receipt != nil {
		outcome.Reason, outcome.ID, outcome.Collection, outcome.Position = receipt.Reason, receipt.ID.String(), receipt.ID.Collection, receipt.ID.Position
		outcome.Dependencies, outcome.Message, outcome.Events = receipt.ID.GetDependencyPositions(), receipt.Message, receipt.Events
		if IsOperationRefusal(receipt) {
			outcome.OperationIndex = &receipt.OperationIndex
		}
		outcome.Values, outcome.FilesPurgedAt = convertValues(receipt.Values), receipt.FilesPurgedAt
	} else {
		outcome.Error = result.Err.Error()
	}
	if unknown, isUnknown := errors.AsType[*client.UnknownError](result.Err); isUnknown {
		outcome.Reason = unknown.Reason
	}
	return outcome
}

// BuildExecutionResult returns the result that the submitter of execution got, without its proof.
func BuildExecutionResult(execution client.Execution) client.Result {
	return client.Result{Receipt: execution.BuildReceipt()}
}

// IsOperationRefusal reports whether receipt.OperationIndex has a meaning.
func IsOperationRefusal(receipt *client.Receipt) bool {
	return receipt.Status == client.StatusRefused &&
		receipt.Reason != client.ReasonNotADependency && receipt.Reason != client.ReasonIdempotencyKeyReused
}
