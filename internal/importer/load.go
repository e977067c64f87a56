package importer

import (
	"context"
	"errors"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/bulk"
)

// InputError is an error in the files or their options.
type InputError struct{ error }

// Unwrap returns the cause.
func (e InputError) Unwrap() error { return e.error }

// LoadOptions configure a load into a running collection.
type LoadOptions struct {
	bulk.Options
	// IsCheck validates the records, and writes none.
	IsCheck bool
	// OnRead, if set, is called regularly while the files are read, and with isComplete once they have been.
	OnRead func(recordCount int, isComplete bool)
}

// LoadReport is the result of a load. Position is zero if it has written nothing.
type LoadReport struct {
	RecordCount int      `json:"records"`
	IsWritten   bool     `json:"written"`
	Position    uint64   `json:"position,omitempty"`
	SkippedRows []string `json:"skipped_rows,omitempty"`
}

// Load reads all files, and then writes their records. Its error is an InputError, or that of bulk.Spool.Load.
func (f *Files) Load(ctx context.Context, c *client.Client, options LoadOptions) (LoadReport, error) {
	spool, err := bulk.NewSpool()
	if err != nil {
		return LoadReport{}, err
	}
	defer func() {
		_ = spool.Close()
		for _, log := range f.keyLogs.Range {
			_ = log.(*keyLog).file.Close()
		}
	}()
	if options.OnRead == nil {
		options.OnRead = func(int, bool) {}
	}
	const recordsPerReport = 1024
	var spoolErr error
	for _, path := range f.Paths {
		err := f.readRecords(path, func(key, value []byte) error {
			if spoolErr = errors.Join(ctx.Err(), spool.AddRecord(key, value)); spool.CountRecords()%recordsPerReport == 0 {
				options.OnRead(spool.CountRecords(), false)
			}
			return spoolErr
		})
		if spoolErr != nil {
			return LoadReport{}, err
		} else if err != nil {
			return LoadReport{}, InputError{err}
		}
	}
	options.OnRead(spool.CountRecords(), true)
	report := LoadReport{RecordCount: spool.CountRecords(), IsWritten: !options.IsCheck, SkippedRows: f.DescribeSkippedRows()}
	var result bulk.Result
	if options.IsCheck {
		err = spool.Check(ctx, c, options.Options)
	} else {
		result, err = spool.Load(ctx, c, options.Options)
	}
	if duplicate, isDuplicate := errors.AsType[*bulk.DuplicateKeyError](err); isDuplicate {
		err = InputError{f.LocateDuplicate(duplicate.Key)}
	}
	report.Position = result.Position
	return report, err
}
