package clientjson

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/client"
)

// Evaluation is the JSON form of a client.Evaluation.
type Evaluation struct {
	// Status is would_apply or would_refuse, so that no program takes it for the outcome of a transaction.
	Status string `json:"status"`
	// HasReceipt is always false.
	HasReceipt bool          `json:"has_receipt"`
	Reason     client.Reason `json:"reason,omitempty"`
	Message    string        `json:"message,omitempty"`
	// At has the form of a transaction ID, and repeats the evaluation as the parameter at.
	At       string                    `json:"at"`
	Position uint64                    `json:"position"`
	Version  uint64                    `json:"version"`
	Digest   string                    `json:"digest"`
	Value    json.RawMessage           `json:"value,omitempty"`
	Writes   []Record                  `json:"writes,omitempty"`
	Events   []client.Event            `json:"events,omitempty"`
	Messages []client.EvaluatedMessage `json:"messages,omitempty"`
	Output   []string                  `json:"output,omitempty"`
	Steps    int                       `json:"steps"`
}

// ConvertEvaluation returns the JSON form of an evaluation in collection.
func ConvertEvaluation(collection string, e *client.Evaluation) Evaluation {
	converted := Evaluation{
		Status: "would_apply", Reason: e.Reason, Message: e.Message, At: fmt.Sprintf("%s:%d", collection, e.Position), Position: e.Position,
		Version: e.Version, Digest: e.Digest, Value: e.Value, Events: e.Events, Messages: e.Messages, Output: e.Output, Steps: e.StepCount,
	}
	if e.Reason != "" {
		converted.Status = "would_refuse"
	}
	var entries []string
	for _, name := range slices.Sorted(maps.Keys(e.DependencyPositions)) {
		entries = append(entries, fmt.Sprintf("%s:%d", name, e.DependencyPositions[name]))
	}
	if len(entries) > 0 {
		converted.At += "[" + strings.Join(entries, ",") + "]"
	}
	for _, write := range e.Writes {
		converted.Writes = append(converted.Writes, ConvertRecord(write))
	}
	return converted
}

// ParseEvaluationQuery takes at as ParsePosition does, and timestamp in RFC 3339. Each may be empty.
func ParseEvaluationQuery(collection, via, at, timestamp string) (selection client.EvaluationQuery, err error) {
	selection = client.EvaluationQuery{Collection: collection, Via: via, DependencyPositions: map[string]uint64{}}
	if timestamp != "" {
		// The nanoseconds of ctx.time_ns fit in 64 bits until the year 2262.
		if selection.Time, err = time.Parse(time.RFC3339, timestamp); err != nil || !time.Unix(0, selection.Time.UnixNano()).Equal(selection.Time) {
			return selection, fmt.Errorf("time %q is not a timestamp such as 2030-01-31T12:00:00Z, between the years 1678 and 2261", timestamp)
		}
	}
	if at == "" {
		return selection, nil
	}
	position, err := ParsePosition(at, collection)
	entries, _ := ParseTransactionID(at) // A plain position has no entries.
	for _, entry := range entries {
		selection.DependencyPositions[entry.Collection] = entry.Position
	}
	selection.At = &position
	return selection, err
}
