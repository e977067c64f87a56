package clientcli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/storage/durable"
)

// exportedRecord is a line that "cordon import" reads. It has one key field and one value field.
type exportedRecord struct {
	Key       string  `json:"key,omitempty"`
	BinaryKey []byte  `json:"key_base64,omitempty"`
	Text      *string `json:"value,omitempty"`
	Binary    []byte  `json:"value_base64,omitempty"`
}

// Export replaces the file at path with the collection's records as JSON Lines, once it has all of them.
func (q *QueryCommand) Export(ctx context.Context, path string) error {
	return WriteExport(q.stdout, q.query.Collection, path, func(writeRecord func(key, value []byte) error) (uint64, error) {
		if q.query.At == nil {
			snapshot, err := q.ledger.GetAt(ctx, q.query)
			if err != nil {
				return 0, err
			}
			q.query.At = &snapshot.Position
		}
		for record, err := range q.ledger.Scan(ctx, q.query, "") {
			if err == nil {
				err = writeRecord([]byte(record.Key), record.Data)
			}
			if err != nil {
				return 0, err
			}
		}
		return *q.query.At, nil
	})
}

// WriteExport replaces the file at path with the records of scanRecords, which returns their position.
func WriteExport(stdout io.Writer, collection, path string, scanRecords func(writeRecord func(key, value []byte) error) (uint64, error)) error {
	targetPath, err := resolveOutputPath(path, `to stream records, use "cordon scan --json"`)
	if err != nil {
		return err
	}
	var recordCount, position uint64
	err = durable.ReplaceFileWith(targetPath, 0o600, func(file io.Writer) (err error) {
		buffer := bufio.NewWriterSize(file, outputBufferBytes)
		encoder := json.NewEncoder(buffer)
		encoder.SetEscapeHTML(false)
		position, err = scanRecords(func(key, value []byte) error {
			recordCount++
			converted := clientjson.ConvertRecord(client.Record{Key: string(key), Value: client.Value{Exists: true, Data: value}})
			return encoder.Encode(exportedRecord{converted.Key, converted.BinaryKey, converted.Text, converted.Binary})
		})
		if err != nil {
			return err
		}
		return buffer.Flush()
	})
	if err == nil {
		_, err = fmt.Fprintf(stdout, "Exported %d records as of %s:%d to %s.\n", recordCount, collection, position, path)
	}
	return err
}

// resolveOutputPath follows symbolic links. It rejects a pipe or a device, which the rename would replace, with advice.
func resolveOutputPath(path, advice string) (string, error) {
	if durable.IsAbsent(path) {
		return path, nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return "", fmt.Errorf("resolve the output path: %w", err)
	}
	if !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not a regular file; %s", path, advice)
	}
	// /dev/stdout resolves to the file to which output is redirected, such as a log that is opened for appending.
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if streamInfo, err := stream.Stat(); err == nil && os.SameFile(info, streamInfo) {
			return "", fmt.Errorf("%s is standard output or standard error; %s", path, advice)
		}
	}
	return filepath.EvalSymlinks(path)
}
