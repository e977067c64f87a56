package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/storage/durable"
)

// A killed orderer does not replace its identity file, so a copy from the same run has the same one. The heartbeat file shows
// whether such a copy was written back. It holds the identity file's change time, which no program can set, and a running orderer
// rewrites it periodically, so that its own modification time and change time are equal:
//
//   - A tool that rewrites every file gives the identity file another change time.
//   - A tool that skips unchanged files replaces the heartbeat file, or restores its modification time. The two times then differ.
//
// The file has no effect once the identity file is replaced. See docs/internals/voter-recovery.md, "Copied files".

const heartbeatFileName = "HEARTBEAT"

// heartbeatPeriod is the resolution with which rsync compares modification times.
const heartbeatPeriod = time.Second

func readFileStatus(path string) (status unix.Stat_t, _ error) {
	if err := unix.Stat(path, &status); err != nil {
		return status, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return status, nil
}

// buildHeartbeat returns the content of the identity file in directory, and the line with its change time.
func buildHeartbeat(directory string) (identity, changeTime string, _ error) {
	path := filepath.Join(directory, IdentityFileName)
	content, readErr := os.ReadFile(path)
	status, err := readFileStatus(path)
	return string(content), fmt.Sprintln(status.Ctim.Sec, status.Ctim.Nsec), errors.Join(readErr, err)
}

// isOverwrittenDirectory reports whether another program has written to directory since the start of a run that has not stopped in order.
// directory has a valid identity file.
func isOverwrittenDirectory(directory string) (bool, error) {
	path := filepath.Join(directory, heartbeatFileName)
	recorded, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	identity, changeTime, identityErr := buildHeartbeat(directory)
	status, statusErr := readFileStatus(path)
	if err = errors.Join(err, identityErr, statusErr); err != nil {
		return false, err
	}
	recordedTime, isOfLastRun := strings.CutPrefix(string(recorded), identity)
	return isOfLastRun && (recordedTime != changeTime || status.Ctim != status.Mtim), nil
}

// heartbeat is the heartbeat file of a running orderer.
type heartbeat struct {
	file    *os.File
	content []byte
}

// createHeartbeat writes the file in place, since a rename would advance only its change time. A crash leaves it empty or complete.
func createHeartbeat(directory string) (*heartbeat, error) {
	identity, changeTime, err := buildHeartbeat(directory)
	if err = errors.Join(err, durable.SyncPath(filepath.Join(directory, IdentityFileName))); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(directory, heartbeatFileName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	h := &heartbeat{file, []byte(identity + changeTime)}
	if err = errors.Join(h.rewriteFile(), file.Sync(), durable.SyncPath(directory)); err == nil {
		var isOverwritten bool
		if isOverwritten, err = isOverwrittenDirectory(directory); isOverwritten {
			err = errors.New("a write gives a file different modification and change times on this file system")
		}
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), os.Remove(file.Name()))
	}
	return h, nil
}

// rewriteFile changes only the times, so it needs no sync.
func (h *heartbeat) rewriteFile() error {
	_, err := h.file.WriteAt(h.content, 0)
	return err
}

// rewriteUntilDone closes the file once ctx is done. It ignores a failed write, as on a full disk, which leaves the file valid.
func (h *heartbeat) rewriteUntilDone(ctx context.Context) {
	ticker := time.NewTicker(heartbeatPeriod)
	defer ticker.Stop()
	defer func() { _ = h.file.Close() }()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			_ = h.rewriteFile()
		}
	}
}

// startHeartbeat must precede the first vote of a run. It only logs a failure, like renewStoreIdentity.
func (d *daemon) startHeartbeat() (stop func()) {
	h, err := createHeartbeat(d.config.DataDirectory)
	if err != nil {
		d.logger.Warn("running without a heartbeat file", "cause", err)
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		h.rewriteUntilDone(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}
