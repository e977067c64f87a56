package knownbugs

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const (
	exitCorrect, exitBug = 0, 1
	scriptTimeout        = 6 * time.Minute
	// Some bugs are races, so one counts as fixed only after maxAttemptCount correct runs in a row.
	maxAttemptCount = 4
)

var shouldReproduce = flag.Bool("reproduce", false, "run the reproducers of open bugs")

func TestMain(m *testing.M) { harness.Main(m) }

func listScripts(t *testing.T) []string {
	return require.Value(filepath.Glob(harness.GetRepositoryPath(t, "test/knownbugs/testdata/*/run.sh")))
}

func TestReadmeNamesEveryReproducer(t *testing.T) {
	readme := string(require.Value(os.ReadFile(harness.GetRepositoryPath(t, "README.md"))))
	for _, script := range listScripts(t) {
		if name := filepath.Base(filepath.Dir(script)); !strings.Contains(readme, "`"+name+"`") {
			t.Errorf("the README's known issues omit %s", name)
		}
	}
}

func TestKnownBugs(t *testing.T) {
	if !*shouldReproduce {
		t.Skip("the reproducers need -reproduce")
	}
	if exitCode, output := runIsolated(t, "true"); exitCode != 0 {
		t.Skipf("namespaces are unavailable: %s", output)
	}
	for _, script := range listScripts(t) {
		t.Run(filepath.Base(filepath.Dir(script)), func(t *testing.T) {
			t.Parallel()
			require.ExpectFailure(t, findViolation(t, script))
		})
	}
}

func findViolation(t *testing.T, script string) error {
	for range maxAttemptCount {
		switch exitCode, output := runIsolated(t, script); exitCode {
		case exitCorrect:
		case exitBug:
			return errors.New(output[strings.LastIndexByte(output, '\n')+1:])
		default:
			t.Fatalf("the reproducer has no verdict, and exits with %d:\n%s", exitCode, output)
		}
	}
	return nil
}

// runIsolated runs program in new network and process namespaces, so that its ports are private and its nodes end with it.
func runIsolated(t *testing.T, program string) (exitCode int, output string) {
	binaryDirectory := filepath.Dir(harness.BuildExecutable(t, harness.CordonPackage))
	arguments := []string{"--net", "--pid", "--fork", "--mount-proc", "--kill-child",
		"bash", "-c", `ip link set lo up || exit 2; "$0"; exit $?`, program}
	if os.Geteuid() != 0 {
		arguments = append([]string{"--map-root-user"}, arguments...)
	}
	// The path of t.TempDir would be too long for the nodes' Unix sockets.
	directory := require.Value(os.MkdirTemp("", "cordon-bug-"))
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "unshare", arguments...)
	command.Dir, command.WaitDelay = directory, time.Second
	command.Env = append(command.Environ(),
		"PATH="+binaryDirectory+":"+os.Getenv("PATH"), "CORDON_SOURCE="+harness.GetRepositoryPath(t, "."), "PYTHONDONTWRITEBYTECODE=1")
	combined, err := command.CombinedOutput()
	if command.ProcessState == nil {
		return -1, err.Error()
	}
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(combined))
}
