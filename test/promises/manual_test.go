package promises

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var (
	citedTestPattern    = regexp.MustCompile(`\b(?:Test|Fuzz|Benchmark)[A-Z0-9]\w*`)
	declaredTestPattern = regexp.MustCompile(`(?m)^func (\w+)\(\w+ \*testing\.[TFB]\)`)
)

func TestEveryCitedTestExists(t *testing.T) {
	repository, isDeclared := os.DirFS(harness.GetRepositoryPath(t, ".")), map[string]bool{}
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range declaredTestPattern.FindAllSubmatch(source, -1) {
			isDeclared[string(match[1])] = true
		}
		return err
	}))
	page, err := fs.ReadFile(repository, "docs/internals/guarantees.md")
	require.NoError(t, err)
	names := citedTestPattern.FindAllString(string(page), -1)
	if len(names) == 0 {
		t.Error("docs/internals/guarantees.md names no test")
	}
	for _, name := range names {
		if !isDeclared[name] {
			t.Errorf("docs/internals/guarantees.md names %s, which does not exist", name)
		}
	}
}
