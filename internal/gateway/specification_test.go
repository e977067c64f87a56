package gateway

import (
	"testing"

	"go.yaml.in/yaml/v3"

	"pinegate.example/cordon/internal/require"
)

// TestSpecificationSuitsCodeGenerators rejects the constructs for which openapi-typescript generates unusable types.
func TestSpecificationSuitsCodeGenerators(t *testing.T) {
	var root map[string]any
	require.NoError(t, yaml.Unmarshal(specification, &root))
	checkGeneratedTypes(t, "", root)
}

func checkGeneratedTypes(t *testing.T, path string, node map[string]any) {
	if content, _ := node["content"].(map[string]any); len(content) > 1 {
		t.Errorf("%s has %d media types, which become a union without a discriminator", path, len(content))
	}
	properties, _ := node["properties"].(map[string]any)
	if node["type"] == "object" && properties == nil && node["additionalProperties"] == nil {
		t.Errorf("%s has no properties, so it becomes an empty type", path)
	}
	requiredNames, _ := node["required"].([]any)
	for _, name := range requiredNames {
		if node["type"] == "object" && properties[name.(string)] == nil {
			t.Errorf("%s requires %s without defining it, so it becomes optional", path, name)
		}
	}
	for name, child := range node {
		if object, isObject := child.(map[string]any); isObject {
			checkGeneratedTypes(t, path+"/"+name, object)
		}
	}
}
