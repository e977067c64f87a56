// Package openapitest checks the gateway's responses against its OpenAPI description.
package openapitest

import (
	"bytes"
	"fmt"
	"io"
	"mime"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"

	"pinegate.example/cordon/internal/require"
)

// Validator holds one specification. It is safe for concurrent use.
type Validator struct {
	specification map[string]any

	mutex    sync.Mutex
	compiler *jsonschema.Compiler
}

// NewValidator reads the specification from input.
func NewValidator(t *testing.T, input io.Reader) *Validator {
	v := &Validator{compiler: jsonschema.NewCompiler()}
	require.NoError(t, yaml.NewDecoder(input).Decode(&v.specification))
	v.compiler.DefaultDraft(jsonschema.Draft2020)
	v.compiler.AssertFormat()
	v.compiler.AssertContent()
	require.NoError(t, v.compiler.AddResource("urn:openapi", v.specification))
	return v
}

func escapePointer(token string) string { return strings.ReplaceAll(token, "/", "~1") }

// FindNode returns the object at a JSON pointer of the specification, or nil.
func (v *Validator) FindNode(pointer string) map[string]any {
	node := v.specification
	for token := range strings.SplitSeq(strings.TrimPrefix(pointer, "/"), "/") {
		node, _ = node[strings.ReplaceAll(token, "~1", "/")].(map[string]any)
	}
	return node
}

var pathParameter = regexp.MustCompile(`\{\w+\}`)

// FindOperation returns the JSON pointer of the request's operation, or an empty string.
func (v *Validator) FindOperation(request *http.Request) string {
	for path := range v.FindNode("/paths") {
		pointer := "/paths/" + escapePointer(path) + "/" + strings.ToLower(strings.Replace(request.Method, http.MethodHead, http.MethodGet, 1))
		if regexp.MustCompile("^"+pathParameter.ReplaceAllString(path, "[^/]+")+"$").MatchString(request.URL.Path) && v.FindNode(pointer) != nil {
			return pointer
		}
	}
	return ""
}

// ValidateResponse checks response, whose body is content, against the operation of its request.
func (v *Validator) ValidateResponse(t *testing.T, response *http.Response, content []byte) {
	t.Helper()
	pointer := "/components/responses/Problem"
	if operation := v.FindOperation(response.Request); operation != "" {
		if pointer = fmt.Sprint(operation, "/responses/", response.StatusCode); v.FindNode(pointer) == nil {
			pointer = operation + "/responses/default"
		}
		if reference, isReference := v.FindNode(pointer)["$ref"].(string); isReference {
			pointer = reference[1:]
		}
	}
	contentType, parameters, _ := mime.ParseMediaType(response.Header.Get("Content-Type")) // An invalid one has no entry in the specification.
	if hasCharset := parameters["charset"] == "utf-8"; hasCharset == (contentType == "" || contentType == "application/octet-stream") {
		t.Errorf("%s answered with the Content-Type %q, expected a charset exactly for text", response.Request.URL.Path, response.Header.Get("Content-Type"))
	}
	if contentType == "" && len(content) == 0 && v.FindNode(pointer)["content"] == nil {
		return
	}
	section := "/content/"
	if contentType == "application/x-ndjson" {
		section = "/x-stream-content/"
	} else if response.StatusCode == http.StatusRequestHeaderFieldsTooLarge {
		section = "/x-text-content/"
	}
	pointer += section + escapePointer(contentType)
	if v.FindNode(pointer) == nil {
		t.Fatalf("%s answered %d, but the specification has no %s", response.Request.URL.Path, response.StatusCode, pointer)
	}
	if v.FindNode(pointer+"/schema") != nil {
		for line := range bytes.Lines(content) {
			v.ValidateJSON(t, pointer+"/schema", line)
		}
	}
}

// ValidateJSON checks content against the schema at a JSON pointer.
func (v *Validator) ValidateJSON(t *testing.T, pointer string, content []byte) {
	t.Helper()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	schema, err := v.compiler.Compile("urn:openapi#" + strings.NewReplacer("{", "%7B", "}", "%7D").Replace(pointer))
	require.NoError(t, err)
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(content))
	require.NoError(t, err)
	if err := schema.Validate(value); err != nil {
		t.Errorf("%.2000s violates the specification: %v", content, err)
	}
}
