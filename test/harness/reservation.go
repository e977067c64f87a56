package harness

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

var shouldKeepFiles = flag.Bool("keep", false, "keep the deployment directories of failed tests")

// deploymentSlots limits the deployments that this process runs at once.
var deploymentSlots = make(chan struct{}, min(2, 1+runtime.NumCPU()/8))

// ReserveMachine marks a test as parallel, waits until the machine has capacity
// for another deployment, and returns a temporary directory for it. Under -short it skips the test.
func ReserveMachine(t testing.TB) (directory string) {
	t.Helper()
	require.SkipIfShort(t)
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	deploymentSlots <- struct{}{}
	t.Cleanup(func() { <-deploymentSlots })
	if cap(deploymentSlots) == 1 {
		excludeOtherPackages(t)
	}
	startTime := time.Now()
	t.Cleanup(func() { t.Logf("held the machine for %.1f s", time.Since(startTime).Seconds()) })
	directory, err := os.MkdirTemp("", "cordon-test-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() && *shouldKeepFiles {
			t.Logf("kept %s", directory)
		} else if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

// excludeOtherPackages holds a lock, which all test processes share, until t ends. The load
// is an open loop, so on a small machine two deployments take longer at once than in turn.
func excludeOtherPackages(t testing.TB) {
	t.Helper()
	file, err := os.OpenFile(filepath.Join(os.TempDir(), fmt.Sprintf("cordon-tests-%d.lock", os.Getuid())), os.O_CREATE|os.O_RDONLY, 0o600)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	require.NoError(t, syscall.Flock(int(file.Fd()), syscall.LOCK_EX))
}
