package pebblekv

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/redact"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// convertError returns err without keys or values, and maps Pebble's corruption
// errors to kv.ErrCorrupt. Operating system errors stay inspectable.
func convertError(err error) error {
	if err == nil {
		return nil
	}
	if corruption, ok := errors.AsType[*files.CorruptionError](err); ok {
		return corruption
	}
	if isCorruption(err) {
		return fmt.Errorf("%w: %s", kv.ErrCorrupt, formatRedacted("%v", err))
	}
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return pathError
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return errors.New(formatRedacted("%v", err))
}

// isCorruption reports whether err means that a file is invalid, missing, too short or unreadable.
// Pebble marks only the first as corruption, and has no error value for a table of the wrong size.
func isCorruption(err error) bool {
	return pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || files.IsDiskDamage(err) ||
		errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || strings.Contains(err.Error(), "object size mismatch")
}

// formatRedacted omits every argument that Pebble has not marked as safe.
func formatRedacted(format string, arguments ...any) string {
	return redact.Sprintf(format, arguments...).Redact().StripMarkers()
}

// reporter is Pebble's logger and the single path to Options.OnFatal.
type reporter struct {
	logger    *slog.Logger
	onFatal   func(error)
	fatalOnce sync.Once
}

func (r *reporter) Infof(format string, arguments ...any) {
	if r.logger.Enabled(context.Background(), slog.LevelDebug) {
		r.logger.Debug("pebble", "message", formatRedacted(format, arguments...))
	}
}

func (r *reporter) Errorf(format string, arguments ...any) { r.Infof(format, arguments...) }

func (r *reporter) Fatalf(format string, arguments ...any) {
	r.reportFatal(errors.New(formatRedacted(format, arguments...)))
}

// stopOnError returns only if err is nil.
func (r *reporter) stopOnError(err error) {
	if err != nil {
		r.reportFatal(err)
	}
}

// reportFatal never returns: Pebble would continue as if the operation had succeeded.
func (r *reporter) reportFatal(err error) {
	r.fatalOnce.Do(func() {
		if r.onFatal == nil {
			r.logger.Error("storage failed; exiting", "error", err)
			os.Exit(1)
		}
		r.onFatal(fmt.Errorf("storage failed: %w", err))
	})
	select {}
}

func (r *reporter) buildEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		// Pebble would retry a failed flush or compaction forever.
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) {
				r.reportFatal(convertError(err))
			}
		},
		// The read that found the corruption returns it; Pebble's default is Fatalf.
		DataCorruption:  func(info pebble.DataCorruptionInfo) { r.Infof("corrupt file %s", redact.Safe(info.Path)) },
		WriteStallBegin: func(info pebble.WriteStallBeginInfo) { r.Infof("%s", info) },
	}
}
