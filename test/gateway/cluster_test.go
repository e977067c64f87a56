package gateway

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/test/harness"
)

const acceptLines = "Accept: application/x-ndjson"

// consortium has the names of the manual: the companies maker-a and supplier, and their collection all.
type consortium struct {
	*harness.Deployment
	maker, supplier *caller
}

func TestOnCluster(t *testing.T) {
	companies := []string{"maker-a", "supplier"}
	w := harness.NewWorkload(harness.Topology{Companies: companies, ShardCount: 2, SharedCollections: [][]string{companies}})
	w.Collections[len(companies)].Name = "all"
	c := &consortium{Deployment: harness.Start(t, w)}
	c.maker, c.supplier = c.startGateway(t, "maker-a"), c.startGateway(t, "supplier")
	t.Run("manual", c.testManual)
	t.Run("records", c.testRecords)
	t.Run("files", c.testFiles)
	t.Run("loads", c.testLoads)
	t.Run("pages", c.testPages)
	t.Run("dependency positions", c.testDependencyPositions)
	t.Run("contracts", c.testContracts)
	t.Run("expired credential", c.testExpiredCredential)
	t.Run("feed", c.testFeed)
	t.Run("reload", c.testReloadedProfileAndToken)
	t.Run("nginx", c.testBehindNginx)
	// The deployment's methods fail t, so the faults run in no subtest.
	c.testFeedThroughFailures(t)
}

func (c *consortium) startGateway(t *testing.T, company string) *caller {
	return startCaller(t, c.GetClientProfilePath(company, 0), filepath.Join(t.TempDir(), "token"), "--timeout", harness.Timeout.String())
}

func (c *caller) putRecord(t *testing.T, collection, key, value string) (position uint64) {
	t.Helper()
	answer := c.expect(t, 200, `"applied"`, "PUT "+collection+"/record?key="+url.QueryEscape(key), value)
	return decodeBody[clientjson.Outcome](t, answer.body).Position
}

func (c *consortium) testRecords(t *testing.T) {
	c.maker.expect(t, 200, `{"collections":["all","maker-a"],"company":"maker-a"}`, "GET /v1/collections", "")
	var everyByte []byte
	for value := range 256 {
		everyByte = append(everyByte, byte(value))
	}
	for key, value := range map[string]string{
		"..": "", "/a//../b/": "<script>", "a+b {c}%2F;&=#": "\r\n", strings.Repeat(string(everyByte), 4): strings.Repeat(string(everyByte), 1024),
	} {
		position, target := c.maker.putRecord(t, "all", key, value), "all/record?key="+url.QueryEscape(key)
		c.maker.expect(t, 200, `"applied"`, "DELETE "+target, "")
		c.supplier.expect(t, 404, "record_absent", "GET "+target, "")
		answer := c.supplier.expect(t, 200, "", fmt.Sprint("GET ", target, "&at=", position), "")
		if answer.body != value || answer.header.Get("Cordon-Record-Position") != fmt.Sprint(position) {
			t.Errorf("key %.20q: got %.20q with %v, expected %.20q at %d", key, answer.body, answer.header, value, position)
		}
	}
	c.maker.putRecord(t, "all", "binary/\xff", "\xfe")
	c.maker.expect(t, 200, `[{"key_base64":"YmluYXJ5L/8=","exists":true,"value_base64":"/g=="`, "GET all/records?prefix=binary/", "")
	c.maker.expect(t, 403, "role purger", "DELETE all/history?key=binary/a", "")
	c.maker.putRecord(t, "all", "binary/a", "lower")
	c.maker.expect(t, 200, `[{"key_base64":"YmluYXJ5L/8="`, "GET all/records?prefix=binary/&reverse=true", "")
	c.maker.expect(t, 200, `"values":[{"exists":false,"position":0},{"exists":true,"value_base64":"/g=="`, "GET all/values?key=none&key=binary/%FF", "")
	c.maker.expect(t, 200, `"values":[]`, "GET all/values", "")
	c.maker.expect(t, 400, "position_not_reached", "GET all/values?at=999999999", "")
	c.maker.expect(t, 200, `{"executions":[],`, "GET all/outcome?idempotency_key=none", "")
}

type page[T any] struct {
	Cursor string
	Items  []T
}

// readPages alternates between the two companies' gateways, and calls onPage after each page.
func readPages[T any](t *testing.T, c *consortium, target string, onPage func()) (items []T) {
	for index, cursor := 0, ""; index == 0 || cursor != ""; index++ {
		answer := []*caller{c.maker, c.supplier}[index%2].expect(t, 200, "", "GET "+target+"&limit=2&cursor="+cursor, "")
		decoded := decodeBody[page[T]](t, answer.body)
		if len(decoded.Items) > 2 {
			t.Fatalf("%s: %d items, expected at most 2", target, len(decoded.Items))
		}
		items, cursor = append(items, decoded.Items...), decoded.Cursor
		onPage()
	}
	return items
}

func (c *consortium) testPages(t *testing.T) {
	expected := []string{"0", "1", "2", "3", "4"}
	var lastPosition uint64
	for _, value := range expected {
		c.maker.putRecord(t, "all", "versioned", value)
		lastPosition = c.maker.putRecord(t, "all", "page/"+value, value)
	}
	var scanned, versions, changed []string
	// The writes between pages must not show.
	for _, record := range readPages[clientjson.Record](t, c, "all/records?prefix=page/", func() { c.maker.putRecord(t, "all", "page/4", "later") }) {
		scanned = append(scanned, *record.Text)
	}
	for _, version := range slices.Backward(readPages[clientjson.Version](t, c, "all/history?key=versioned", func() {})) {
		versions = append(versions, *version.Text)
	}
	for _, change := range readPages[clientjson.Change](t, c, fmt.Sprint("all/changes?prefix=page/&until=", lastPosition), func() {}) {
		changed = append(changed, *change.Writes[0].Text)
	}
	if !slices.Equal(scanned, expected) || !slices.Equal(versions, expected) || !slices.Equal(changed, expected) {
		t.Errorf("scan %v, history %v and changes %v, expected %v", scanned, versions, changed, expected)
	}
	c.maker.expect(t, 200, `"items":[]}`, "GET all/records?prefix=none", "")

	for target, expectedCount := range map[string]int{"all/records?prefix=page/": 5, "all/history?key=versioned&limit=3": 3, "all/records?prefix=none": 0} {
		if body := c.maker.expect(t, 200, "", "GET "+target, "", acceptLines).body; strings.Count(body, "\n") != expectedCount {
			t.Errorf("%s: got %s, expected %d lines", target, body, expectedCount)
		}
	}
	c.maker.expect(t, 400, "position_not_reached", "GET all/records?at=999999999", "", acceptLines)
}

func (c *consortium) testDependencyPositions(t *testing.T) {
	const read = `[{"op":"get","key":"partner","from":"all"}]`
	c.maker.expect(t, 400, `position_not_reached..."not_sent"`, "POST maker-a/transactions?after=all:999999999", read)
	// The wrong position has stalled nothing.
	position := c.supplier.putRecord(t, "all", "partner", "written")
	harness.WaitUntil(t, func() error {
		// On a loaded machine, the position can take longer to arrive than a query waits.
		answer := c.maker.send(t, fmt.Sprint("POST maker-a/transactions?disclose=dependency:all&after=all:", position), read)
		if strings.Contains(answer.body, "position_not_reached") {
			return fmt.Errorf("answer %s", answer.body)
		}
		if !strings.Contains(answer.body, `"value":"written"`) {
			t.Fatalf("answer %s, expected the partner's write", answer.body)
		}
		return nil
	})
}

func (c *consortium) testExpiredCredential(t *testing.T) {
	profilePath := filepath.Join(t.TempDir(), "profile.json")
	harness.RunCommand(t, "client", "issue", "--dir", c.GetCompanyDirectory("maker-a"), "--name", "expired", "--lifetime", "1ms", "--output", profilePath)
	expired := startCaller(t, profilePath, filepath.Join(t.TempDir(), "token"))
	time.Sleep(time.Second) // A credential ends with a whole second.
	for _, path := range []string{"all/values", "all/contracts", "all/contracts/greeter", "all/feed"} {
		expired.expect(t, 403, "no_credential...unauthorized", "GET "+path, "")
	}
	expired.expect(t, 403, `no_credential..."reason":"unauthorized"`, "POST all/transactions", `[{"op":"call","key":"greeter","function":"greet","arguments":1}]`)
}

func (c *consortium) testContracts(t *testing.T) {
	const source = `
def greet_keys(args): return [write("greeting")]
def greet(ctx, args):
    if args == None: refuse("no name")
    ctx.emit("greeted", args)
    return {"name": args}
`
	const approve, call = "PUT all/contracts/greeter/approval", `[{"op":"call","key":"greeter","function":"greet","arguments":%s}]`
	c.maker.expect(t, 200, "[]", "GET all/contracts", "")
	c.maker.expect(t, 404, "unknown_contract", "GET all/contracts/greeter", "")
	c.maker.expect(t, 200, `"waiting_for":["supplier"]`, approve, source)
	c.maker.expect(t, 404, `unknown_contract..."not_sent"`, "POST all/transactions", fmt.Sprintf(call, "1"))
	c.supplier.expect(t, 200, `"approved_by":["maker-a"]`, "GET all/contracts", "")
	proposed := decodeBody[clientjson.ContractWithSource](t, c.supplier.expect(t, 200, "", "GET all/contracts/greeter", "").body)
	c.supplier.expect(t, 200, "", approve, source+"# another source")
	c.supplier.expect(t, 400, "2 proposed sources", "GET all/contracts/greeter", "")
	c.supplier.expect(t, 200, "greet_keys", "GET all/contracts/greeter?digest="+proposed.SourceDigest, "")
	c.supplier.expect(t, 200, `"waiting_for":[],..."version":1`, approve, proposed.Source)
	c.maker.expect(t, 200, `"functions":["greet"]`, "GET all/contracts/greeter", "")
	feed := c.supplier.openFeed(t, "all/feed")
	feed.expectEvent(t, "start", "")
	// The line breaks must not end the event.
	const events = `"events":[{"contract":"greeter","name":"greeted","data":"a\u000a\u000aid: 9"}]`
	c.maker.expect(t, 200, events, "POST all/transactions", fmt.Sprintf(call, `"a\n\nid: 9"`))
	feed.expectEvent(t, "", events)
	c.maker.expect(t, 409, `"detail":"contract_refused: no name"`, "POST all/transactions", fmt.Sprintf(call, "null"))
	c.maker.expect(t, 200, "", "PUT all/contracts/old/approval", `PROTECTED_PREFIXES = ["old/"]`)
	c.supplier.expect(t, 200, `"version":1`, "PUT all/contracts/old/approval", `PROTECTED_PREFIXES = ["old/"]`)
	c.maker.expect(t, 200, `"waiting_for":["supplier"]`, "DELETE all/contracts/old", "")
	c.supplier.expect(t, 400, "the source is empty", "PUT all/contracts/old/approval", "")
	c.supplier.expect(t, 200, "cordon contract retire all old", "PUT all/contracts/old/approval", "# Another source.")
	c.supplier.expect(t, 409, "", "PUT all/record?key=old/1", "")
	c.supplier.expect(t, 200, `"waiting_for":[]..."version":2`, "DELETE all/contracts/old", "")
	c.supplier.expect(t, 200, "applied", "PUT all/record?key=old/1", "")
}
