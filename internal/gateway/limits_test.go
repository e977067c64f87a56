package gateway

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/pagebudget"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
)

// resolveEndpoint opens no socket.
func TestOnlyLoopbackServesPlainHTTP(t *testing.T) {
	for address, isAccepted := range map[string]bool{"127.0.0.1:0": true, "[::1]:0": true, ":0": false, "0.0.0.0:0": false, "[::]:0": false, "192.0.2.1:0": false} {
		if _, err := (&Options{Address: address}).resolveEndpoint(); (err == nil) != isAccepted {
			t.Errorf("address %s: error %v, expected acceptance %t", address, err, isAccepted)
		}
	}
}

// deadlineRecorder is a reader that accepts nothing once isBlocked is set.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline  time.Time
	isBlocked atomic.Bool
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func (r *deadlineRecorder) Write(data []byte) (int, error) {
	if r.isBlocked.Load() {
		time.Sleep(time.Until(r.deadline))
		return 0, os.ErrDeadlineExceeded
	}
	return r.ResponseRecorder.Write(data)
}

func TestExhaustedLimitsRejectAndRecover(t *testing.T) {
	g, err := openGateway(t.Context(), Options{
		ProfilePath: submissiontest.StartCluster(t).WriteProfile(), TokenPath: filepath.Join(t.TempDir(), "token"), Timeout: time.Millisecond,
	})
	require.NoError(t, err)
	defer g.closeClient()
	for _, test := range []struct {
		method, target, body string
		limit                *pagebudget.Budget
		size                 int64
	}{
		{http.MethodPost, "transactions", strings.Repeat("invalid", bodyChunkBytes), g.byteBudget, maxHeldBytes},
		{http.MethodGet, "records?cursor=invalid", "", g.fetchSlots, maxGroupFetchCount},
	} {
		for _, expectedStatus := range []int{http.StatusTooManyRequests, http.StatusBadRequest} {
			if test.limit.GetUsed() != 0 {
				t.Fatalf("%s has not released its share", test.target)
			}
			holder := holdShare(t, test.limit, waitGroup{collection: "maker", isRead: true}, test.size)
			if expectedStatus != http.StatusTooManyRequests {
				holder.Release()
				g.timeout = time.Minute
			}
			request := httptest.NewRequest(test.method, "/v1/collections/maker/"+test.target, strings.NewReader(test.body))
			if test.body != "" {
				request.ContentLength = -1
			}
			recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
			if g.buildOwnerHandler().ServeHTTP(recorder, request); recorder.Code != expectedStatus {
				t.Errorf("%s: got %d %s, expected %d", test.target, recorder.Code, recorder.Body, expectedStatus)
			}
			if expectedStatus == http.StatusTooManyRequests {
				holder.Release()
			}
		}
		if g.timeout = time.Millisecond; test.limit.GetUsed() != 0 {
			t.Fatalf("%s has not released its share", test.target)
		}
	}
}

func TestStreamIsBoundedAndKeptAlive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		g := newGateway(t.Context(), 0)
		g.streamSlots = pagebudget.NewBudget(1, 1)
		e := g.newExchange(newTestCaller(t), recorder, httptest.NewRequest(http.MethodGet, "/", nil))
		output := require.Value(e.openStream("text/plain", "-"))
		if _, err := e.openStream("text/plain", ""); err == nil {
			t.Error("a stream opened past the limit")
		}
		require.Value(output.Write([]byte("data")))
		time.Sleep(2*keepAliveInterval + 2*flushDelay)
		output.mutex.Lock()
		if body := recorder.Body.String(); body != "data--" {
			t.Errorf("the reader got %q, expected data and two keep-alives", body)
		}
		// A goroutine that waits for the mutex would stop the test's clock.
		output.isFlushScheduled = true
		output.timer.Reset(time.Hour)
		output.mutex.Unlock()

		recorder.isBlocked.Store(true)
		startedAt, acceptedCount := time.Now(), 0
		var err error
		for ; err == nil && acceptedCount <= 2*writeChunkBytes; acceptedCount++ {
			_, err = output.Write([]byte{0})
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || acceptedCount > writeChunkBytes+1 || time.Since(startedAt) != writeTimeout {
			t.Errorf("a blocked stream took %d bytes, and ended after %s with %v", acceptedCount, time.Since(startedAt), err)
		}
		output.close()
		require.Value(e.openStream("text/plain", "")).close()
	})
}
