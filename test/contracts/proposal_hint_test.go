package contracts

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestApproversOfDifferentSourcesGetAHint(t *testing.T) {
	deployment := harness.Start(t, harness.NewWorkload(harness.Topology{
		Companies: []string{"a", "b"}, ShardCount: 1, SharedCollections: [][]string{{"a", "b"}},
	}))
	runAs := func(company string, arguments ...string) string {
		return harness.RunCommand(t, append(arguments, "--dir", deployment.Directory, "--as", company)...)
	}
	path := filepath.Join(t.TempDir(), "rules.star")
	approveSource := func(company, source string, flags ...string) string {
		require.NoError(t, os.WriteFile(path, []byte(source), 0o600))
		return runAs(company, append([]string{"contract", "approve", shared, path}, flags...)...)
	}
	requireEqual(t, strings.Contains(approveSource("a", "A = 1\nB = 2\n"), "hint"), false)
	for source, expected := range map[string]string{
		"A = 1\r\nB = 2\r\n":   "that b approved differs from that of a only in line endings",
		"\uFEFFA = 1\nB = 2\n": "only in a byte-order mark",
		"A = 1\nB = 2":         "only in whitespace",
		"A = 1\nB = 3\n":       "differs from that of a. Every member",
	} {
		outputs := []string{approveSource("b", source), approveSource("b", source, "--json"), runAs("b", "contract", "list", shared)}
		for _, output := range outputs {
			if !strings.Contains(output, expected) {
				t.Fatalf("the output for %q is %q, expected %q", source, output, expected)
			}
		}
	}
	_, suggestedCommand, _ := strings.Cut(runAs("b", "contract", "list", shared), "run: cordon ")
	output := approveSource("b", runAs("b", strings.Fields(suggestedCommand)...))
	requireEqual(t, strings.Contains(output, "version 1 of rules is installed") && !strings.Contains(output, "hint"), true)
}
