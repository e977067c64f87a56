package updater

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/net/netutil"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/unixsocket"
)

const (
	requestTimeout     = 10 * time.Second
	maxConnectionCount = 16
)

// The errors after which a caller starts over.
var (
	errBusy        = errors.New("the updater is receiving or applying an update")
	errNotReceived = errors.New("the updater has not received this update")
)

type server struct {
	// ctx ends with the service. An attempt uses it, and so outlasts its request.
	ctx    context.Context
	logger *slog.Logger
	// spoolMutex is held during an upload or an attempt, and guards the spool's files and counters.
	spoolMutex sync.Mutex
	spool      spool

	attemptMutex sync.Mutex
	// attemptID is the update of the last call of update.Apply, which attempt describes.
	attemptID string
	attempt   Progress
}

// Run serves the node at configPath until ctx is done. The members of the process's group can connect.
func Run(ctx context.Context, configPath string, logger *slog.Logger) error {
	if _, err := config.ReadNodeConfig(configPath); err != nil {
		return err
	}
	s := &server{ctx: ctx, logger: logger, spool: spool{configPath: configPath}}
	if err := s.spool.createDirectory(); err != nil {
		return err
	}
	socketPath := daemon.GetUpdaterSocketPath(configPath)
	listener, err := unixsocket.Listen(socketPath)
	if err != nil {
		return fmt.Errorf("listen on %s: %w", socketPath, err)
	}
	if err := os.Chmod(socketPath, 0o660); err != nil {
		return errors.Join(err, listener.Close())
	}
	mux := http.NewServeMux()
	mux.Handle("GET "+statePath, newHandler(s.serveState))
	mux.Handle("GET "+keysPath, newHandler(s.serveKeyBackup))
	mux.Handle("GET "+updatesPath+"{id}", newHandler(s.serveProgress))
	mux.Handle("PUT "+updatesPath+"{id}/{path...}", newHandler(s.receiveFile))
	mux.Handle("POST "+updatesPath+"{id}", newHandler(s.startAttempt))
	httpServer := &http.Server{Handler: mux, ReadTimeout: requestTimeout}
	defer context.AfterFunc(ctx, func() { _ = httpServer.Close() })()
	logger.Info("listening", "socket", socketPath)
	err = httpServer.Serve(netutil.LimitListener(listener, maxConnectionCount))
	s.spoolMutex.Lock() // Waits for the last attempt.
	defer s.spoolMutex.Unlock()
	if errors.Is(err, http.ErrServerClosed) {
		return os.Remove(socketPath)
	}
	return err
}

// transientError is a failure that a repetition of the request may not have.
type transientError struct{ error }

func newHandler(serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		err := serve(writer, request)
		if _, isTransient := errors.AsType[transientError](err); isTransient || errors.Is(err, errBusy) || errors.Is(err, errNotReceived) {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		} else if err != nil {
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		}
	}
}

func (s *server) serveState(writer http.ResponseWriter, request *http.Request) error {
	ctx, cancel := context.WithTimeout(request.Context(), requestTimeout)
	defer cancel()
	content, err := nodestate.EncodeCurrent(ctx, s.spool.configPath)
	if err != nil {
		return transientError{err}
	}
	_, err = writer.Write(content)
	return err
}

func (s *server) serveKeyBackup(writer http.ResponseWriter, _ *http.Request) error {
	publicKeyPath := filepath.Join(filepath.Dir(s.spool.configPath), RecoveryKeyName)
	if durable.IsAbsent(publicKeyPath) {
		return nil
	}
	content, err := keybackup.EncryptNodeKeys(s.spool.configPath, publicKeyPath)
	if err == nil {
		_, err = writer.Write(content)
	}
	return err
}

func (s *server) serveProgress(writer http.ResponseWriter, request *http.Request) (err error) {
	var progress Progress
	// The lock keeps an attempt from starting between the two observations.
	s.attemptMutex.Lock()
	if s.attemptID == request.PathValue("id") {
		progress = s.attempt
	}
	if progress.Phase != PhaseApplying {
		progress.Phase, err = s.spool.readPhase(request.PathValue("id"))
	}
	s.attemptMutex.Unlock()
	if err != nil {
		return err
	}
	return json.NewEncoder(writer).Encode(progress)
}

func (s *server) setAttempt(id string, attempt Progress) {
	s.attemptMutex.Lock()
	defer s.attemptMutex.Unlock()
	s.attemptID, s.attempt = id, attempt
}

func (s *server) receiveFile(writer http.ResponseWriter, request *http.Request) error {
	if !s.spoolMutex.TryLock() {
		return errBusy
	}
	defer s.spoolMutex.Unlock()
	id, path := request.PathValue("id"), request.PathValue("path")
	allowedBytes := min(request.ContentLength, max(s.spool.remainingBytes, envelope.MaxFileBytes))
	if err := http.NewResponseController(writer).SetReadDeadline(time.Now().Add(computeUploadTimeout(allowedBytes))); err != nil {
		return err
	}
	if path != envelope.FileName {
		return s.spool.storeRecords(id, path, request.ContentLength, request.Body)
	}
	encoded, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, envelope.MaxFileBytes))
	if err == nil {
		err = s.spool.storeEnvelope(id, encoded)
	}
	if err != nil {
		s.logger.Warn("refused an update", "cause", err)
		return err
	}
	s.setAttempt("", Progress{})
	return nil
}

func (s *server) startAttempt(_ http.ResponseWriter, request *http.Request) error {
	id := request.PathValue("id")
	timeout, err := time.ParseDuration(request.URL.Query().Get("timeout"))
	if err != nil || timeout <= 0 || timeout > MaxTimeout {
		return fmt.Errorf("timeout is not a positive duration of at most %s", MaxTimeout)
	}
	if !s.spoolMutex.TryLock() {
		return errBusy
	}
	phase, err := s.spool.readPhase(id)
	if err == nil && phase == PhaseNotApplied && id != s.spool.receivedID {
		err = errNotReceived
	}
	if err != nil || phase == PhaseApplied {
		s.spoolMutex.Unlock()
		return err
	}
	s.spool.receivedID = ""
	s.setAttempt(id, Progress{Phase: PhaseApplying})
	go func() {
		result := s.applyUpdate(id, timeout)
		// A caller that sees the result finds the spool free.
		s.attemptMutex.Lock()
		defer s.attemptMutex.Unlock()
		s.attempt = result
		s.spoolMutex.Unlock()
	}()
	return nil
}

// applyUpdate returns a Progress without a phase.
func (s *server) applyUpdate(id string, timeout time.Duration) Progress {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	outcome, err := update.Apply(ctx, s.spool.configPath, s.spool.getPath(id))
	if err == nil {
		s.logger.Info("applied an update", "id", id, "outcome", outcome)
		return Progress{Outcome: string(outcome)}
	}
	// A refused update must not occupy the node's disk.
	if phase, phaseErr := s.spool.readPhase(id); phaseErr == nil && phase == PhaseNotApplied {
		err = errors.Join(err, s.spool.removeUpdates())
	}
	s.logger.Error("an update failed", "id", id, "cause", err)
	return Progress{Error: err.Error()}
}
