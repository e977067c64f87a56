package check

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"pinegate.example/cordon/internal/bench/history"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/ledger"
)

// value is a balance or the bits of a document's digest.
type value struct {
	number int64
	exists bool
}

func (v value) formatFor(key workload.Key) string {
	if !v.exists {
		return "null"
	}
	return history.FormatValue(key, v.number)
}

// access is a key with the value that the transaction claims to have left in it.
type access struct {
	key   workload.Key
	value value
}

// transaction is an entry with a receipt. It has no pointers, so the garbage
// collector does not scan a log.
type transaction struct {
	position            uint64
	sentNs, completedNs int64
	amount              int64
	line                int
	firstAccess         int
	clientID            uint32
	accessCount         uint16
	operationIndex      uint8
	isRefused           bool
}

func (t *transaction) getOperation() workload.Operation { return workload.Operations[t.operationIndex] }

func (t *transaction) isWrite() bool { return !t.isRefused && t.getOperation() != workload.Get }

// dependencyRead is a copy, as its source collection sees it.
type dependencyRead struct {
	access
	sourcePosition      uint64
	sentNs, completedNs int64
	line                int
	clientID            uint32
}

// sourceStep is a copy, as its own collection sees it.
type sourceStep struct {
	position, sourcePosition uint64
	line, sourceIndex        int
}

// readbackRead is one key of a get in the readback phase.
type readbackRead struct {
	key      workload.Key
	position uint64
	line     int
	clientID uint32
}

// collectionLog is everything that a history says about one collection.
type collectionLog struct {
	*workload.Collection
	initialBalance int64
	// clockErrorNs is the tolerance of a comparison between the times of two clients.
	clockErrorNs    int64
	transactions    []transaction
	accesses        []access
	dependencyReads []dependencyRead
	sourceSteps     []sourceStep
	readbackReads   []readbackRead
	// stepsBySource is sourceSteps, split by source and sorted by position.
	stepsBySource map[int][]sourceStep
	// records has the written keys after the replay.
	records          map[workload.Key]record
	readbackKeyCount int
}

func (l *collectionLog) getAccesses(t *transaction) []access {
	return l.accesses[t.firstAccess:][:t.accessCount]
}

func (l *collectionLog) sortByPosition() {
	slices.SortFunc(l.transactions, func(a, b transaction) int {
		return cmp.Or(cmp.Compare(a.position, b.position), cmp.Compare(a.line, b.line))
	})
	slices.SortFunc(l.dependencyReads, func(a, b dependencyRead) int {
		return cmp.Or(cmp.Compare(a.sourcePosition, b.sourcePosition), cmp.Compare(a.line, b.line))
	})
	slices.SortFunc(l.sourceSteps, func(a, b sourceStep) int { return cmp.Compare(a.position, b.position) })
	l.stepsBySource = map[int][]sourceStep{}
	for _, step := range l.sourceSteps {
		l.stepsBySource[step.sourceIndex] = append(l.stepsBySource[step.sourceIndex], step)
	}
}

// appendDoubling is append with a growth factor of 2. The built-in factor of 1.25
// copies each element four times, on the one goroutine that adds all entries.
func appendDoubling[T any](elements []T, element T) []T {
	if len(elements) == cap(elements) {
		elements = append(make([]T, 0, 2*len(elements)+1), elements...)
	}
	return append(elements, element)
}

// addTransaction validates an entry with a receipt and appends it to its log.
func (c *Checker) addTransaction(line int, entry *history.Entry) error {
	logIndex, exists := c.logIndexByName[entry.Collection]
	if !exists {
		return fmt.Errorf("collection %q is not in the workload", entry.Collection)
	}
	log, clientID := c.logs[logIndex], c.internClient(entry.Client)
	if company := c.clientCompanies[clientID]; !slices.Contains(log.Members, company) && !slices.Contains(c.options.AddedMembers[log.Name], company) {
		return fmt.Errorf("client %q has a receipt of %q, but its company is not a member", entry.Client, log.Name)
	}
	if err := validateEntry(entry); err != nil {
		return err
	}
	t := transaction{
		position: entry.Position, sentNs: entry.SentNs, completedNs: entry.CompletedNs, amount: entry.Amount,
		line: line, firstAccess: len(log.accesses), clientID: clientID, accessCount: uint16(len(entry.Keys)),
		operationIndex: uint8(slices.Index(workload.Operations, entry.Operation)), isRefused: entry.Status == history.Refused,
	}
	for index, key := range entry.Keys {
		claimed, err := parseClaimedValue(entry, index)
		if err != nil {
			return err
		}
		log.accesses = appendDoubling(log.accesses, access{key, claimed})
		if entry.Phase == workload.ReadbackPhase {
			log.readbackReads = append(log.readbackReads, readbackRead{key, entry.Position, line, clientID})
		}
	}
	log.transactions = appendDoubling(log.transactions, t)
	if entry.Operation != workload.Copy {
		return nil
	}
	sourceIndex, exists := c.logIndexByName[entry.ReadsFrom]
	if !exists || !log.DependsOn(c.logs[sourceIndex].Collection) {
		return fmt.Errorf("reads_from %q is not a dependency of %q", entry.ReadsFrom, log.Name)
	}
	source := c.logs[sourceIndex]
	source.dependencyReads = append(source.dependencyReads, dependencyRead{
		access{*entry.SourceKey, log.accesses[t.firstAccess].value}, *entry.SourcePosition, entry.SentNs, entry.CompletedNs, line, clientID,
	})
	log.sourceSteps = append(log.sourceSteps, sourceStep{entry.Position, *entry.SourcePosition, line, sourceIndex})
	return nil
}

// validateEntry checks what an entry with a receipt must satisfy by itself.
func validateEntry(entry *history.Entry) error {
	operation := entry.Operation
	expectedValueCount, writesDocuments := len(entry.Keys), operation == workload.Put || operation == workload.Insert
	if entry.Status == history.Refused || writesDocuments {
		expectedValueCount = 0
	} else if operation == workload.Copy {
		expectedValueCount = 1
	}
	switch {
	case !slices.Contains(workload.Operations, operation):
		return fmt.Errorf("operation %q is not one of %v", operation, workload.Operations)
	case entry.Position == 0:
		return errors.New("the receipt has position 0, which is the preloaded state")
	case entry.ScheduledNs > entry.SentNs || entry.SentNs > entry.CompletedNs:
		return fmt.Errorf("scheduled_ns %d, sent_ns %d and completed_ns %d are not ascending", entry.ScheduledNs, entry.SentNs, entry.CompletedNs)
	case len(entry.Keys) == 0 || len(entry.Keys) > ledger.MaxKeysPerTransaction:
		return fmt.Errorf("the key count %d is outside 1..%d", len(entry.Keys), ledger.MaxKeysPerTransaction)
	case entry.Status == history.Refused && !operation.IsTransfer():
		return fmt.Errorf("the %s was refused, but only a transfer or an order can be", operation)
	case len(entry.Values) != expectedValueCount:
		return fmt.Errorf("the %s %s returned %d values, expected %d", entry.Status, operation, len(entry.Values), expectedValueCount)
	case (operation == workload.Add || operation.IsTransfer()) && (entry.Amount < 1 || entry.Amount > math.MaxInt32):
		return fmt.Errorf("amount %d is outside 1..%d", entry.Amount, math.MaxInt32)
	case operation == workload.Insert && (entry.ValueBytes < 1 || entry.ValueBytes > ledger.MaxValueBytes):
		return fmt.Errorf("value_bytes %d is outside 1..%d", entry.ValueBytes, ledger.MaxValueBytes)
	case operation == workload.Copy && (entry.SourceKey == nil || entry.SourceKey.IsDocument() || entry.SourcePosition == nil):
		return errors.New("a copy needs a balance as source_key, and source_position")
	case entry.Phase == workload.ReadbackPhase && operation != workload.Get:
		return fmt.Errorf("the readback has a %s", operation)
	}
	for index, key := range entry.Keys {
		if slices.Contains(entry.Keys[:index], key) {
			return fmt.Errorf("key %s is repeated", key)
		}
		if operation != workload.Get && (key.IsDocument() != writesDocuments || key.IsInserted() != (operation == workload.Insert)) {
			return fmt.Errorf("a %s cannot write %s", operation, key)
		}
	}
	return nil
}

// parseClaimedValue returns the value of the entry's key at index after the transaction.
func parseClaimedValue(entry *history.Entry, index int) (value, error) {
	var text *string
	switch {
	case entry.Status == history.Refused:
	case entry.Operation == workload.Put:
		text = &entry.Value
	case entry.Operation == workload.Insert:
		return computeDocumentValue(entry.Keys[index], entry.ValueBytes), nil
	case entry.Operation == workload.Copy:
		text = entry.Values[0]
	default:
		text = entry.Values[index]
	}
	if text == nil {
		return value{}, nil
	}
	number, isValid := history.ParseValue(entry.Keys[index], *text)
	if !isValid {
		return value{}, fmt.Errorf("%.64q is not a valid value of %s", *text, entry.Keys[index])
	}
	return value{number, true}, nil
}
