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

// A collection keeps its name when its members change.
func TestDeclaredMembersDecideARead(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("c.star", []byte("def f_keys(args): return [read('k', args)]\ndef f(ctx, args): return ctx.get('k', args)\n"), 0o600))
	for body, expectedFailure := range map[string]string{
		"t.set_members('a+b', 'a', 'b', 'c'); t.call('f', 'a+b', collection = 'c', company = 'c')":    "",
		"t.set_members('a+b+c', 'a', 'b'); t.call('f', 'a+b+d', collection = 'a+b+c', company = 'a')": "",
		"t.set_members('all', 'a', 'b'); t.call('f', 'all', collection = 'c', company = 'c')":         "cannot read",
		"t.set_members('a+b', 'a'); t.call('f', 'a+b', collection = 'a', company = 'a')":              "cannot read",
		"t.set_members('all')":    "expected a collection",
		"t.set_members('all', 1)": "expected a collection",
	} {
		require.NoError(t, os.WriteFile("c_test.star", []byte("def test_f(t): "+body), 0o600))
		if failure := require.Value(RunTests(t.Context(), "c.star", everyTest))[0].Failure; (failure == "") != (expectedFailure == "") || !strings.Contains(failure, expectedFailure) {
			t.Errorf("%s: the failure is %q, expected %q", body, failure, expectedFailure)
		}
	}
}
