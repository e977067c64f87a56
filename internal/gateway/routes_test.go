package gateway

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"pinegate.example/cordon/internal/require"
)

type specifiedParameter struct {
	Reference string `yaml:"$ref"`
	Name, In  string
	Explode   *bool
	Schema    struct{ Type string }
}

func TestRoutesMatchTheSpecification(t *testing.T) {
	var parsed struct {
		Paths map[string]map[string]struct {
			Parameters  []specifiedParameter
			RequestBody map[string]any `yaml:"requestBody"`
		}
		Components struct{ Parameters map[string]specifiedParameter }
	}
	require.NoError(t, yaml.Unmarshal(specification, &parsed))
	var specified, served []string
	for pattern, operations := range parsed.Paths {
		if !strings.HasPrefix(pattern, "/v1/") {
			continue // TestAnswersOutsideTheRoutesConform has the probes and the metrics.
		}
		for method, operation := range operations {
			var names []string
			undeclared := pattern
			for _, parameter := range operation.Parameters {
				if parameter.Reference != "" {
					parameter = parsed.Components.Parameters[path.Base(parameter.Reference)]
				}
				switch {
				case parameter.In == "path":
					undeclared = strings.Replace(undeclared, "{"+parameter.Name+"}", "", 1)
				case parameter.In == "header":
				case parameter.Schema.Type == "array" && parameter.Explode == nil:
					names = append(names, parameter.Name+"...")
				default:
					names = append(names, parameter.Name)
				}
			}
			if strings.Contains(undeclared, "{") {
				t.Errorf("%s %s has an undeclared path parameter", method, pattern)
			}
			specified = append(specified, fmt.Sprintln(strings.ToUpper(method), pattern, names, "body:", operation.RequestBody != nil))
		}
	}
	for _, route := range routes {
		served = append(served, fmt.Sprintln(route.method, route.path, route.parameters, "body:", route.maxBodyBytes > 0))
	}
	slices.Sort(specified)
	if slices.Sort(served); !slices.Equal(served, specified) {
		t.Errorf("the routes are\n%s\nbut the specification has\n%s", served, specified)
	}
}
