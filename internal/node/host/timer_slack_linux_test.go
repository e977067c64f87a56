package host_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/require"
)

const slowMonitorVariable = "CORDON_TEST_SLOW_MONITOR"

func init() {
	if os.Getenv(slowMonitorVariable) != "" {
		host.SlowMonitorThread()
		// Zero selects the slack with which the thread was created, which the monitor thread has too.
		inherited := make(chan int)
		go func() {
			_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0)
			inherited <- getTimerSlackNs()
		}()
		fmt.Println("inherited", <-inherited)
	}
}

func getTimerSlackNs() int {
	return require.Value(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0))
}

func TestOnlyThreadsWithoutJobsKeepLongTimerSlack(t *testing.T) {
	if os.Getenv(slowMonitorVariable) != "" {
		runUntilFinished(t, func(env node.Env) {
			env.RunAsync(func() { fmt.Println("job", getTimerSlackNs()) }, func() { env.Fail(errFinished) })
		})
		return
	}
	command := exec.CommandContext(t.Context(), require.Value(os.Executable()), "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), slowMonitorVariable+"=1")
	var inheritedNs, jobNs int
	_, err := fmt.Sscanf(string(require.Value(command.Output())), "inherited %d\njob %d", &inheritedNs, &jobNs)
	if err != nil || inheritedNs != 1_000_000 || jobNs != 50_000 {
		t.Errorf("the inherited slack is %d ns and that of a job %d ns (%v), expected 1000000 and 50000", inheritedNs, jobNs, err)
	}
}
