package testrunner

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestImpossibleReadFails(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("c.star", []byte("def f_keys(args): return [read('k', args)]\ndef f(ctx, args): return ctx.get('k', args)\n"), 0o600))
	for _, test := range []struct {
		collection, company, source string
		isPossible                  bool
	}{
		{"a+b", "b", "b", false}, {"a+b", "company", "a", false}, {"all", "b", "b", false}, {"a+b", "b", "b+c", false}, {"a+b", "b", "b+c+d", false},
		{"a", "a", "b+c", false}, {"a+b", "b", "a+b", true}, {"a+b", "b", "a+c+b", true}, {"a+b", "b", "all", true}, {"a", "a", "a", true}, {"a", "a", "b+a", true},
	} {
		source := fmt.Sprintf("def test_f(t): t.call('f', %q, collection = %q, company = %q)", test.source, test.collection, test.company)
		require.NoError(t, os.WriteFile("c_test.star", []byte(source), 0o600))
		if failure := require.Value(RunTests(t.Context(), "c.star", everyTest))[0].Failure; (failure == "") != test.isPossible || !test.isPossible && !strings.Contains(failure, "cannot read") {
			t.Errorf("%+v: the failure is %q", test, failure)
		}
	}
}
