package clientcli

import (
	"errors"
	"fmt"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
)

// The exit codes of a transaction that did not apply. Any other failure exits with 1.
const (
	ExitRefused = 3
	ExitNotSent = 4
	ExitUnknown = 5
)

// OutcomeError is a refused, not sent or unknown transaction.
type OutcomeError struct {
	exitCode int
	message  string
}

func (e *OutcomeError) Error() string { return e.message }

// GetExitCode returns ExitRefused, ExitNotSent, ExitUnknown or ExitNotFound.
func (e *OutcomeError) GetExitCode() int { return e.exitCode }

const connectionAdvice = `Check that the orderers are running, for example with "cordon dev status".`

// explainOutcome returns nil if the transaction applied.
func explainOutcome(result client.Result, idempotencyKey string, operations []clientjson.Operation) error {
	if unknown, isUnknown := errors.AsType[*client.UnknownError](result.Err); isUnknown {
		if unknown.Reason == client.ReasonKeyUsedBeforeUpgrade || unknown.Reason == client.ReasonHistoryPruned {
			return &OutcomeError{ExitUnknown, fmt.Sprintf("%v\n%s", unknown, clientjson.ExplainUnknownReason(unknown.Reason))}
		}
		if unknown.IsReadOnly() {
			return &OutcomeError{ExitUnknown, fmt.Sprintf("%v\n%s\nNothing has changed; repeat the command.", unknown, clientjson.ExplainUnknownReason(unknown.Reason))}
		}
		return &OutcomeError{ExitUnknown, fmt.Sprintf("%v\n%s\nIt may have applied. To find out without applying it twice, repeat the command with --idempotency-key %q",
			unknown, clientjson.ExplainUnknownReason(unknown.Reason), idempotencyKey)}
	}
	switch {
	case errors.Is(result.Err, client.ErrUnreachable):
		return &OutcomeError{ExitNotSent, result.Err.Error() + "\n" + connectionAdvice}
	case result.Err != nil:
		return &OutcomeError{ExitNotSent, result.Err.Error()}
	case result.Receipt.Status == client.StatusApplied:
		return nil
	}
	receipt, location := result.Receipt, ""
	if clientjson.IsOperationRefusal(receipt) && receipt.OperationIndex < len(operations) {
		location = fmt.Sprintf(" at operation %d (%s)", receipt.OperationIndex, operations[receipt.OperationIndex].Name)
	}
	explanation := clientjson.ExplainReason(receipt.Reason)
	if receipt.Message != "" {
		explanation = formatText(receipt.Message)
	}
	return &OutcomeError{ExitRefused, fmt.Sprintf("refused %s%s: %s: %s", receipt.ID, location, receipt.Reason, explanation)}
}
