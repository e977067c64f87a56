package gateway

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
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
				g.identities.Store(&identitySet{openedProfile: previous.openedProfile, usersFile: previous.usersFile})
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
		r := &reloader{subject: "tokens", load: func(watch watchFunc) error {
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

// reloadFixture is a gateway with the users ana and ben, whose files are in directory.
type reloadFixture struct {
	*gateway
	*testing.T
	consortium *transporttest.Consortium
	directory  string
}

func newReloadFixture(t *testing.T) *reloadFixture {
	f := &reloadFixture{T: t, consortium: transporttest.NewConsortium(t), directory: t.TempDir()}
	f.saveProfile("*:lot/")
	f.writeFile("users.yaml", "users: {ana: {roles: []}, ben: {roles: []}}")
	f.gateway = require.Value(openGateway(t.Context(), Options{
		ProfilePath: f.getPath("profile.json"), TokenPath: f.getPath("gateway.token"), UsersPath: f.getPath("users.yaml"), Timeout: time.Minute,
	}))
	t.Cleanup(f.closeClient)
	return f
}

func (f *reloadFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *reloadFixture) writeFile(name, content string) {
	require.NoError(f.T, os.WriteFile(f.getPath(name), []byte(content), 0o600))
}

// saveProfile issues a profile with a new key.
func (f *reloadFixture) saveProfile(readable string) {
	spec := provision.ClientSpec{Name: "portal", ServesUsers: true, Readable: []string{readable}}
	require.NoError(f.T, config.SaveClientProfile(f.getPath("profile.json"), f.consortium.BuildProfileOfClient(f.T, transporttest.Maker.Company, spec)))
}

func (f *reloadFixture) readAuthorization(name string) string {
	return "Bearer " + string(require.Value(os.ReadFile(f.getPath(name+".token"))))
}

func TestRequestInProgressEndsUnderNarrowerProfile(t *testing.T) {
	for readable, expectsEnd := range map[string]bool{"*:lot/": false, "*:lot/7": true} {
		f := newReloadFixture(t)
		authorization := f.readAuthorization("gateway")
		from, _ := f.authenticateToken(t.Context(), authorization)
		f.saveProfile(readable)
		require.NoError(t, f.reloaders[0].reload())
		// The first wait ends with the replaced caller, and the second with the request.
		ctx := &countingContext{Context: t.Context(), maxWaitCount: 1}
		if denial := f.watchAccess(ctx, from, authorization); (denial != nil) != expectsEnd {
			t.Errorf("under a profile for %q, the request has the problem %v", readable, denial)
		}
	}
}

// countingContext is done from the first call of Done after maxWaitCount others.
type countingContext struct {
	context.Context
	maxWaitCount int
}

func (c *countingContext) Done() <-chan struct{} {
	done := make(chan struct{})
	if c.maxWaitCount--; c.maxWaitCount < 0 {
		close(done)
	}
	return done
}

func TestInvalidFileDelaysNoWithdrawal(t *testing.T) {
	for _, name := range []string{"gateway.token", "ben.token", "profile.json", "users.yaml"} {
		for _, isPipe := range []bool{false, true} {
			f := newReloadFixture(t)
			withdrawn, kept := f.readAuthorization("ana"), []string{f.readAuthorization("ben"), f.readAuthorization("gateway")}
			if f.writeFile(name, "{"); isPipe {
				require.NoError(t, errors.Join(os.Remove(f.getPath(name)), syscall.Mkfifo(f.getPath(name), 0o600)))
			}
			require.NoError(t, os.Remove(f.getPath("ana.token")))
			if err := f.reloaders[0].reload(); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("with an invalid %s, the reload has the error %v", name, err)
			}
			if _, denial := f.authenticateToken(t.Context(), withdrawn); denial == nil {
				t.Errorf("with an invalid %s, a deleted token is accepted", name)
			}
			for _, authorization := range kept {
				if _, denial := f.authenticateToken(t.Context(), authorization); denial != nil {
					t.Errorf("with an invalid %s, an earlier token has the problem %v", name, denial)
				}
			}
		}
	}
}

func TestRoleThatTheProfileLacksDelaysNoWithdrawal(t *testing.T) {
	f := newReloadFixture(t)
	deleted, removed, kept := f.readAuthorization("ana"), f.readAuthorization("ben"), f.readAuthorization("gateway")
	f.writeFile("users.yaml", "{roles: {nurse: {read: ['*:lot/']}}, users: {ana: {roles: [nurse]}}}")
	require.NoError(t, os.Remove(f.getPath("ana.token")))
	if err := f.reloaders[0].reload(); err == nil || !strings.Contains(err.Error(), "nurse") {
		t.Errorf("the reload has the error %v, expected one about the role", err)
	}
	for index, authorization := range []string{deleted, removed, kept, f.readAuthorization("ana")} {
		if _, denial := f.authenticateToken(t.Context(), authorization); (denial != nil) != (index < 2) {
			t.Errorf("token %d has the problem %v", index, denial)
		}
	}
}

func TestWithdrawnTokenStaysInvalidAfterFailedReloads(t *testing.T) {
	const unknownRole = "roles: {nurse: {read: ['*:lot/']}}, "
	for name, withdraw := range map[string]func(*reloadFixture){
		"deleted directory": func(f *reloadFixture) { require.NoError(t, os.RemoveAll(f.getPath("tokens"))) },
		"invalid new file": func(f *reloadFixture) {
			f.writeFile("invalid.token", "{")
			f.writeFile("users.yaml", "users: {ana: {roles: [], token_file: invalid.token}}")
		},
		"removal beside an unknown role":  func(f *reloadFixture) { f.writeFile("users.yaml", "{"+unknownRole+"users: {ben: {roles: []}}}") },
		"new file beside an unknown role": func(f *reloadFixture) { f.writeFile("users.yaml", "{"+unknownRole+"users: {ana: {roles: []}}}") },
	} {
		f := newReloadFixture(t)
		require.NoError(t, os.Mkdir(f.getPath("tokens"), 0o700))
		f.writeFile("users.yaml", "users: {ana: {roles: [], token_file: tokens/ana.token}}")
		require.NoError(t, f.reloaders[0].reload())
		withdrawn := f.readAuthorization("tokens/ana")
		withdraw(f)
		for _, step := range []string{"the withdrawal", "a later syntax error"} {
			err := f.reloaders[0].reload()
			if _, denial := f.authenticateToken(t.Context(), withdrawn); denial == nil || err == nil {
				t.Errorf("%s: after %s, the reload has the error %v, and the token the problem %v", name, step, err, denial)
			}
			f.writeFile("users.yaml", "{")
		}
	}
}

func TestSharedTokenIsRefusedAndDelaysNoWithdrawal(t *testing.T) {
	f := newReloadFixture(t)
	withdrawn, shared := f.readAuthorization("ana"), f.readAuthorization("gateway")
	f.writeFile("ben.token", string(require.Value(os.ReadFile(f.getPath("gateway.token")))))
	require.NoError(t, os.Remove(f.getPath("ana.token")))
	if err := f.reloaders[0].reload(); err == nil || !strings.Contains(err.Error(), "ben.token") {
		t.Errorf("the reload has the error %v, expected one that names ben.token", err)
	}
	for authorization, isValid := range map[string]bool{withdrawn: false, shared: false, f.readAuthorization("ana"): true} {
		if _, denial := f.authenticateToken(t.Context(), authorization); (denial == nil) != isValid {
			t.Errorf("a token has the problem %v, and isValid is %t", denial, isValid)
		}
	}
}

// If the token stayed valid, the user who is handed that file would have all of the profile's rights.
func TestGatewayTokenIsRefusedWhileItsFileIsAUsers(t *testing.T) {
	f := newReloadFixture(t)
	authorization := f.readAuthorization("gateway")
	for _, tokenName := range []string{"gateway", "other"} {
		f.writeFile("users.yaml", "users: {gateway: {roles: [], token_file: "+tokenName+".token}}")
		err := f.reloaders[0].reload()
		if _, denial := f.authenticateToken(t.Context(), authorization); (denial != nil) != (tokenName == "gateway") || (err != nil) != (denial != nil) {
			t.Errorf("with %s.token, the reload has the error %v, and the gateway's token the problem %v", tokenName, err, denial)
		}
	}
}

func TestWriteThatLosesItsRightsNamesThatCause(t *testing.T) {
	cluster, tokenPath := submissiontest.StartCluster(t), filepath.Join(t.TempDir(), "token")
	var isSent atomic.Bool
	cluster.Intercept = func(opened *submission.Opened) wire.Reason {
		if opened.Transactions[0].IsReadOnly() {
			return wire.Reason_REASON_UNSPECIFIED
		}
		isSent.Store(true)
		return wire.Reason_REASON_BLOCK_STEPS_EXHAUSTED // The SDK repeats the transaction.
	}
	g := require.Value(openGateway(t.Context(), Options{ProfilePath: cluster.WriteProfile(), TokenPath: tokenPath, Timeout: time.Hour}))
	t.Cleanup(g.closeClient)
	responses := make(chan *httptest.ResponseRecorder)
	go func() { responses <- postBody(g, strings.NewReader(`[{"op":"put","key":"{t}","value":"v"}]`)) }()
	transporttest.WaitUntil(t, "the transaction is sent", isSent.Load)
	require.NoError(t, os.Remove(tokenPath))
	require.NoError(t, g.reloaders[0].reload())
	response := <-responses
	if body := response.Body.String(); response.Code != http.StatusGatewayTimeout || !strings.Contains(body, "Bearer TOKEN") || strings.Contains(body, "timeout") {
		t.Errorf("the write got %s, expected status 504 with the loss of its token as the cause", body)
	}
}
