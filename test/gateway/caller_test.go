package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// caller sends requests to one gateway, and validates its responses.
type caller struct {
	*Process
	client        *http.Client
	specification map[string]any

	mutex    sync.Mutex
	compiler *jsonschema.Compiler
}

func newCaller(t *testing.T, process *Process, httpClient *http.Client) *caller {
	c := &caller{Process: process, client: httpClient, compiler: jsonschema.NewCompiler()}
	response, err := c.client.Do(c.buildRequest(t.Context(), "GET /v1/openapi.yaml", ""))
	require.NoError(t, err)
	defer response.Body.Close()
	require.NoError(t, yaml.NewDecoder(response.Body).Decode(&c.specification))
	c.compiler.DefaultDraft(jsonschema.Draft2020)
	c.compiler.AssertFormat()
	c.compiler.AssertContent()
	require.NoError(t, c.compiler.AddResource("urn:openapi", c.specification))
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
	c.validateResponse(t, response, content)
	if response.StatusCode == http.StatusOK && strings.HasSuffix(request.URL.Path, "/transactions") {
		c.validateJSON(t, c.findOperation(request)+"/requestBody/content/application~1json/schema", []byte(body))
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

func escapePointer(token string) string { return strings.ReplaceAll(token, "/", "~1") }

// findNode returns the object at a JSON pointer of the specification, or nil.
func (c *caller) findNode(pointer string) map[string]any {
	node := c.specification
	for token := range strings.SplitSeq(strings.TrimPrefix(pointer, "/"), "/") {
		node, _ = node[strings.ReplaceAll(token, "~1", "/")].(map[string]any)
	}
	return node
}

var pathParameter = regexp.MustCompile(`\{\w+\}`)

// findOperation returns the JSON pointer of the request's operation, or an empty string.
func (c *caller) findOperation(request *http.Request) string {
	for path := range c.findNode("/paths") {
		pointer := "/paths/" + escapePointer(path) + "/" + strings.ToLower(request.Method)
		if regexp.MustCompile("^"+pathParameter.ReplaceAllString(path, "[^/]+")+"$").MatchString(request.URL.Path) && c.findNode(pointer) != nil {
			return pointer
		}
	}
	return ""
}

func (c *caller) validateResponse(t *testing.T, response *http.Response, content []byte) {
	t.Helper()
	pointer := "/components/responses/Problem"
	if operation := c.findOperation(response.Request); operation != "" {
		if pointer = fmt.Sprint(operation, "/responses/", response.StatusCode); c.findNode(pointer) == nil {
			pointer = operation + "/responses/default"
		}
		if reference, isReference := c.findNode(pointer)["$ref"].(string); isReference {
			pointer = reference[1:]
		}
	}
	contentType, hasCharset := strings.CutSuffix(response.Header.Get("Content-Type"), "; charset=utf-8")
	if hasCharset == (contentType == "" || contentType == "application/octet-stream") {
		t.Errorf("%s answered with the Content-Type %q, expected a charset exactly for text", response.Request.URL.Path, response.Header.Get("Content-Type"))
	}
	if contentType == "" && len(content) == 0 && c.findNode(pointer)["content"] == nil {
		return
	}
	section := "/content/"
	if contentType == "application/x-ndjson" {
		section = "/x-stream-content/"
	}
	pointer += section + escapePointer(contentType)
	if c.findNode(pointer) == nil {
		t.Fatalf("%s answered %d, but the specification has no %s", response.Request.URL.Path, response.StatusCode, pointer)
	}
	if c.findNode(pointer+"/schema") != nil {
		for line := range bytes.Lines(content) {
			c.validateJSON(t, pointer+"/schema", line)
		}
	}
}

func (c *caller) validateJSON(t *testing.T, pointer string, content []byte) {
	t.Helper()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	schema, err := c.compiler.Compile("urn:openapi#" + strings.NewReplacer("{", "%7B", "}", "%7D").Replace(pointer))
	require.NoError(t, err)
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(content))
	require.NoError(t, err)
	if err := schema.Validate(value); err != nil {
		t.Fatalf("%.2000s violates the specification: %v", content, err)
	}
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
	c.validateResponse(t, response, nil)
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
			r.caller.validateJSON(t, "/components/schemas/"+eventSchemas[next.eventType], []byte(next.data))
			return next
		}
	}
}
