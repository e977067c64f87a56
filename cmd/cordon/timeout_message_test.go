package main

import (
	"io"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
)

func TestTimeoutMessageNamesTheCause(t *testing.T) {
	require.SkipIfShort(t)
	cluster := submissiontest.StartCluster(t)
	cluster.SetBehavior(submissiontest.WithholdReply)
	t.Setenv(clientcli.ProfileVariable, cluster.WriteProfile())
	for _, test := range []struct{ arguments, expected, misleading string }{
		{"get maker a", "Nothing has changed", "may have applied"},
		{"add maker a 1", "may have applied", "another member"},
		{"contract call all stock count {}", "another member: supplier", "orderers are running"},
	} {
		root := newRootCommand()
		root.SetArgs(strings.Fields(test.arguments + " --timeout 2s"))
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		err := root.ExecuteContext(t.Context())
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), test.misleading) {
			t.Errorf("%s: the error is %q, expected %q without %q", test.arguments, err, test.expected, test.misleading)
		}
	}
}
