package harness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// Command is a running cordon command.
type Command struct {
	t              testing.TB
	command        *exec.Cmd
	stdout, stderr lockedBuffer
	// exited is closed once exitError is set.
	exited    chan struct{}
	exitError error
}

// RunCommand runs cordon, requires exit code 0, and returns the standard output.
func RunCommand(t testing.TB, arguments ...string) string {
	t.Helper()
	return StartCommand(t, nil, arguments...).WaitForSuccess()
}

// StartCommand starts cordon in its own process group, as a shell does.
// environment holds additional KEY=VALUE entries.
func StartCommand(t testing.TB, environment []string, arguments ...string) *Command {
	t.Helper()
	return StartProgram(t, BuildExecutable(t, CordonPackage), environment, arguments...)
}

// StartProgram is StartCommand for the cordon command at executable.
func StartProgram(t testing.TB, executable string, environment []string, arguments ...string) *Command {
	t.Helper()
	c := &Command{t: t, exited: make(chan struct{})}
	ctx, cancel := context.WithCancel(context.Background())
	c.command = exec.CommandContext(ctx, executable, arguments...)
	c.command.Cancel = func() error { return c.command.Process.Signal(os.Interrupt) }
	c.command.WaitDelay = Timeout
	c.command.Env = slices.Concat(os.Environ(), []string{"XDG_CONFIG_HOME=" + filepath.Join(buildDirectory, "config")}, environment)
	c.command.Stdout, c.command.Stderr = &c.stdout, &c.stderr
	c.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	t.Cleanup(cancel)
	require.NoError(t, c.command.Start())
	go func() {
		c.exitError = c.command.Wait()
		close(c.exited)
	}()
	t.Cleanup(func() {
		cancel()
		<-c.exited
	})
	return c
}

// GetPID returns the ID of the command's process.
func (c *Command) GetPID() int { return c.command.Process.Pid }

// HasExited reports whether the command has ended.
func (c *Command) HasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// SignalGroup signals the command's process group. os.Interrupt is Ctrl-C.
func (c *Command) SignalGroup(signal syscall.Signal) {
	c.t.Helper()
	if c.HasExited() {
		c.t.Fatalf("%s exited before the signal %q", c.describe(), signal)
	}
	require.NoError(c.t, syscall.Kill(-c.command.Process.Pid, signal))
}

// WaitForOutput waits until the standard output contains text.
func (c *Command) WaitForOutput(text string) {
	c.t.Helper()
	c.waitForText(c.stdout.String, text)
}

// WaitForStandardError waits until the standard error contains text.
func (c *Command) WaitForStandardError(text string) {
	c.t.Helper()
	c.waitForText(c.stderr.String, text)
}

func (c *Command) waitForText(getOutput func() string, text string) {
	c.t.Helper()
	WaitUntil(c.t, func() error {
		hasExited := c.HasExited()
		if strings.Contains(getOutput(), text) {
			return nil
		}
		if hasExited {
			c.t.Fatalf("%s exited without printing %q", c.describe(), text)
		}
		return fmt.Errorf("%s has not printed %q", c.describe(), text)
	})
}

// WaitForExit returns nil for exit code 0.
func (c *Command) WaitForExit() error {
	c.t.Helper()
	waitWithTimeout(c.t, 2*Timeout, func() error {
		if !c.HasExited() {
			return fmt.Errorf("%s still runs", c.describe())
		}
		return nil
	})
	return c.exitError
}

// WaitForSuccess requires exit code 0, and returns the standard output.
func (c *Command) WaitForSuccess() string {
	c.t.Helper()
	if err := c.WaitForExit(); err != nil {
		c.t.Fatalf("%s failed: %v", c.describe(), err)
	}
	return c.stdout.String()
}

// GetStandardError returns what the command has written to its standard error.
func (c *Command) GetStandardError() string { return c.stderr.String() }

func (c *Command) describe() string {
	return "cordon " + strings.Join(c.command.Args[1:], " ") + "\n" + selectLastLines(c.stdout.String()+c.stderr.String(), logLineCount) + "\n"
}

type lockedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *lockedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *lockedBuffer) String() string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.String()
}

// ReplaceFile atomically gives path the content of the file at sourcePath.
func ReplaceFile(t testing.TB, path, sourcePath string) {
	t.Helper()
	require.NoError(t, os.WriteFile(path+".next", require.Value(os.ReadFile(sourcePath)), 0o600))
	require.NoError(t, os.Rename(path+".next", path))
}
