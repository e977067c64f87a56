package check

import (
	"fmt"

	"pinegate.example/cordon/internal/bench/workload"
)

// record is a written key in the replay.
type record struct {
	number int64
	// writerIndex is the index of the last transaction that wrote it.
	writerIndex int
}

// replayTransactions executes the sorted log, and compares with it every
// returned value, every refusal and every dependency read of this collection.
func (l *collectionLog) replayTransactions() error {
	l.records = map[workload.Key]record{}
	reads := l.dependencyReads
	// lastSent is the replayed transaction with the highest sent_ns.
	var lastSent *transaction
	for index := 0; ; index++ {
		isAtEnd := index == len(l.transactions)
		for ; len(reads) > 0 && (isAtEnd || reads[0].sourcePosition < l.transactions[index].position); reads = reads[1:] {
			if err := l.checkDependencyRead(&reads[0], lastSent); err != nil {
				return err
			}
		}
		if isAtEnd {
			return nil
		}
		if err := l.applyTransaction(index); err != nil {
			return err
		}
		if lastSent == nil || l.transactions[index].sentNs > lastSent.sentNs {
			lastSent = &l.transactions[index]
		}
	}
}

func (l *collectionLog) applyTransaction(index int) error {
	t := &l.transactions[index]
	operation, accesses := t.getOperation(), l.getAccesses(t)
	debit := t.amount * int64(len(accesses)-1)
	if operation.IsTransfer() {
		key := accesses[0].key
		if balance := l.readValue(key).number; t.isRefused != (balance < debit) {
			outcome := map[bool]string{true: "refused", false: "applied"}[t.isRefused]
			return newViolation(t.line, "%s:%d: the %s of %d in total was %s, but %s holds %d (%s)",
				l.Name, t.position, operation, debit, outcome, key, balance, l.describeLastWrite(key))
		}
		if t.isRefused {
			return nil
		}
	}
	for accessIndex, claimed := range accesses {
		expected := claimed.value
		if operation != workload.Put && operation != workload.Insert && operation != workload.Copy {
			expected = l.readValue(claimed.key)
		}
		switch {
		case operation.IsTransfer() && accessIndex == 0:
			expected.number -= debit
		case operation.IsTransfer() || operation == workload.Add:
			expected.number += t.amount
		}
		if claimed.value != expected {
			return newViolation(t.line, "%s:%d: the %s returned %s for %s, but the serial replay gives %s (%s)", l.Name, t.position,
				operation, claimed.value.formatFor(claimed.key), claimed.key, expected.formatFor(claimed.key), l.describeLastWrite(claimed.key))
		}
		if operation != workload.Get {
			l.records[claimed.key] = record{expected.number, index}
		}
	}
	return nil
}

// checkDependencyRead is called when the replay has reached read.sourcePosition.
func (l *collectionLog) checkDependencyRead(read *dependencyRead, lastSent *transaction) error {
	if expected := l.readValue(read.key); read.value != expected {
		return newViolation(read.line, "the dependency read of %s at %s:%d returned %s, but the serial replay gives %s (%s)",
			read.key, l.Name, read.sourcePosition, read.value.formatFor(read.key), expected.formatFor(read.key), l.describeLastWrite(read.key))
	}
	if lastSent != nil && lastSent.sentNs-l.clockErrorNs > read.completedNs {
		return newViolation(read.line, "real-time order: source_position %s:%d includes position %d (line %d), which was sent after this copy's receipt",
			l.Name, read.sourcePosition, lastSent.position, lastSent.line)
	}
	return nil
}

func (l *collectionLog) readValue(key workload.Key) value {
	if written, exists := l.records[key]; exists {
		return value{written.number, true}
	}
	switch {
	case !key.IsDocument():
		return value{l.initialBalance, true}
	case l.DocumentBytes > 0 && !key.IsInserted():
		return computeDocumentValue(key, l.DocumentBytes)
	default:
		return value{}
	}
}

// computeDocumentValue returns the value of the preloaded or inserted document at key, which has byteCount bytes.
func computeDocumentValue(key workload.Key, byteCount int) value {
	return value{int64(workload.ComputeDigest(workload.AppendDocument(make([]byte, 0, 256), key.GetIndex(), byteCount))), true}
}

func (l *collectionLog) describeLastWrite(key workload.Key) string {
	written, exists := l.records[key]
	if !exists {
		return "not written since the preload"
	}
	writer := &l.transactions[written.writerIndex]
	return fmt.Sprintf("last written at position %d, line %d", writer.position, writer.line)
}
