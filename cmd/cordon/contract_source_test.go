package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
)

func TestCommandsRejectASourceWithNUL(t *testing.T) {
	profilePath := submissiontest.StartCluster(t).WriteProfile()
	t.Chdir(t.TempDir())
	for name, source := range map[string]string{
		"a.star": "A = 1\n\x00\nPROTECTED_PREFIXES = ['a/']\n", "a_test.star": "def test_a(t): pass\n",
		"b.star": "", "b_test.star": "def test_a(t): pass\n\x00\ndef test_b(t): fail()\n",
	} {
		require.NoError(t, os.WriteFile(name, []byte(source), 0o600))
	}
	for _, arguments := range [][]string{
		{"test", "a.star"}, {"test", "b.star"}, {"approve", "maker", "a.star", "--profile", profilePath},
	} {
		command := newRootCommand()
		command.SetArgs(append([]string{"contract"}, arguments...))
		command.SetOut(io.Discard)
		if err := command.Execute(); err == nil || !strings.Contains(err.Error(), ":2: the source has a NUL") {
			t.Errorf("cordon contract %s has the error %v, expected a NUL on line 2", arguments, err)
		}
	}
}
