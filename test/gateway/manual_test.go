package gateway

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

var shellBlock = regexp.MustCompile("(?s)```sh\n(.*?)```")

// readManual returns the manual's shell blocks after the first, which starts the
// cluster and the gateway. The last one follows the feed, and does not end.
func readManual(t *testing.T) (blocks []string) {
	for _, match := range shellBlock.FindAllStringSubmatch(string(require.Value(os.ReadFile(harness.GetRepositoryPath(t, "docs/gateway.md")))), -1) {
		blocks = append(blocks, match[1])
	}
	return blocks[1:]
}

// buildShell returns nil if a program that script needs is not installed.
func (c *consortium) buildShell(t *testing.T, script string) *exec.Cmd {
	for _, name := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(name); err != nil && (name == "bash" || strings.Contains(script, name+" ")) {
			return nil
		}
	}
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "gateway.token"), []byte(c.maker.Token+"\n"), 0o600))
	require.NoError(t, os.Symlink(c.Directory, filepath.Join(directory, ".cordon")))
	require.NoError(t, os.Symlink(harness.GetRepositoryPath(t, "examples"), filepath.Join(directory, "examples")))
	const manualURL = "http://127.0.0.1:8470"
	if strings.Count(script, "://") != strings.Count(script, manualURL) {
		t.Fatalf("the manual's commands have a URL other than %s", manualURL)
	}
	shell := exec.CommandContext(newContext(t), "bash", "-euo", "pipefail", "-c", strings.ReplaceAll(script, manualURL, c.maker.URL))
	// The environment has no proxy, and the home directory no .curlrc.
	shell.Dir, shell.Env = directory, []string{"HOME=" + directory, "PATH=" + filepath.Dir(harness.BuildExecutable(t, harness.CordonPackage)) + ":" + os.Getenv("PATH")}
	return shell
}

// testManual requires the output in the manual's comments, in order.
func (c *consortium) testManual(t *testing.T) {
	blocks := readManual(t)
	script := strings.Join(blocks[:len(blocks)-1], "")
	shell := c.buildShell(t, script)
	if shell == nil {
		require.SkipUnlessCI(t, "the manual's commands need bash, curl and jq")
	}
	output, err := shell.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	rest := string(output)
	for line := range strings.Lines(script) {
		if expected, isComment := strings.CutPrefix(strings.TrimSpace(line), "# "); isComment {
			match := compilePattern(expected).FindStringIndex(rest)
			if match == nil {
				t.Fatalf("the remaining output lacks %s:\n%s", expected, rest)
			}
			rest = rest[match[1]:]
		}
	}
}

// openManualFeed runs the manual's last command. It returns nil without curl.
func (c *consortium) openManualFeed(t *testing.T) *eventReader {
	blocks := readManual(t)
	setup, _, _ := strings.Cut(blocks[0], "\n\n")
	shell := c.buildShell(t, setup+"\nexec "+blocks[len(blocks)-1])
	if shell == nil {
		return nil
	}
	output := require.Value(shell.StdoutPipe())
	require.NoError(t, shell.Start())
	t.Cleanup(func() { _ = shell.Wait() }) // The end of the test's context has killed it.
	return &eventReader{c.maker, bufio.NewReader(output)}
}
