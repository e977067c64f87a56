package clientcli

import (
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

func TestOutcomePrintsCallResultAsJSON(t *testing.T) {
	var output strings.Builder
	require.NoError(t, printOutcomeValues(&output, []client.Value{
		{Exists: true, Data: []byte(`"a"`)}, {Exists: true, Data: []byte(`"a"`), Position: 3}, {Exists: true, Data: []byte("[\n]")},
	}))
	if expected := strings.Join([]string{`"a"`, `"\"a\""`, `"[\n]"`, ""}, "\n"); output.String() != expected {
		t.Errorf("the output is %q, expected %q", &output, expected)
	}
}
