package daemon

import (
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"pinegate.example/cordon/internal/node"
)

// The copy that a backup reads links every file of the store, and so keeps values that the store has since erased.

// backupIdleTimeout ends a backup whose command makes no progress, as on a hung mount.
var backupIdleTimeout = 10 * time.Minute

// erasureLimit holds the reported erased positions at those of the store's copy while that exists.
type erasureLimit struct {
	positionByCollection atomic.Pointer[map[string]uint64]
}

// setLimit precedes the copy, and takes an earlier status.
func (l *erasureLimit) setLimit(status *node.Status) {
	positions := map[string]uint64{}
	for _, collection := range status.Collections {
		positions[collection.Name] = collection.ErasedPosition
	}
	l.positionByCollection.Store(&positions)
}

func (l *erasureLimit) removeLimit() { l.positionByCollection.Store(nil) }

func (l *erasureLimit) applyLimit(status *node.Status) {
	if positions := l.positionByCollection.Load(); positions != nil {
		for index := range status.Collections {
			collection := &status.Collections[index]
			collection.ErasedPosition = min(collection.ErasedPosition, (*positions)[collection.Name])
		}
	}
}

// idleTimeoutStream is the body and the response of a request. Each read and write fails after backupIdleTimeout.
type idleTimeoutStream struct {
	body     io.Reader
	response http.ResponseWriter
}

func (s idleTimeoutStream) Read(buffer []byte) (int, error) {
	if err := http.NewResponseController(s.response).SetReadDeadline(time.Now().Add(backupIdleTimeout)); err != nil {
		return 0, err
	}
	return s.body.Read(buffer)
}

func (s idleTimeoutStream) Write(data []byte) (int, error) {
	if err := http.NewResponseController(s.response).SetWriteDeadline(time.Now().Add(backupIdleTimeout)); err != nil {
		return 0, err
	}
	return s.response.Write(data)
}
