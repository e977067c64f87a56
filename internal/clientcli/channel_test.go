package clientcli

import (
	"errors"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

func TestIncompleteCountOfOpenMessagesIsReportedAsUnknown(t *testing.T) {
	failure := errors.New("no reply")
	for expected, results := range map[string][]error{
		"Open messages of a+b: 2. ": {nil, nil},
		"Open messages of a+b: unknown, since the count failed after 0: no reply": {failure},
		"Open messages of a+b: unknown, since the count failed after 1: no reply": {nil, failure},
	} {
		var output strings.Builder
		require.NoError(t, printOpenMessageCount(&output, "a+b", func(yield func(client.Message, error) bool) {
			for _, err := range results {
				if !yield(client.Message{}, err) {
					return
				}
			}
		}))
		if !strings.HasPrefix(output.String(), expected) {
			t.Errorf("the output is %q, expected the prefix %q", &output, expected)
		}
	}
}
