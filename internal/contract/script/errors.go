package script

import (
	"errors"
	"fmt"
	"strings"

	"go.starlark.net/resolve"
	"go.starlark.net/starlark"
	"go.starlark.net/syntax"
)

// ErrorKind classifies an Error.
type ErrorKind int

// The kinds of Error.
const (
	// KindFailure is a defect of the contract or its arguments, or a limit other than steps.
	KindFailure ErrorKind = iota
	// KindRefusal is a call of refuse.
	KindRefusal
	// KindStepLimit means that the Budget ran out.
	KindStepLimit
	// KindKeyNotListed means that the call has used a permitted key that its transaction does not list.
	KindKeyNotListed
)

// These texts replace those of libraries, which could differ between executors.
const (
	internalErrorMessage = "internal error in the contract runtime"
	syntaxErrorMessage   = "invalid syntax"
	resolveErrorMessage  = "invalid use of a name or a statement"
	runtimeErrorMessage  = "invalid operand, index or call; cordon contract test shows the cause"
	// dryRunErrorMessage replaces runtimeErrorMessage from format 5 on.
	dryRunErrorMessage = "invalid operand, index or call; cordon contract call --dry-run shows the cause"
)

// Error is why a source did not compile or a call did not return.
type Error struct {
	Kind ErrorKind
	// Message is valid UTF-8. Except in a refusal, it begins with the file, line and column, if any.
	Message string
	// StableMessage is Message without any text of a library, so that it can be part of a replicated result.
	StableMessage string
}

func (e *Error) Error() string { return e.Message }

// RecommendDryRun gives StableMessage the advice of format 5.
func (e *Error) RecommendDryRun() {
	if location, isGeneric := strings.CutSuffix(e.StableMessage, runtimeErrorMessage); isGeneric && e.Message != e.StableMessage {
		e.StableMessage = limitMessage(location + dryRunErrorMessage)
	}
}

// stableError is an error of this package that passes through the interpreter.
type stableError string

func (e stableError) Error() string { return string(e) }

func newStableError(format string, arguments ...any) error {
	return stableError(fmt.Sprintf(format, arguments...))
}

func limitMessage(message string) string {
	return strings.Clone(strings.ToValidUTF8(message[:min(len(message), MaxMessageBytes)], "?"))
}

// newError requires that message has no text of a library.
func newError(kind ErrorKind, message string) *Error {
	message = limitMessage(message)
	return &Error{Kind: kind, Message: message, StableMessage: message}
}

func (e *Error) addPrefix(prefix string) *Error {
	return &Error{e.Kind, limitMessage(prefix + e.Message), limitMessage(prefix + e.StableMessage)}
}

func failf(format string, arguments ...any) {
	panic(newError(KindFailure, fmt.Sprintf(format, arguments...)))
}

func failOnError(err error) {
	if err == nil {
		return
	}
	if evaluation, isEvaluation := errors.AsType[*starlark.EvalError](err); isEvaluation {
		panic(locateError(evaluation))
	}
	panic(convertError(err).addPrefix(""))
}

// convertError returns a failure whose messages addPrefix has yet to limit.
func convertError(err error) *Error {
	failure := &Error{Kind: KindFailure, Message: err.Error(), StableMessage: runtimeErrorMessage}
	if cause, found := errors.AsType[stableError](err); found {
		failure.StableMessage = string(cause)
	} else if cause, found := errors.AsType[syntax.Error](err); found {
		failure.StableMessage = formatPosition(cause.Pos) + ": " + syntaxErrorMessage
	} else if cause, found := errors.AsType[resolve.Error](err); found {
		failure.StableMessage = formatPosition(cause.Pos) + ": " + resolveErrorMessage
	}
	return failure
}

// locateError prefixes the message with the innermost position in the source.
func locateError(evaluation *starlark.EvalError) *Error {
	cause, found := errors.AsType[*Error](evaluation)
	if !found {
		cause = convertError(evaluation)
	} else if cause.Kind == KindRefusal {
		return cause
	}
	for index := range evaluation.CallStack {
		if frame := evaluation.CallStack.At(index); frame.Pos.Line > 0 {
			return cause.addPrefix(fmt.Sprintf("%s: in %s: ", formatPosition(frame.Pos), frame.Name))
		}
	}
	return cause.addPrefix("")
}
