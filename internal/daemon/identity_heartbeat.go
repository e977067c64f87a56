package daemon

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
)

// A killed orderer does not replace its identity file, so a copy from the same run has the same one. The heartbeat file shows
// whether such a copy was written back. It holds the identity file's change time, which no program can set, and a running orderer
// rewrites it periodically, so that its own modification time and change time are equal:
//
//   - A tool that rewrites every file gives the identity file another change time.
//   - A tool that skips unchanged files replaces the heartbeat file, or restores its modification time. The two times then differ.
//   - If it does neither, the file's content is much older than its modification time, which each rewrite also stores.
//
// The file has no effect once the identity file is replaced. See docs/internals/voter-recovery.md, "Copied files".

const heartbeatFileName = "HEARTBEAT"

const (
	// heartbeatPeriod is the resolution with which rsync compares modification times.
	heartbeatPeriod = time.Second
	// A power loss can keep the file's times and lose its content since the last sync. maxHeartbeatLagSeconds exceeds that interval.
	heartbeatsPerSync      = 30
	maxHeartbeatLagSeconds = 120
)

func readFileStatus(path string) (status unix.Stat_t, _ error) {
	if err := unix.Stat(path, &status); err != nil {
		return status, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return status, nil
}

// describeRun returns the content of the identity file in directory, and the lines that file must keep: the identity file's change time and its own identity.
func describeRun(directory string, file *os.File) (identity, constantLines string, _ error) {
	path := filepath.Join(directory, IdentityFileName)
	content, readErr := os.ReadFile(path)
	status, statusErr := readFileStatus(path)
	ownIdentity, err := readFileIdentity(file)
	return string(content), fmt.Sprintln(status.Ctim.Sec, status.Ctim.Nsec) + ownIdentity, errors.Join(readErr, statusErr, err)
}

// hasCrashed reports whether the last run in directory has not stopped in order, and no other has started.
func hasCrashed(directory string) bool {
	recorded, heartbeatErr := os.ReadFile(filepath.Join(directory, heartbeatFileName))
	identity, identityErr := os.ReadFile(filepath.Join(directory, IdentityFileName))
	return heartbeatErr == nil && identityErr == nil && bytes.HasPrefix(recorded, identity)
}

// isOverwrittenDirectory reports whether another program has written to directory since the start of a run that has not stopped in order.
// directory has a valid identity file. The run has written the files with inPlaceNames like the heartbeat file, and nothing has since.
func isOverwrittenDirectory(directory string, inPlaceNames ...string) (bool, error) {
	file, err := os.Open(filepath.Join(directory, heartbeatFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }()
	recorded, readErr := io.ReadAll(file)
	identity, constantLines, runErr := describeRun(directory, file)
	status, err := readFileStatus(file.Name())
	if err = errors.Join(readErr, runErr, err); err != nil {
		return false, err
	}
	remainder, isOfLastRun := strings.CutPrefix(string(recorded), identity)
	timeLine, isUnchanged := strings.CutPrefix(remainder, constantLines)
	// A crash during createHeartbeat leaves no time.
	seconds, parseErr := strconv.ParseInt(strings.TrimSpace(timeLine), 10, 64)
	isOutdated := parseErr == nil && status.Mtim.Sec-seconds > maxHeartbeatLagSeconds
	return isOfLastRun && (!isUnchanged || isOutdated || slices.ContainsFunc(append(inPlaceNames, heartbeatFileName), func(name string) bool {
		status, err := readFileStatus(filepath.Join(directory, name))
		return err == nil && status.Ctim != status.Mtim
	})), nil
}

// recordOverwrittenStore must precede each opening of the store in directory, which writes its files again. A copy from after the
// last heartbeat lacks a vote only if one of the files that every sync changes was written back, so their times show it too.
func recordOverwrittenStore(directory string) error {
	if durable.IsAbsent(filepath.Join(directory, IdentityFileName)) {
		return nil
	}
	isOverwritten, err := isOverwrittenDirectory(directory, pebblekv.ListSyncedFileNames()...)
	if isOverwritten {
		return invalidateStoreIdentity(directory)
	}
	return err
}

// heartbeat is the heartbeat file of a running orderer.
type heartbeat struct {
	file *os.File
	// prefix precedes the time.
	prefix string
}

// createHeartbeat writes the file in place, since a rename would advance only its change time.
func createHeartbeat(directory string) (*heartbeat, error) {
	file, err := os.OpenFile(filepath.Join(directory, heartbeatFileName), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	identity, constantLines, err := describeRun(directory, file)
	h := &heartbeat{file, identity + constantLines}
	if err = errors.Join(err, durable.SyncPath(filepath.Join(directory, IdentityFileName))); err == nil {
		err = errors.Join(h.rewriteFile(), file.Sync(), durable.SyncPath(directory))
	}
	if err == nil {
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

// rewriteFile takes the time from a first write, since the file system's clock may not be this machine's.
func (h *heartbeat) rewriteFile() error {
	if _, err := h.file.WriteAt([]byte(h.prefix), 0); err != nil {
		return err
	}
	info, err := h.file.Stat()
	if err == nil {
		err = h.writeTime(info.ModTime())
	}
	return err
}

func (h *heartbeat) writeTime(modification time.Time) error {
	_, err := h.file.WriteAt(fmt.Appendf(nil, "%020d\n", modification.Unix()), int64(len(h.prefix)))
	return err
}

// rewriteUntilDone closes the file once ctx is done. It ignores a failed write, which at worst causes a needless recovery after a crash.
func (h *heartbeat) rewriteUntilDone(ctx context.Context) {
	ticker := time.NewTicker(heartbeatPeriod)
	defer ticker.Stop()
	defer func() { _ = h.file.Close() }()
	for count := 1; ; count++ {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if h.rewriteFile() == nil && count%heartbeatsPerSync == 0 {
				_ = h.file.Sync()
			}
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
