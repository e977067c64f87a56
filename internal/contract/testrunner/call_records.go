package testrunner

import (
	"encoding/hex"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/contract/script"
)

// callRecords implements script.Records. It changes stored only in commitWrites.
type callRecords struct {
	fixture          *fixture
	call             *script.Call
	stored, declared map[recordKey]string
	keys             []recordKey
	// isWritten is aligned with keys.
	isWritten []bool
	messages  []sentMessage
	bindErr   error
	// isWrittenByDiscovered holds the keys of the discovery function. It is nil without one.
	isWrittenByDiscovered map[recordKey]bool
}

func (r *callRecords) BindKeys(keys []script.Key) error {
	if r.bindErr = r.checkKeys(keys); r.bindErr != nil {
		return r.bindErr
	}
	r.declared, r.isWritten = make(map[recordKey]string), make([]bool, len(keys))
	for _, declared := range keys {
		key := recordKey{declared.Collection, declared.Channel, declared.Name}
		if text, exists := r.stored[key]; exists {
			r.declared[key] = text
		}
		r.keys = append(r.keys, key)
	}
	if r.bindErr = r.runDiscovery(); r.bindErr != nil {
		return r.bindErr
	}
	return r.fixture.checkChannels(keys)
}

// checkKeys applies the rules that a ledger applies to a transaction's keys before the call.
func (r *callRecords) checkKeys(keys []script.Key) error {
	byteCount := 0
	for _, key := range keys {
		if err := r.fixture.checkDependency(r.call, key.Collection); err != nil {
			return err
		}
		if byteCount += len(key.Name); key.Channel != "" {
			byteCount += len(channel.FormatOutboxKey(hex.EncodeToString(computeMessageID("")), ""))
		}
	}
	return contract.CheckTotalKeyBytes(byteCount)
}

func (r *callRecords) GetRecord(index int) (data []byte, exists bool) {
	text, exists := r.declared[r.keys[index]]
	return []byte(text), exists
}

func (r *callRecords) PutRecord(index int, data []byte) {
	r.declared[r.keys[index]], r.isWritten[index] = string(data), true
}

func (r *callRecords) DeleteRecord(index int) { delete(r.declared, r.keys[index]) }

func (r *callRecords) commitWrites() {
	for _, key := range r.keys {
		text, exists := r.declared[key]
		r.fixture.storeRecord(key, text, exists)
	}
}
