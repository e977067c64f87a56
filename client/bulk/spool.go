// Package bulk writes many records to a running collection.
//
// A Spool first collects and validates all records, so invalid input writes nothing. Load then submits them as concurrent
// single-shard transactions. A load is not atomic, but one that is repeated with the same idempotency key writes each record once.
package bulk

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"math"
	"os"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// MaxRecordCount bounds the records of one Spool, which keeps 8 bytes of memory for each.
const MaxRecordCount = 100_000_000

// The header of a spooled record has the sizes of its key and its value.
const (
	headerBytes = 2 + 4
	bufferBytes = 256 << 10
)

// DuplicateKeyError reports that two records have Key. Concurrent transactions would apply them in any order.
type DuplicateKeyError struct{ Key []byte }

func (e *DuplicateKeyError) Error() string { return "two records have the same key" }

// Spool holds records in a temporary file that has no name, and so ends with the process. It is not safe for concurrent use.
type Spool struct {
	file   *os.File
	writer *bufio.Writer
	// keyHashes has an entry for each record, in any order.
	keyHashes []uint64
	seed      maphash.Seed
}

// NewSpool returns an empty Spool in the default directory for temporary files. The caller must call Close.
func NewSpool() (*Spool, error) {
	file, err := os.CreateTemp("", "cordon-load-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Spool{file: file, writer: bufio.NewWriterSize(file, bufferBytes), seed: maphash.MakeSeed()}, nil
}

// Close frees the temporary file.
func (s *Spool) Close() error { return s.file.Close() }

// CountRecords returns the number of added records.
func (s *Spool) CountRecords() int { return len(s.keyHashes) }

// AddRecord copies key and value.
func (s *Spool) AddRecord(key, value []byte) error {
	switch {
	case len(key) < 1 || len(key) > ledger.MaxKeyBytes || len(value) > ledger.MaxValueBytes:
		return fmt.Errorf("a key of %d bytes is outside 1..%d, or a value of %d bytes exceeds %d", len(key), ledger.MaxKeyBytes, len(value), ledger.MaxValueBytes)
	case len(s.keyHashes) == MaxRecordCount:
		return fmt.Errorf("a load has at most %d records", MaxRecordCount)
	}
	s.keyHashes = append(s.keyHashes, maphash.Bytes(s.seed, key))
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint16(s.writer.AvailableBuffer(), uint16(len(key))), uint32(len(value)))
	_, err := s.writer.Write(append(append(header, key...), value...))
	return err
}

// visitRecords calls visit in the order of addition. Its arguments are valid until it returns.
func (s *Spool) visitRecords(ctx context.Context, visit func(key, value []byte) error) error {
	if err := s.writer.Flush(); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(s.file, 0, math.MaxInt64), bufferBytes)
	buffer := make([]byte, ledger.MaxKeyBytes+ledger.MaxValueBytes)
	for range s.keyHashes {
		if err := ctx.Err(); err != nil {
			return err
		}
		if _, err := io.ReadFull(reader, buffer[:headerBytes]); err != nil {
			return fmt.Errorf("read the temporary file: %w", err)
		}
		keyBytes, valueBytes := int(binary.BigEndian.Uint16(buffer)), int(binary.BigEndian.Uint32(buffer[2:]))
		if _, err := io.ReadFull(reader, buffer[:keyBytes+valueBytes]); err != nil {
			return fmt.Errorf("read the temporary file: %w", err)
		}
		if err := visit(buffer[:keyBytes], buffer[keyBytes:][:valueBytes]); err != nil {
			return err
		}
	}
	return nil
}

// checkDuplicates compares the keys themselves only if they have the same hash.
func (s *Spool) checkDuplicates(ctx context.Context) error {
	slices.Sort(s.keyHashes)
	for index := 1; index < len(s.keyHashes); index++ {
		if s.keyHashes[index] != s.keyHashes[index-1] {
			continue
		}
		isSeen := map[string]bool{}
		err := s.visitRecords(ctx, func(key, _ []byte) error {
			if maphash.Bytes(s.seed, key) != s.keyHashes[index] {
				return nil
			}
			if isSeen[string(key)] {
				return &DuplicateKeyError{slices.Clone(key)}
			}
			isSeen[string(key)] = true
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
