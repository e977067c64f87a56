package importer

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
)

// keyLog has the key digest and the line of each row of an input that can be read only once, such as a pipe.
// Its file has no name, so it ends with the process.
type keyLog struct {
	file   *os.File
	writer *bufio.Writer
}

func createKeyLog() (*keyLog, error) {
	file, err := os.CreateTemp("", "cordon-import-")
	if err != nil {
		return nil, err
	}
	return &keyLog{file, bufio.NewWriter(file)}, os.Remove(file.Name())
}

func (l *keyLog) appendRow(line int, key []byte) error {
	digest := sha256.Sum256(key)
	_, err := l.writer.Write(binary.LittleEndian.AppendUint64(append(l.writer.AvailableBuffer(), digest[:]...), uint64(line)))
	return err
}

func (l *keyLog) visitLinesOfKey(key []byte, visit func(line int) error) error {
	reader, digest := bufio.NewReader(io.NewSectionReader(l.file, 0, math.MaxInt64)), sha256.Sum256(key)
	var row [sha256.Size + 8]byte
	err := l.writer.Flush()
	for err == nil {
		if _, err = io.ReadFull(reader, row[:]); err == nil && [sha256.Size]byte(row[:]) == digest {
			err = visit(int(binary.LittleEndian.Uint64(row[sha256.Size:])))
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// isStream reports whether path exists, and is no regular file.
func isStream(path string) bool {
	info, err := os.Stat(path)
	return err == nil && !info.Mode().IsRegular()
}

// readRecords is readFile that also keeps a keyLog unless path is a regular file.
func (f *Files) readRecords(path string, add func(key, value []byte) error) error {
	if f.Input == nil && !isStream(path) {
		return f.readFile(path, func(_ int, key, value []byte) error { return add(key, value) })
	}
	log, err := createKeyLog()
	if err != nil {
		return err
	}
	f.keyLogs.Store(path, log)
	return f.readFile(path, func(line int, key, value []byte) error {
		if err := log.appendRow(line, key); err != nil {
			return err
		}
		return add(key, value)
	})
}

// LocateDuplicate returns an error that names the first two rows with duplicateKey. Reading must have ended.
func (f *Files) LocateDuplicate(duplicateKey []byte) error {
	var first string
	for _, path := range f.Paths {
		err := f.visitLinesOfKey(path, duplicateKey, func(line int) error {
			if first != "" {
				return fmt.Errorf("it has the same key as %s; remove one, or add a --key column", first)
			}
			first = fmt.Sprintf("line %d of %s", line, path)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return errors.New("two rows have the same key")
}

// visitLinesOfKey adds the path and the line to an error of visit.
func (f *Files) visitLinesOfKey(path string, expectedKey []byte, visit func(line int) error) error {
	if log, isLogged := f.keyLogs.Load(path); isLogged {
		return log.(*keyLog).visitLinesOfKey(expectedKey, func(line int) error {
			if err := visit(line); err != nil {
				return fmt.Errorf("%s: line %d: %w", path, line, err)
			}
			return nil
		})
	}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return err // The import ended before it opened this pipe.
	}
	return f.readFile(path, func(line int, key, _ []byte) error {
		if string(key) != string(expectedKey) {
			return nil
		}
		return visit(line)
	})
}
