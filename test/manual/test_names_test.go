package manual

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

const knownIssuesPath = "docs/known-issues.md"

var (
	citedTestPattern    = regexp.MustCompile(`\b(?:Test|Fuzz|Benchmark)[A-Z0-9]\w*`)
	declaredTestPattern = regexp.MustCompile(`(?m)^func (\w+)\(\w+ \*testing\.[TFB]\)`)
	tableRowPattern     = regexp.MustCompile(`(?m)^\|.*$`)
)

// knownBugPrefix starts the name of each expected failure. The manual also cites the prefix itself.
const knownBugPrefix = "TestKnownBug"

// listDeclaredTests returns the names of the repository's tests, fuzz targets and benchmarks.
func listDeclaredTests(t *testing.T) (names []string) {
	repository := os.DirFS(repositoryPath)
	require.NoError(t, fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && path != "." && strings.HasPrefix(entry.Name(), ".") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range declaredTestPattern.FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
		return err
	}))
	return names
}

func readPage(t *testing.T, pagePath string) string {
	page, err := fs.ReadFile(os.DirFS(repositoryPath), pagePath)
	require.NoError(t, err)
	return string(page)
}

func TestEveryCitedTestExists(t *testing.T) {
	declaredNames := listDeclaredTests(t)
	for _, pagePath := range []string{"docs/internals/guarantees.md", knownIssuesPath} {
		citedNames := citedTestPattern.FindAllString(readPage(t, pagePath), -1)
		if len(citedNames) == 0 {
			t.Errorf("%s names no test", pagePath)
		}
		for _, name := range citedNames {
			if name != knownBugPrefix && !slices.Contains(declaredNames, name) {
				t.Errorf("%s names %s, which does not exist", pagePath, name)
			}
		}
	}
}

func TestEveryExpectedFailureHasARowInKnownIssues(t *testing.T) {
	rows := tableRowPattern.FindAllString(readPage(t, knownIssuesPath), -1)
	citedNames := citedTestPattern.FindAllString(strings.Join(rows, "\n"), -1)
	for _, name := range listDeclaredTests(t) {
		if strings.HasPrefix(name, knownBugPrefix) && !slices.Contains(citedNames, name) {
			t.Errorf("%s has no row in %s", name, knownIssuesPath)
		}
	}
}
