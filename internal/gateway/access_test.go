package gateway

import (
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
)

func TestRequestInProgressEndsOnlyWithItsToken(t *testing.T) {
	for name, isTokenReplaced := range map[string]bool{"replaced token": true, "replaced caller": false} {
		t.Run(name, func(t *testing.T) {
			tokenPath := filepath.Join(t.TempDir(), "token")
			g := require.Value(openGateway(t.Context(), Options{ProfilePath: submissiontest.StartCluster(t).WriteProfile(), TokenPath: tokenPath, Timeout: time.Minute}))
			t.Cleanup(g.closeClient)
			request := httptest.NewRequest(http.MethodGet, "http://localhost/", nil)
			request.Header.Set("Authorization", "Bearer "+string(require.Value(os.ReadFile(tokenPath))))
			from, _ := g.authenticateCaller(request)
			if isTokenReplaced {
				require.NoError(t, os.Remove(tokenPath))
			} else {
				// A new profile has this effect on every caller.
				previous := g.identities.Load()
				g.identities.Store(&identitySet{openedProfile: previous.openedProfile})
				from.revoke()
			}
			require.NoError(t, g.reloaders[0].reload())

			recorder := httptest.NewRecorder()
			waitForLedger := route{method: http.MethodGet, handle: func(e *exchange) error {
				timeout := 10 * time.Second
				if !isTokenReplaced {
					timeout = 100 * time.Millisecond
				}
				select {
				case <-e.ctx.Done():
					return e.ctx.Err()
				case <-time.After(timeout):
					_, err := io.WriteString(e.writer, "a later record")
					return err
				}
			}}
			g.dispatchMethod([]route{waitForLedger}, recorder, request.WithContext(context.WithValue(t.Context(), callerKey{}, from)))
			if expected := map[bool]int{true: http.StatusUnauthorized, false: http.StatusOK}[isTokenReplaced]; recorder.Code != expected {
				t.Errorf("the response is %d %s, expected %d", recorder.Code, recorder.Body, expected)
			}
		})
	}
}

func TestFailedReloadIsRepeatedAndLoggedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokenPath := filepath.Join(t.TempDir(), "absent", "token")
		r := &reloader{subject: "tokens", load: func(watch func(string) string) error {
			_, err := loadOrCreateToken(tokenPath, watch)
			return err
		}}
		var output strings.Builder
		signals := make(chan os.Signal, 1)
		signals <- os.Interrupt
		ctx, cancel := context.WithCancel(t.Context())
		go (&gateway{reloaders: []*reloader{r}}).watchFiles(ctx, signals, log.New(&output, "", 0))
		time.Sleep(10*time.Second + time.Millisecond)
		require.NoError(t, os.Mkdir(filepath.Dir(tokenPath), 0o700))
		time.Sleep(time.Second)
		cancel()
		synctest.Wait()
		if lines := strings.Split(strings.TrimSpace(output.String()), "\n"); len(lines) != 2 || lines[1] != "reloaded the tokens" {
			t.Errorf("the log is %q, expected one failure and one reload", lines)
		}
	})
}
