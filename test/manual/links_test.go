package manual

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"pinegate.example/cordon/internal/require"
)

const repositoryPath = "../.."

var shouldCheckJournal = flag.Bool("journal", false, "also check the links in journal/, whose entries may describe earlier versions")

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern   = regexp.MustCompile(`(?m)^#{1,6} +(.+?) *$`)
	// GitHub omits the text that nonAnchorPattern matches from a heading's anchor.
	nonAnchorPattern = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)
)

// listAnchors returns the anchors of page's headings, by GitHub's rules.
func listAnchors(page string) (anchors []string) {
	repeatCounts := map[string]int{}
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(page, ""), -1) {
		anchor := strings.ReplaceAll(nonAnchorPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
		if count := repeatCounts[anchor]; count > 0 {
			anchors = append(anchors, fmt.Sprintf("%s-%d", anchor, count))
		} else {
			anchors = append(anchors, anchor)
		}
		repeatCounts[anchor]++
	}
	return anchors
}

// findBrokenLinks returns the relative links of the page at pagePath whose file or anchor is not in repository.
func findBrokenLinks(t *testing.T, repository fs.FS, pagePath string) (brokenLinks []string) {
	page, err := fs.ReadFile(repository, pagePath)
	require.NoError(t, err)
	text := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(string(page), ""), "")
	for _, match := range linkPattern.FindAllStringSubmatch(text, -1) {
		link := match[1]
		if strings.Contains(link, ":") { // It has a URL scheme.
			continue
		}
		relativePath, anchor, hasAnchor := strings.Cut(link, "#")
		targetPath := pagePath
		if relativePath != "" {
			targetPath = path.Join(path.Dir(pagePath), relativePath)
		}
		if hasAnchor {
			target, err := fs.ReadFile(repository, targetPath)
			if err != nil || !slices.Contains(listAnchors(string(target)), anchor) {
				brokenLinks = append(brokenLinks, link)
			}
		} else if _, err := fs.Stat(repository, targetPath); err != nil {
			brokenLinks = append(brokenLinks, link)
		}
	}
	return brokenLinks
}

func TestRelativeLinksResolve(t *testing.T) {
	// Only tracked files count, because a checkout may also hold caches and release archives.
	output, err := exec.CommandContext(t.Context(), "git", "-C", repositoryPath, "ls-files", "*.md").Output()
	if err != nil || len(output) == 0 {
		require.SkipUnlessCI(t, "listing the Markdown files needs a git checkout: %v", err)
	}
	for line := range strings.Lines(string(output)) {
		pagePath := strings.TrimSpace(line)
		if strings.HasPrefix(pagePath, "journal/") && !*shouldCheckJournal {
			continue
		}
		for _, link := range findBrokenLinks(t, os.DirFS(repositoryPath), pagePath) {
			t.Errorf("%s links to %s, which does not exist", pagePath, link)
		}
	}
}

func TestBrokenLinksAreFound(t *testing.T) {
	repository := fstest.MapFS{
		"README.md": {Data: []byte("# Run `cordon dev`, v0.1\n## Limits\n## Limits\n```sh\n# Comment\n```\n")},
		"docs/page.md": {Data: []byte(`# Page
[valid](#page) [valid](../docs) [valid](../README.md#run-cordon-dev-v01) [valid](../README.md#limits-1) [valid](https://example.com/a.md)
[broken](#limits) [broken](README.md) [broken](../README.md#comment) [broken](../README.md#limits-2) [broken](../../README.md)
` + "`calls[0](code)`\n```go\ncalls[1](code)\n```\n")},
	}
	expected := []string{"#limits", "README.md", "../README.md#comment", "../README.md#limits-2", "../../README.md"}
	if actual := findBrokenLinks(t, repository, "docs/page.md"); !slices.Equal(actual, expected) {
		t.Errorf("the broken links are %q, expected %q", actual, expected)
	}
}
