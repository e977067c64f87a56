package gateway

import (
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// A paused node keeps its connections open and sends nothing.
func TestGatewayOutlastsSilenceOfEachTier(t *testing.T) {
	d := harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"maker"}, ShardCount: 1}))
	start := func(timeout string) *caller {
		return startCaller(t, d.GetClientProfilePath("maker", 0), filepath.Join(t.TempDir(), "token"), "--timeout", timeout)
	}
	c, longTimeout := start("1s"), start(harness.Timeout.String())
	waitForStatus := func(expectedStatus int, line, body string, headers ...string) {
		harness.WaitUntil(t, func() error {
			if actual := c.send(t, line, body, headers...); actual.status != expectedStatus {
				return fmt.Errorf("%s: got %d %s, expected %d", line, actual.status, actual.body, expectedStatus)
			}
			return nil
		})
	}
	feed := longTimeout.openFeed(t, "maker/feed?prefix=count")
	feed.expectEvent(t, "start", "")

	for index, role := range []ledger.Role{ledger.RoleOrderer, ledger.RoleFilter, ledger.RoleExecutor} {
		waitForStatus(http.StatusOK, "GET /readyz", "")
		nodes, keyHeader := d.SelectNodes(func(node local.Node) bool { return node.ID.Role() == role }), fmt.Sprint("Idempotency-Key: ", index)
		d.PauseNodes(nodes...)
		var requests errgroup.Group
		for line, body := range map[string]string{
			postTransaction: increment, "PUT maker/file?key=file": "content", "POST maker/loads?format=csv": "key,value\nloaded,1\n",
			"GET maker/record?key=count": "", "GET maker/records": "", "GET maker/history?key=count": "", "GET maker/changes": "", "GET maker/feed": "",
			"GET maker/outcome?idempotency_key=0": "", "GET maker/file?key=file": "", "GET maker/contracts": "",
			"POST maker/contracts/stock/evaluations?function=f": "{}", "GET maker/values?key=count": "",
		} {
			requests.Go(func() error {
				headers := []string{keyHeader}
				if line != postTransaction {
					headers = nil
				}
				if actual := c.send(t, line, body, headers...); !slices.Contains([]int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, actual.status) {
					return fmt.Errorf("%s with paused nodes of role %v: got %d %s, expected 503 or 504", line, role, actual.status, actual.body)
				}
				return nil
			})
		}
		require.NoError(t, requests.Wait())
		c.expect(t, http.StatusOK, "", "GET /healthz", "")
		waitForStatus(http.StatusServiceUnavailable, "GET /readyz", "")

		d.ResumeNodes(nodes...)
		waitForStatus(http.StatusOK, postTransaction, increment, keyHeader)
		feed.expectEvent(t, "", fmt.Sprintf(`"value":"%d"`, index+1))
	}
}
