package importer

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/deploy/genesis"
	"pinegate.example/cordon/internal/ledger"
)

// maxRowBytes leaves room for a largest value in which every byte is escaped.
const maxRowBytes = 4 << 20

// The default column names, which are also those of an export.
const (
	keyColumn   = "key"
	valueColumn = "value"
)

// Options say how rows become records. Column names ignore letter case.
type Options struct {
	// KeyColumns are joined by "/" after KeyPrefix. Empty means the column "key".
	KeyColumns []string
	KeyPrefix  string
	// ValueColumn of "" means the column "value" if there is no other, and otherwise the row as a JSON object.
	ValueColumn string
	// Format is "csv" or "jsonl". Empty means JSON Lines for the extensions .jsonl, .ndjson and .json.
	Format string
	// Encoding applies to a file without a byte-order mark. Empty means UTF-8.
	Encoding string
	// HeaderLine is the line number of the header in each CSV file. Zero means that it is detected.
	HeaderLine int
	// SkipLines and RecordLines choose the reading of CSV rows, each by [FILE:]FIRST[-LAST]. FILE is optional if there is only one.
	SkipLines, RecordLines []string
}

// visitFunc receives a record and the line on which its row starts. It must copy what it retains.
type visitFunc func(line int, key, value []byte) error

// Files is a set of input files.
type Files struct {
	Options
	Paths []string
	// Input, if set, is the content of the only path, which is then just its name in errors. It is read once.
	Input io.Reader
	// ReadBytes counts the bytes read from all files.
	ReadBytes atomic.Int64
	// skipReports maps the path of each CSV file that has been read to its *skipReport.
	skipReports sync.Map
	// keyLogs maps the path of each pipe that has been read to its *keyLog.
	keyLogs sync.Map
}

// DescribeSkippedRows returns one line for each file that had empty rows, titles or other skipped rows. Reading must have ended.
func (f *Files) DescribeSkippedRows() (lines []string) {
	for _, path := range f.Paths {
		if report, isRead := f.skipReports.Load(path); isRead && report.(*skipReport).rowCount > 0 {
			lines = append(lines, fmt.Sprintf("Rows skipped in %s: %s", path, report))
		}
	}
	return lines
}

// MeasureFiles returns the total size of the files, in which a pipe has none.
func (f *Files) MeasureFiles() (totalBytes int64, _ error) {
	for _, path := range f.Paths {
		info, err := os.Stat(path)
		if err != nil {
			return 0, err
		}
		totalBytes += info.Size()
	}
	return totalBytes, nil
}

// GetSource returns the files' records. The files are read concurrently.
func (f *Files) GetSource() genesis.Source {
	return genesis.Source{PartCount: len(f.Paths), ReadPart: func(part int, add func(key, value []byte) error) error {
		return f.readRecords(f.Paths[part], add)
	}}
}

func (f *Files) isJSONLines(path string) bool {
	return slices.Contains([]string{"jsonl", "ndjson", "json"}, cmp.Or(f.Format, strings.ToLower(strings.TrimPrefix(filepath.Ext(path), "."))))
}

func (f *Files) readFile(path string, visit visitFunc) error {
	if f.Format != "" && f.Format != "csv" && f.Format != "jsonl" {
		return fmt.Errorf("--format %q is not csv or jsonl", f.Format)
	}
	hasCSVFile := slices.ContainsFunc(f.Paths, func(other string) bool { return !f.isJSONLines(other) })
	if f.HeaderLine != 0 && !hasCSVFile {
		return errors.New("--header-line needs a CSV file")
	}
	selection, err := f.selectLines(path)
	if err != nil {
		return err
	}
	input := f.Input
	if input == nil {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		input = file
	}
	encodingName := f.Encoding
	if hasCSVFile && f.isJSONLines(path) {
		encodingName = "" // JSON Lines are UTF-8 by definition, so the option is meant for the CSV files.
	}
	text, err := newTextReader(countingReader{input, &f.ReadBytes}, encodingName)
	if err != nil {
		return err
	}
	checkAndVisit := func(line int, key, value []byte) error {
		if len(key) > ledger.MaxKeyBytes || len(value) > ledger.MaxValueBytes {
			return fmt.Errorf("a key of %d bytes or a value of %d bytes exceeds the limits of %d and %d",
				len(key), len(value), ledger.MaxKeyBytes, ledger.MaxValueBytes)
		}
		return visit(line, key, value)
	}
	if f.isJSONLines(path) {
		err = f.readJSONLines(text, checkAndVisit)
	} else {
		report := &skipReport{}
		f.skipReports.Store(path, report)
		err = f.readCSV(text, selection, report, checkAndVisit)
	}
	if err == nil {
		err = text.checkAmbiguity()
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (o Options) listKeyColumns() []string {
	if len(o.KeyColumns) == 0 {
		return []string{keyColumn}
	}
	return o.KeyColumns
}

// appendKeyPart appends the value of the key column at index to key.
func (o Options) appendKeyPart(key []byte, index int, part []byte) ([]byte, error) {
	if len(part) == 0 {
		return nil, fmt.Errorf("key column %q is missing or empty", o.listKeyColumns()[index])
	}
	if index == 0 {
		return append(append(key, o.KeyPrefix...), part...), nil
	}
	return append(append(key, '/'), part...), nil
}

// countingReader adds the number of bytes that it reads to total.
type countingReader struct {
	io.Reader
	total *atomic.Int64
}

// Read implements io.Reader.
func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.total.Add(int64(count))
	return count, err
}
