package history

import (
	"strconv"

	"pinegate.example/cordon/internal/bench/workload"
)

// Status is how an arrival ended.
type Status string

// The statuses. Applied and Refused come with a verified receipt.
const (
	Applied Status = "applied"
	Refused Status = "refused"
	// Dropped means that the transaction never left the client.
	Dropped Status = "dropped"
	// Unknown means that it was sent and has no receipt.
	Unknown Status = "unknown"
)

// Entry is one line of a history. Times are Unix nanoseconds. A time or a
// position that an entry without a receipt does not have is zero.
type Entry struct {
	Phase      string             `json:"phase"`
	Client     string             `json:"client"`
	Operation  workload.Operation `json:"operation"`
	Collection string             `json:"collection"`
	Keys       []workload.Key     `json:"keys"`
	ShardSpan  int                `json:"shard_span"`
	// ReadsFrom, SourceKey and SourcePosition are set for a copy.
	ReadsFrom      string        `json:"reads_from,omitempty"`
	SourceKey      *workload.Key `json:"source_key,omitempty"`
	SourcePosition *uint64       `json:"source_position,omitempty"`
	// Value is the digest of the document that a put writes, and ValueBytes the size of each document of an insert.
	Value       string `json:"value,omitempty"`
	ValueBytes  int    `json:"value_bytes,omitempty"`
	Amount      int64  `json:"amount,omitempty"`
	ScheduledNs int64  `json:"scheduled_ns"`
	SentNs      int64  `json:"sent_ns"`
	CompletedNs int64  `json:"completed_ns"`
	Status      Status `json:"status"`
	Position    uint64 `json:"position"`
	// Values has nil for an absent record.
	Values []*string `json:"values"`
	// Part is set if the run had several load generators.
	Part *workload.Part `json:"part,omitempty"`
	// ClockErrorNs, set by MergeFiles, bounds the difference between the clocks of two parts.
	ClockErrorNs int64 `json:"clock_error_ns,omitempty"`
}

// NewEntry returns the entry of an arrival that has not been sent.
func NewEntry(w *workload.Workload, phase string, arrival *workload.Arrival, scheduledNs int64) Entry {
	entry := Entry{
		Phase:       phase,
		Client:      w.FormatClient(arrival.Client),
		Operation:   arrival.Operation,
		Collection:  arrival.Collection.Name,
		Keys:        arrival.Keys,
		ShardSpan:   arrival.ShardSpan,
		ValueBytes:  arrival.ValueBytes,
		Amount:      arrival.Amount,
		ScheduledNs: scheduledNs,
		Status:      Dropped,
		Values:      []*string{},
	}
	if arrival.Operation == workload.Put {
		entry.Value = workload.ComputeDigest(arrival.Document).String()
	}
	if arrival.Operation == workload.Copy {
		entry.ReadsFrom, entry.SourceKey, entry.SourcePosition = arrival.Source.Name, new(arrival.SourceKey), new(uint64)
	}
	return entry
}

// AppendValue adds the next value that the transaction returned.
func (e *Entry) AppendValue(data []byte, exists bool) {
	var value *string
	index := len(e.Values)
	switch {
	case !exists:
	case index < len(e.Keys) && e.Keys[index].IsDocument():
		value = new(workload.ComputeDigest(data).String())
	default:
		value = new(string(data))
	}
	e.Values = append(e.Values, value)
}

// HasReceipt reports whether the transaction has a position.
func (e *Entry) HasReceipt() bool { return e.Status == Applied || e.Status == Refused }

// IsAppliedWrite reports whether the transaction wrote its keys.
func (e *Entry) IsAppliedWrite() bool { return e.Status == Applied && e.Operation != workload.Get }

// ParseValue decodes a value of key: a balance, or the bits of a document's digest.
func ParseValue(key workload.Key, text string) (number int64, isValid bool) {
	if key.IsDocument() {
		digest, err := strconv.ParseUint(text, 16, 64)
		return int64(digest), err == nil && len(text) == 16
	}
	number, err := strconv.ParseInt(text, 10, 64)
	return number, err == nil && string(strconv.AppendInt(make([]byte, 0, 20), number, 10)) == text
}

// FormatValue is the inverse of ParseValue.
func FormatValue(key workload.Key, number int64) string {
	if key.IsDocument() {
		return workload.Digest(number).String()
	}
	return strconv.FormatInt(number, 10)
}
