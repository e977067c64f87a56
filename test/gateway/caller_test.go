package gateway

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/gateway/openapitest"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// caller sends requests to one gateway, and validates its responses.
type caller struct {
	*Process
	*openapitest.Validator
	client *http.Client
}

func newCaller(t *testing.T, process *Process, httpClient *http.Client) *caller {
	c := &caller{Process: process, client: httpClient}
	response, err := c.client.Do(c.buildRequest(t.Context(), "GET /v1/openapi.yaml", ""))
	require.NoError(t, err)
	defer response.Body.Close()
	c.Validator = openapitest.NewValidator(t, response.Body)
	return c
}

func startCaller(t *testing.T, profilePath, tokenPath string, flags ...string) *caller {
	return newCaller(t, StartProcess(t, profilePath, tokenPath, flags...), &http.Client{Transport: &http.Transport{}})
}

// buildRequest takes a line such as "GET all/record?key=a", and headers such as "Accept: */*".
// An empty value removes a header. A method other than GET gets a new Idempotency-Key.
func (c *caller) buildRequest(ctx context.Context, line, body string, headers ...string) *http.Request {
	method, target, _ := strings.Cut(line, " ")
	if !strings.HasPrefix(target, "/") {
		target = "/v1/collections/" + target
	}
	request := require.Value(http.NewRequestWithContext(ctx, method, c.URL+target, strings.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+c.Token)
	if method != http.MethodGet {
		request.Header.Set("Idempotency-Key", client.NewIdempotencyKey())
	}
	for _, header := range headers {
		switch name, value, _ := strings.Cut(header, ": "); {
		case name == "Host":
			request.Host = value
		case name == "Transfer-Encoding":
			request.ContentLength = -1
		case value == "":
			request.Header.Del(name)
		default:
			request.Header.Set(name, value)
		}
	}
	return request
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 3*harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

type answer struct {
	status int
	header http.Header
	body   string
}

func (c *caller) send(t *testing.T, line, body string, headers ...string) answer {
	t.Helper()
	request := c.buildRequest(newContext(t), line, body, headers...)
	response, err := c.client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	c.ValidateResponse(t, response, content)
	if response.StatusCode == http.StatusOK && strings.HasSuffix(request.URL.Path, "/transactions") {
		c.ValidateJSON(t, c.FindOperation(request)+"/requestBody/content/application~1json/schema", []byte(body))
	}
	return answer{response.StatusCode, response.Header, string(content)}
}

// expect sends a request. In expectedBody, "..." matches any text.
func (c *caller) expect(t *testing.T, expectedStatus int, expectedBody, line, body string, headers ...string) answer {
	t.Helper()
	actual := c.send(t, line, body, headers...)
	if actual.status != expectedStatus || !compilePattern(expectedBody).MatchString(actual.body) {
		t.Fatalf("%.200s: got %d %.2000s, expected %d with %s", line, actual.status, actual.body, expectedStatus, expectedBody)
	}
	return actual
}

func compilePattern(text string) *regexp.Regexp {
	return regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(text), `\.\.\.`, `.*`))
}

func decodeBody[T any](t *testing.T, body string) (decoded T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(body), &decoded))
	return decoded
}

type event struct {
	eventType, data string
	id              uint64
}

// eventReader parses and validates server-sent events.
type eventReader struct {
	caller *caller
	input  *bufio.Reader
}

func (c *caller) openFeed(t *testing.T, target string, headers ...string) *eventReader {
	t.Helper()
	response, err := c.client.Do(c.buildRequest(newContext(t), "GET "+target, "", headers...)) //nolint:bodyclose // The cleanup closes it.
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	if response.StatusCode != http.StatusOK {
		t.Fatalf("%s: status %d, expected 200", target, response.StatusCode)
	}
	c.ValidateResponse(t, response, nil)
	return &eventReader{c, bufio.NewReader(response.Body)}
}

var eventSchemas = map[string]string{"": "Change", "start": "FeedPosition", "end": "FeedPosition", "problem": "Problem"}

func (r *eventReader) expectEvent(t *testing.T, expectedType, expectedData string) (next event) {
	t.Helper()
	for {
		line, err := r.input.ReadString('\n')
		require.NoError(t, err)
		switch name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); {
		case name == "event":
			next.eventType = value
		case name == "id":
			next.id = require.Value(strconv.ParseUint(value, 10, 64))
		case name == "data":
			next.data = value
		case line == "\n" && next.data != "":
			if next.eventType != expectedType || !compilePattern(expectedData).MatchString(next.data) {
				t.Fatalf("event %.500v, expected the type %q with %s", next, expectedType, expectedData)
			}
			r.caller.ValidateJSON(t, "/components/schemas/"+eventSchemas[next.eventType], []byte(next.data))
			return next
		}
	}
}
