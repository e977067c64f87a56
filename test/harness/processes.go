package harness

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

// ListProcesses returns the command lines that contain text, such as a
// deployment's directory. It does not depend on the nodes' locks. One call can take
// many seconds on a busy machine, so it must not be used to observe a short-lived process.
func ListProcesses(t testing.TB, text string) []string {
	t.Helper()
	output, err := exec.Command("ps", "-A", "-ww", "-o", "args=").Output()
	require.NoError(t, err)
	var commandLines []string
	for line := range strings.Lines(string(output)) {
		if strings.Contains(line, text) {
			commandLines = append(commandLines, strings.TrimSpace(line))
		}
	}
	return commandLines
}

// WaitForFirstNode waits until the command has launched a node whose files are below directory.
func (c *Command) WaitForFirstNode(directory string) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		// The nodes are launched in turn, each after the creation of its log.
		if countNodeLogs(directory) > 1 {
			return nil
		}
		if c.HasExited() {
			c.t.Fatalf("%s exited (%v) before a node was seen in %s", c.describe(), c.exitError, directory)
		}
		return fmt.Errorf("%s has launched no node in %s", c.describe(), directory)
	})
}

// countNodeLogs skips the entries that are removed during the walk.
func countNodeLogs(directory string) (logCount int) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == "node.log" {
			logCount++
		}
		return nil
	})
	return logCount
}

// StartCleanupCheck takes the empty temporary directory of a command that has not started.
// The result requires that the command has used directory, and has left no process and no file.
func StartCleanupCheck(t testing.TB, directory string) (requireCleanup func()) {
	t.Helper()
	initialTime := time.Unix(1e9, 0)
	require.NoError(t, os.Chtimes(directory, initialTime, initialTime))
	return func() {
		t.Helper()
		if commandLines := ListProcesses(t, directory); len(commandLines) > 0 {
			t.Errorf("%d processes remain, such as %s", len(commandLines), commandLines[0])
		}
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("%s holds %v (error: %v), expected nothing", directory, entries, err)
		}
		if info, err := os.Stat(directory); err != nil || info.ModTime().Equal(initialTime) {
			t.Errorf("the command has created no file in %s (error: %v)", directory, err)
		}
	}
}
