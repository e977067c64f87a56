package daemon

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/votelog"
)

// backupPath is the request on the administration socket that returns a ZIP archive of the store.
const backupPath = "/backup"

// backupServer serves one backup of a store at a time.
type backupServer struct {
	mutex sync.Mutex
	store *pebblekv.Store
	// directory holds the copy while it is sent. It is inside the data directory, where hard links work.
	directory string
	// owner is the archive's comment.
	owner string
}

// ServeHTTP implements http.Handler.
func (s *backupServer) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	if !s.mutex.TryLock() {
		http.Error(writer, "another backup is running", http.StatusConflict)
		return
	}
	defer s.mutex.Unlock()
	defer func() { _ = os.RemoveAll(s.directory) }() // The next start removes a leftover.
	if err := s.store.WriteBackup(s.directory); err != nil {
		http.Error(writer, err.Error(), http.StatusInternalServerError)
		return
	}
	// After a failure the archive lacks its central directory, so no reader accepts it.
	_ = s.writeArchive(zip.NewWriter(writer))
}

func (s *backupServer) writeArchive(archive *zip.Writer) error {
	entries, err := os.ReadDir(s.directory)
	if err = errors.Join(err, archive.SetComment(s.owner)); err != nil {
		return err
	}
	for _, entry := range entries {
		// Tables are compressed already.
		member, err := archive.CreateHeader(&zip.FileHeader{Name: entry.Name(), Method: zip.Store})
		if err != nil {
			return err
		}
		file, err := os.Open(filepath.Join(s.directory, entry.Name()))
		if err != nil {
			return err
		}
		copiedBytes, err := io.Copy(member, file)
		if files.IsDiskDamage(err) && votelog.CopySegmentAroundGaps(member, s.store, entry.Name(), copiedBytes) {
			err = nil
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return archive.Close()
}

// FetchBackup writes a backup of the running node at configPath to outputPath, which must not exist.
func FetchBackup(ctx context.Context, configPath, outputPath string) (err error) {
	nodeConfig, err := config.LoadNodeConfig(configPath)
	if err != nil {
		return err
	}
	if ledger.NodeID(nodeConfig.Node).Role() == ledger.RoleFilter {
		return errors.New("a filter has no store to back up")
	}
	return durable.CreateFileWith(outputPath, func(file *os.File) error {
		return downloadBackup(ctx, nodeConfig.AdminSocket, file)
	})
}

func downloadBackup(ctx context.Context, socketPath string, file *os.File) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://node"+backupPath, nil)
	if err != nil {
		return err
	}
	response, err := host.NewAdminClient(socketPath).Do(request)
	if err != nil {
		return fmt.Errorf("the node must be running: %w", err)
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		cause, _ := io.ReadAll(response.Body)
		return fmt.Errorf("the node made no backup: %s", bytes.TrimSpace(cause))
	}
	size, err := io.Copy(file, response.Body)
	if err == nil {
		_, err = zip.NewReader(file, size)
	}
	if err != nil {
		return fmt.Errorf("the backup ended after %d bytes: %w", size, err)
	}
	return nil
}
