package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"pinegate.example/cordon/internal/backup"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/votelog"
)

// backupPath is the request on the administration socket that returns the result of backup.WriteStream.
const backupPath = "/backup-stream"

// getStoreCopyPath returns the directory that holds a copy while it is sent. It is inside the data directory, where hard links work.
func getStoreCopyPath(dataDirectory string) string { return filepath.Join(dataDirectory, "backup") }

var errDamagedStore = errors.New("the previous backup is kept; repeat the command once the node has repaired its store, or use another node")

// backupServer serves one backup of a running node's store at a time.
type backupServer struct {
	mutex      sync.Mutex
	store      *pebblekv.Store
	configPath string
	// records is the store of an executor's current machine.
	records *atomic.Pointer[records.Store]
	erasure *erasureLimit
	// reportDamage makes the node repair its store.
	reportDamage func(cause error)
}

// ServeHTTP implements http.Handler.
func (s *backupServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	// The server of a killed command may not have noticed its end yet.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c, err := loadConfiguration(s.configPath)
	var status *host.Status
	if err == nil {
		status, err = host.FetchStatus(request.Context(), c.config.AdminSocket)
	}
	if err == nil && s.records.Load() == nil && ledger.NodeID(c.config.Node).Role() == ledger.RoleExecutor {
		err = errors.New("the executor has not opened its records yet")
	}
	if err == nil {
		s.erasure.setLimit(&status.Status)
		defer s.erasure.removeLimit()
		stream := idleTimeoutStream{request.Body, writer}
		err = c.useStoreCopy(s.store, &runningNode{&status.Status, s.records.Load()}, func(source backup.Source) error {
			// After any other failure the stream is short, which its reader reports.
			if err := backup.WriteStream(stream, stream, source); errors.Is(err, errDamagedStore) {
				return err
			}
			return nil
		})
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
	}
	if errors.Is(err, errDamagedStore) {
		_ = http.NewResponseController(writer).Flush() // The repair closes the connection.
		s.reportDamage(err)
	}
}

// useStoreCopy calls use with a consistent copy of store. running is nil for a stopped node.
func (c configuration) useStoreCopy(store *pebblekv.Store, running *runningNode, use func(backup.Source) error) error {
	path := getStoreCopyPath(c.config.DataDirectory)
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(path) }() // The next start removes a leftover.
	report, err := c.buildReport(store, running, func() error { return markDamage(store.WriteBackup(path)) })
	if err != nil {
		return err
	}
	return use(backup.Source{
		Path: path, Report: report,
		CheckFiles: func(contents map[string]*io.SectionReader, isChanged func(string) bool) error {
			return markDamage(checkStoreCopy(ledger.NodeID(c.config.Node), contents, isChanged))
		},
		CopyFile: func(output io.Writer, name string, byteCount int64) error {
			return copyStoreFile(output, store, filepath.Join(path, name), byteCount)
		},
	})
}

// markDamage adds errDamagedStore to an error that reports corruption.
func markDamage(err error) error {
	if errors.Is(err, kv.ErrCorrupt) {
		return fmt.Errorf("%w; %w", err, errDamagedStore)
	}
	return err
}

func copyStoreFile(output io.Writer, store *pebblekv.Store, path string, byteCount int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	copiedBytes, err := io.CopyN(output, file, byteCount)
	var rest bytes.Buffer
	if files.IsDiskDamage(err) && votelog.CopySegmentAroundGaps(&rest, store, filepath.Base(path), copiedBytes) {
		// No record refers to the bytes after the last intact body.
		padded := make([]byte, byteCount-copiedBytes)
		copy(padded, rest.Bytes())
		_, err = output.Write(padded)
	}
	return err
}
