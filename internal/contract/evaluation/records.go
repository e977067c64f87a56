package evaluation

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/contract/script"
	"pinegate.example/cordon/internal/ledger"
)

// recordList implements script.Records for one run.
type recordList struct {
	programs map[string]*script.Program
	name     string
	records  []Record
	// loadRecord serves a deferred record: when the call reads it if isLazy is set, and otherwise when the call first uses its key.
	loadRecord func(key script.Key, prefixIndex int) Record
	isLazy     bool
	// onUse precedes each use of a discovered key. Its error ends the call.
	onUse func(key script.Key) error
	// indexes is by record, and nil until the call uses a discovered key.
	indexes         map[recordID]int
	discoveredKeys  []script.Key
	discoveredBytes int
}

func (r *runner) newRecordList(loadRecord func(key script.Key, prefixIndex int) Record) *recordList {
	const expectedKeyCount = 8
	records := append(make([]Record, 0, len(r.staticRecords)+expectedKeyCount), r.staticRecords...)
	for index := range records {
		records[index].prefixIndex = index
	}
	return &recordList{programs: r.programs, name: r.name, records: records, loadRecord: loadRecord, isLazy: r.cache.IsLazy}
}

// findIndex returns -1 unless l has the record of key.
func (l *recordList) findIndex(key script.Key) int {
	const maxSearchedRecords = 32
	if len(l.records) <= maxSearchedRecords {
		return slices.IndexFunc(l.records, func(each Record) bool {
			return each.Name == key.Name && each.Collection == key.Collection && each.Channel == ""
		})
	}
	if l.indexes == nil {
		l.indexes = map[recordID]int{}
		for index, record := range l.records {
			if record.Channel == "" {
				l.indexes[getRecordID(record.Key)] = index
			}
		}
	}
	if index, isBound := l.indexes[getRecordID(key)]; isBound {
		return index
	}
	return -1
}

func (l *recordList) BindDiscoveredKey(key script.Key, prefixIndex int) (int, error) {
	if protector := findProtector(l.programs, key); protector != "" && protector != l.name {
		return 0, fmt.Errorf("only contract %s can write the key", protector)
	}
	if err := l.onUse(key); err != nil {
		return 0, err
	}
	index := l.findIndex(key)
	if index < 0 || key.IsWritten && !l.records[index].IsWritten {
		l.discoveredKeys = append(l.discoveredKeys, key)
	}
	if index < 0 {
		if index, l.records = len(l.records), append(l.records, Record{Key: key, isDeferred: true, prefixIndex: prefixIndex}); l.indexes != nil {
			l.indexes[getRecordID(key)] = index
		}
	}
	if l.records[index].IsWritten = l.records[index].IsWritten || key.IsWritten; !l.isLazy {
		l.loadDeferred(&l.records[index])
	}
	if len(l.records) > ledger.MaxKeysPerTransaction {
		return 0, fmt.Errorf("more than %d distinct keys", ledger.MaxKeysPerTransaction)
	}
	return index, nil
}

func (l *recordList) loadDeferred(record *Record) {
	if record.isDeferred {
		loaded := l.loadRecord(record.Key, record.prefixIndex)
		record.Data, record.Exists, record.isDeferred = loaded.Data, loaded.Exists, false
		l.discoveredBytes += len(loaded.Data)
	}
}

// BindKeys gets the keys of l.records, since a key function depends only on the arguments.
func (l *recordList) BindKeys(keys []script.Key) error { return l.programs[l.name].CheckChannels(keys) }

func (l *recordList) GetRecord(index int) (data []byte, exists bool) {
	record := &l.records[index]
	l.loadDeferred(record)
	record.isRead = record.isRead || !record.IsChanged
	return record.Data, record.Exists
}

func (l *recordList) changeRecord(index int, data []byte, exists bool) {
	record := &l.records[index]
	record.Data, record.Exists, record.IsChanged, record.isDeferred = data, exists, true, false
}

func (l *recordList) PutRecord(index int, data []byte) { l.changeRecord(index, data, true) }
func (l *recordList) DeleteRecord(index int)           { l.changeRecord(index, nil, false) }

func (l *recordList) SendMessage(index int, _ script.Key, data []byte) script.SentEvent {
	l.PutRecord(index, data)
	return script.SentEvent{}
}
