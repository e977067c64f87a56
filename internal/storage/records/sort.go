package records

import (
	"bufio"
	"bytes"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

const (
	spillBufferBytes = 64 << 10
	sortItemBytes    = 24
)

// recordVisitor receives an encoded record and its qualified key, both valid
// only during the call.
type recordVisitor func(key, record []byte) error

// sortRun holds encoded records in memory for sorting.
type sortRun struct {
	data  []byte
	items []sortItem
}

// sortItem caches a key's first 16 bytes, so that most comparisons stay out of data.
type sortItem struct {
	keyHigh, keyLow uint64
	offset          int
}

func (r *sortRun) addRecord(record GenesisRecord) error {
	key, value := record.Key, record.Value
	if len(key) > MaxGenesisKeyBytes || len(value) > MaxGenesisValueBytes {
		return fmt.Errorf("%w: key of %d bytes (limit %d) with value of %d bytes (limit %d)",
			ErrGenesisTooLarge, len(key), MaxGenesisKeyBytes, len(value), MaxGenesisValueBytes)
	}
	prefix := [16]byte{byte(record.Namespace)}
	copy(prefix[1:], key)
	r.items = append(r.items, sortItem{binary.BigEndian.Uint64(prefix[:]), binary.BigEndian.Uint64(prefix[8:]), len(r.data)})
	r.data = appendRecord(r.data, record)
	return nil
}

func (r *sortRun) getSizeBytes() int { return len(r.data) + len(r.items)*sortItemBytes }

func (r *sortRun) getRecord(item sortItem) (key, record []byte) {
	data := r.data[item.offset:]
	keyStart, keyEnd, recordEnd, _ := decodeRecordHeader(data)
	return data[keyStart:keyEnd], data[:recordEnd]
}

func (r *sortRun) visitSorted(visit recordVisitor) error {
	slices.SortFunc(r.items, func(a, b sortItem) int {
		if a.keyHigh != b.keyHigh {
			return cmp.Compare(a.keyHigh, b.keyHigh)
		}
		if a.keyLow != b.keyLow {
			return cmp.Compare(a.keyLow, b.keyLow)
		}
		aKey, _ := r.getRecord(a)
		bKey, _ := r.getRecord(b)
		return bytes.Compare(aKey, bKey)
	})
	for _, item := range r.items {
		if err := visit(r.getRecord(item)); err != nil {
			return err
		}
	}
	return nil
}

// spillTo writes the records to file in key order, and empties the run.
func (r *sortRun) spillTo(file io.Writer) error {
	writer := bufio.NewWriterSize(file, 4*spillBufferBytes)
	err := r.visitSorted(func(_, record []byte) error {
		_, err := writer.Write(record)
		return err
	})
	r.data, r.items = r.data[:0], r.items[:0]
	return cmp.Or(err, writer.Flush())
}

// spillReader is a cursor over one spill file.
type spillReader struct {
	reader      *bufio.Reader
	key, record []byte
}

// readRecord advances the cursor and reports whether it is on a record.
func (r *spillReader) readRecord() (bool, error) {
	header, err := r.reader.Peek(maxRecordHeaderBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	if len(header) == 0 {
		return false, nil
	}
	keyStart, keyEnd, recordEnd, ok := decodeRecordHeader(header)
	if !ok {
		return false, errors.New("spill file has a malformed record header")
	}
	r.record = slices.Grow(r.record[:0], recordEnd)[:recordEnd]
	r.key = r.record[keyStart:keyEnd]
	_, err = io.ReadFull(r.reader, r.record)
	return err == nil, err
}

// mergeHeap orders cursors by their current key.
type mergeHeap []*spillReader

func (h mergeHeap) Len() int           { return len(h) }
func (h mergeHeap) Less(i, j int) bool { return bytes.Compare(h[i].key, h[j].key) < 0 }
func (h mergeHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *mergeHeap) Push(reader any)   { *h = append(*h, reader.(*spillReader)) }

func (h *mergeHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// mergeSpillFiles visits the records of all files in key order.
func mergeSpillFiles(files []*os.File, visit recordVisitor) error {
	var readers mergeHeap
	for _, file := range files {
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return err
		}
		reader := &spillReader{reader: bufio.NewReaderSize(file, spillBufferBytes)}
		if found, err := reader.readRecord(); err != nil {
			return err
		} else if found {
			heap.Push(&readers, reader)
		}
	}
	for len(readers) > 0 {
		if err := visit(readers[0].key, readers[0].record); err != nil {
			return err
		}
		switch found, err := readers[0].readRecord(); {
		case err != nil:
			return err
		case found:
			heap.Fix(&readers, 0)
		default:
			heap.Pop(&readers)
		}
	}
	return nil
}
