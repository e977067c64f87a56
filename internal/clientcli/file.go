package clientcli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/deploy/console"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/storage/durable"
)

// minProgressBytes is the size from which a transfer shows its progress.
const minProgressBytes = 8 << 20

// byteProgress shows the bytes that are written to it.
type byteProgress struct {
	display  *console.ProgressDisplay
	progress local.Progress
}

func newByteProgress(output io.Writer, stage string, totalBytes int64) *byteProgress {
	return &byteProgress{console.NewProgressDisplay(output), local.Progress{Stage: stage, Total: totalBytes}}
}

func (p *byteProgress) Write(data []byte) (int, error) {
	p.progress.Done += int64(len(data))
	if p.progress.Total = max(p.progress.Total, p.progress.Done); p.progress.Total >= minProgressBytes {
		p.display.Update(p.progress)
	}
	return len(data), nil
}

func (o *Options) buildFileOptions(collection, key string) attachment.Options {
	return attachment.Options{Collection: collection, Key: key, IdempotencyKey: cmp.Or(o.IdempotencyKey, client.NewIdempotencyKey()), Timeout: o.Timeout}
}

// PutFile stores the file at path, or stdin if path is "-", under key.
func PutFile(ctx context.Context, stdin io.Reader, stdout, stderr io.Writer, options Options, collection, key, path string) error {
	content, progress := stdin, newByteProgress(stderr, "Sending bytes", 0)
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer func() { _ = file.Close() }()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if content, progress.progress.Total = file, info.Size(); info.Size() > attachment.MaxBytes {
			return fmt.Errorf("%s has %d bytes: %w", path, info.Size(), attachment.ErrTooLarge)
		}
	}
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	change := options.buildFileOptions(collection, key)
	stored, err := attachment.Put(ctx, ledger, change, io.TeeReader(content, progress))
	progress.display.Finish()
	if err != nil {
		return explainTransferError(err, change.IdempotencyKey)
	}
	return printFileInfo(stdout, options, "Stored", collection, *stored)
}

func printFileInfo(output io.Writer, options Options, verb, collection string, info attachment.Info) error {
	if options.IsJSON {
		return clientjson.WriteLine(output, info)
	}
	_, err := fmt.Fprintf(output, "%s %d bytes with the SHA-256 %s, written at %s:%d.\n", verb, info.Size, info.Digest, collection, info.Position)
	return err
}

// GetFile replaces the file at path with the one under key, or writes that to standard output if path is "-".
func (q *QueryCommand) GetFile(ctx context.Context, key, path string) error {
	file, err := attachment.Open(ctx, q.ledger, q.query, key)
	if errors.Is(err, attachment.ErrNotFound) {
		return &OutcomeError{ExitNotFound, err.Error()}
	} else if err != nil {
		return err
	}
	progress, report := newByteProgress(q.stderr, "Fetching bytes", file.Size), q.stdout
	writeContent := func(output io.Writer) error {
		defer progress.display.Finish()
		return file.WriteContent(ctx, io.MultiWriter(output, progress))
	}
	if path == "-" {
		report, err = q.stderr, writeContent(q.stdout)
	} else if path, err = resolveOutputPath(path, "to stream the file, pass - as its path"); err == nil {
		err = durable.ReplaceFileWith(path, 0o600, writeContent)
	}
	if err != nil {
		return err
	}
	return printFileInfo(report, q.options.Options, "Verified", q.query.Collection, file.Info)
}

// DeleteFile deletes the file under key.
func DeleteFile(ctx context.Context, stdout io.Writer, options Options, collection, key string) error {
	ledger, err := options.openClient()
	if err != nil {
		return err
	}
	defer ledger.Close()
	change := options.buildFileOptions(collection, key)
	position, err := attachment.Delete(ctx, ledger, change)
	switch {
	case err != nil:
		return explainTransferError(err, change.IdempotencyKey)
	case options.IsJSON:
		return clientjson.WriteLine(stdout, map[string]uint64{"position": position})
	default:
		_, err = fmt.Fprintf(stdout, "Deleted at %s:%d.\n", collection, position)
		return err
	}
}
