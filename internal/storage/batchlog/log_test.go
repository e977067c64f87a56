package batchlog_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/files"
)

const testSegmentBytes = 100

// writtenLog is a directory with several flushed segments.
type writtenLog struct {
	path      string
	directory files.Directory
	bodies    map[batchlog.Location][]byte
	lengths   []uint32
}

// appendRun opens the log, and flushes bodies of growing size in groups of three.
func (w *writtenLog) appendRun(t *testing.T) {
	log := require.Value(batchlog.Open(w.directory, w.lengths, testSegmentBytes))
	for index := range 9 {
		body := bytes.Repeat([]byte{byte(len(w.bodies))}, 1+10*index)
		w.bodies[log.AppendBody(body)] = body
		require.NoError(t, w.checkBodies(log))
		if index%3 != 2 {
			continue
		}
		flush := log.StartFlush()
		require.NoError(t, w.checkBodies(log))
		require.NoError(t, flush.Write())
		log.FinishFlush(flush)
		for segment, length := range flush.ListSegmentLengths() {
			w.lengths = append(w.lengths[:segment-1], length)
		}
	}
}

func (w *writtenLog) checkBodies(log *batchlog.Log) error {
	for location, expected := range w.bodies {
		actual, err := log.ReadBody(location)
		if err != nil {
			return err
		}
		if !bytes.Equal(actual, expected) {
			return fmt.Errorf("body at %+v is %x, expected %x", location, actual, expected)
		}
	}
	return nil
}

func (w *writtenLog) openAndCheck() error {
	log, err := batchlog.Open(w.directory, w.lengths, testSegmentBytes)
	if err != nil {
		return err
	}
	return w.checkBodies(log)
}

func writeLog(t *testing.T) *writtenLog {
	w := &writtenLog{path: t.TempDir(), bodies: map[batchlog.Location][]byte{}}
	w.directory = files.NewDiskDirectory(w.path)
	w.appendRun(t)
	return w
}

func TestBodiesSurviveRestartAfterUnrecordedFlush(t *testing.T) {
	w := writeLog(t)
	crashed := require.Value(batchlog.Open(w.directory, w.lengths, testSegmentBytes))
	crashed.AppendBody([]byte("its location was never recorded"))
	require.NoError(t, crashed.StartFlush().Write())
	w.appendRun(t)
	require.NoError(t, w.openAndCheck())
}

func TestEveryDamageOfSegmentIsDetected(t *testing.T) {
	w := writeLog(t)
	paths := require.Value(filepath.Glob(filepath.Join(w.path, "*")))
	if len(paths) < 3 {
		t.Fatalf("%d segments, expected at least 3", len(paths))
	}
	for _, path := range paths {
		original := require.Value(os.ReadFile(path))
		requireCorrupt := func(damage string, err error) {
			t.Helper()
			require.NoError(t, err)
			if err := w.openAndCheck(); !errors.Is(err, files.ErrCorrupt) {
				t.Fatalf("%s after %s: error is %v, expected ErrCorrupt", path, damage, err)
			}
		}
		for offset := range original {
			flipped := bytes.Clone(original)
			flipped[offset] ^= 1
			requireCorrupt("a bit flip", os.WriteFile(path, flipped, 0o600))
		}
		requireCorrupt("deletion", os.Remove(path))
		require.NoError(t, os.WriteFile(path, original[:len(original)-1], 0o600))
		if _, err := batchlog.Open(w.directory, w.lengths, testSegmentBytes); !errors.Is(err, files.ErrCorrupt) {
			t.Fatalf("opening the truncated %s: error is %v, expected ErrCorrupt", path, err)
		}
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}
}
