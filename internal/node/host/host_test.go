package host_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

var (
	maker          = transporttest.Maker
	requireNoError = transporttest.RequireNoError
	errFinished    = errors.New("test machine has finished")
)

type testMachine struct {
	start         func()
	handleMessage func(*wire.Message)
}

func (m *testMachine) Start()                                               { m.start() }
func (m *testMachine) HandleMessage(_ ledger.NodeID, message *wire.Message) { m.handleMessage(message) }
func (m *testMachine) HandleLinkUp(ledger.NodeID)                           {}
func (m *testMachine) HandleLinkDown(ledger.NodeID)                         {}
func (m *testMachine) GetStatus() node.Status                               { return node.Status{Ready: true} }

// testHost is a host that runs in the background until the test ends.
type testHost struct {
	consortium    *transporttest.Consortium
	config        *wire.NodeConfig
	log           strings.Builder
	handleMessage func(node.Env, *wire.Message)
}

func newTestHost(t *testing.T, consortium *transporttest.Consortium, id ledger.NodeID) *testHost {
	return &testHost{consortium: consortium, config: consortium.BuildNodeConfig(t, id)}
}

// startMachine returns a channel for the result of host.Run.
func (h *testHost) startMachine(ctx context.Context, t *testing.T, start func(node.Env)) <-chan error {
	result := make(chan error, 1)
	var running sync.WaitGroup
	running.Go(func() {
		logger := slog.New(slog.NewTextHandler(&h.log, nil))
		result <- host.Run(ctx, h.config, h.consortium.GetDirectory(ledger.NodeID(h.config.Node)), logger, func(env node.Env) (node.Machine, error) {
			return &testMachine{func() { start(env) }, func(message *wire.Message) { h.handleMessage(env, message) }}, nil
		})
	})
	t.Cleanup(running.Wait)
	return result
}

// runUntilFinished runs a machine that must end with Fail(errFinished), and returns its log.
func runUntilFinished(t *testing.T, start func(node.Env)) string {
	t.Helper()
	h := newTestHost(t, transporttest.NewConsortium(t), maker.Executor(0))
	if err := transporttest.ReceiveValue(t, h.startMachine(t.Context(), t, start)); !errors.Is(err, errFinished) {
		t.Fatalf("Run returned %v, expected %v", err, errFinished)
	}
	return h.log.String()
}

func waitForStatus(t testing.TB, socketPath string) (status *host.Status) {
	t.Helper()
	transporttest.WaitUntil(t, "the administration socket answers", func() bool {
		status, _ = host.FetchStatus(t.Context(), socketPath)
		return status != nil
	})
	return status
}

func buildAck(collection, number uint64) *wire.Message {
	return &wire.Message{Collection: collection, Body: &wire.Message_Ack{Ack: &wire.Ack{Next: number}}}
}

func TestTimersFireInOrderAndNotEarly(t *testing.T) {
	var fired []int
	runUntilFinished(t, func(env node.Env) {
		start, timers := time.Now(), make([]node.Timer, 5)
		for index := range timers {
			delay := time.Duration(index) * 40 * time.Millisecond
			timers[index] = env.NewTimer(func() {
				if fired = append(fired, index); time.Since(start) < delay || timers[index].IsRunning() {
					t.Errorf("timer %d fired after %s, running = %t", index, time.Since(start), timers[index].IsRunning())
				}
				if index == 3 {
					env.Fail(errFinished)
				}
			})
			timers[index].Reset(time.Duration(index%2) * time.Hour)
			timers[index].Reset(delay)
		}
		timers[2].Stop()
	})
	if expected := []int{0, 1, 3}; !slices.Equal(fired, expected) {
		t.Fatalf("timers %v fired, expected %v", fired, expected)
	}
}

func TestBusyTimerDoesNotStarveJobs(t *testing.T) {
	runUntilFinished(t, func(env node.Env) {
		var timer node.Timer
		timer = env.NewTimer(func() { timer.Reset(0) })
		timer.Reset(0)
		env.RunAsync(func() { time.Sleep(time.Millisecond) }, func() { env.Fail(errFinished) })
	})
}

func TestJobsNeverWaitForEachOther(t *testing.T) {
	const jobCount = 500
	runUntilFinished(t, func(env node.Env) {
		var barrier sync.WaitGroup
		barrier.Add(jobCount)
		doneCount := 0
		for range jobCount {
			env.RunAsync(func() { barrier.Done(); barrier.Wait() }, func() {
				if doneCount++; doneCount == jobCount {
					env.Fail(errFinished)
				}
			})
		}
	})
}

// A lost wake-up would leave the loop asleep, as no timer is running.
func TestEveryJobWakesTheLoop(t *testing.T) {
	runUntilFinished(t, func(env node.Env) {
		var runChain func(remainingCount int)
		runChain = func(remainingCount int) {
			if remainingCount == 0 {
				env.Fail(errFinished)
			}
			env.RunAsync(func() {}, func() { runChain(remainingCount - 1) })
		}
		runChain(50000)
	})
}

func TestRunWaitsForJobsButRunsNoEventAfterFail(t *testing.T) {
	var hasJobEnded atomic.Bool
	runUntilFinished(t, func(env node.Env) {
		started := make(chan struct{})
		env.RunAsync(func() { close(started); time.Sleep(50 * time.Millisecond); hasJobEnded.Store(true) }, func() { t.Error("done ran") })
		env.NewTimer(func() { t.Error("timer fired") }).Reset(0)
		<-started
		env.Fail(errFinished)
		env.Fail(errors.New("a later cause"))
	})
	if !hasJobEnded.Load() {
		t.Fatal("Run returned before its job")
	}
}

func TestFailDiscardsUnflushedOutput(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	sender, receiver := newTestHost(t, consortium, maker.Executor(0)), newTestHost(t, consortium, maker.Executor(1))
	receiver.config.AdminSocket = filepath.Join(t.TempDir(), "admin.sock")
	receiver.handleMessage = func(env node.Env, message *wire.Message) { env.Send(message, maker.Executor(0)) }
	receiver.startMachine(t.Context(), t, func(node.Env) {})
	waitForStatus(t, receiver.config.AdminSocket)
	sender.handleMessage = func(env node.Env, message *wire.Message) {
		env.Send(message, maker.Executor(1))
		env.Fail(errFinished)
	}
	result := sender.startMachine(t.Context(), t, func(env node.Env) { env.Send(buildAck(consortium.Shared, 1), maker.Executor(1)) })
	if err := transporttest.ReceiveValue(t, result); !errors.Is(err, errFinished) {
		t.Fatalf("Run returned %v, expected %v", err, errFinished)
	}
	var status *host.Status
	transporttest.WaitUntil(t, "the link is down", func() bool {
		status = waitForStatus(t, receiver.config.AdminSocket)
		return status.Network.ConnectionCount == 0
	})
	if traffic := status.Network.Traffic["ack"]; traffic.ReceivedMessages != 1 || traffic.ReceivedBytes != traffic.SentBytes {
		t.Fatalf("traffic = %+v, expected one message each way", traffic)
	}
}

func TestMisbehaviorLogIsRateLimitedPerPeer(t *testing.T) {
	log := runUntilFinished(t, func(env node.Env) {
		for index := range 100 {
			env.ReportMisbehavior(maker.Executor(1+index%2), errors.New("invalid share"))
			env.ReportMisbehavior(ledger.NewClientID(maker.Company, uint32(index)), errors.New("invalid share"))
		}
		env.Fail(errFinished)
	})
	if count := strings.Count(log, "invalid share"); count != 3 {
		t.Fatalf("log has %d reports, expected 3:\n%s", count, log)
	}
}

func TestAdminSocket(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	h := newTestHost(t, consortium, maker.Executor(0))
	socketPath := filepath.Join(t.TempDir(), strings.Repeat("d", 200), "admin.sock")
	h.config.AdminSocket = socketPath
	stalePath := filepath.Join(t.TempDir(), "s")
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: stalePath})
	requireNoError(t, err)
	requireNoError(t, errors.Join(os.Mkdir(filepath.Dir(socketPath), 0o700), os.Rename(stalePath, socketPath), stale.Close()))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := h.startMachine(ctx, t, func(node.Env) {})
	if status := waitForStatus(t, socketPath); status.Ready || len(status.Network.LinkShortages) == 0 || status.PID != os.Getpid() || status.Name != "maker-s0-executor0" {
		t.Fatalf("status = %+v", status)
	}
	if info, err := os.Stat(socketPath); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("socket has information %v and error %v, expected mode 0600", info, err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://node/debug/pprof/heap", nil)
	requireNoError(t, err)
	response, err := host.NewAdminClient(socketPath).Do(request)
	requireNoError(t, err)
	if requireNoError(t, response.Body.Close()); response.StatusCode != http.StatusOK {
		t.Fatalf("heap profile: %s", response.Status)
	}

	other := newTestHost(t, consortium, maker.Executor(1))
	other.config.AdminSocket = socketPath
	if err := transporttest.ReceiveValue(t, other.startMachine(ctx, t, func(node.Env) {})); err == nil {
		t.Fatal("another node took over a socket in use")
	}
	waitForStatus(t, socketPath)

	cancel()
	requireNoError(t, transporttest.ReceiveValue(t, result))
	if entries, err := os.ReadDir(filepath.Dir(socketPath)); err != nil || len(entries) > 0 {
		t.Fatalf("directory has entries %v and error %v after the node stopped", entries, err)
	}
}

func TestPreciseTimerWritesItsOutputBeforeItHandlesMoreEvents(t *testing.T) {
	consortium := transporttest.NewConsortium(t)
	filterID, executorID := maker.Filter(1, 0), maker.Executor(0)
	filter, executor := newTestHost(t, consortium, filterID), newTestHost(t, consortium, executorID)
	buildAck := func(next uint64) *wire.Message {
		return &wire.Message{Collection: consortium.Shared, Body: &wire.Message_Ack{Ack: &wire.Ack{Next: next}}}
	}
	received := make(chan struct{})
	executor.handleMessage = func(env node.Env, message *wire.Message) {
		if message.GetAck().GetNext() == 1 {
			env.Send(message, filterID)
		} else {
			close(received)
		}
	}
	var retryTimer node.Timer
	filter.handleMessage = func(env node.Env, _ *wire.Message) {
		if !retryTimer.IsRunning() {
			return
		}
		retryTimer.Stop()
		env.NewPreciseTimer(func() {
			env.Send(buildAck(2), executorID)
			env.RunAsync(func() {}, func() {
				select {
				case <-received:
					env.Fail(errFinished)
				case <-time.After(5 * time.Second):
					env.Fail(errors.New("a later event delayed the timer's message"))
				}
			})
			time.Sleep(50 * time.Millisecond) // The job finishes meanwhile.
		}).Reset(time.Millisecond)
	}
	executor.startMachine(t.Context(), t, func(node.Env) {})
	result := filter.startMachine(t.Context(), t, func(env node.Env) {
		retryTimer = env.NewTimer(func() {
			env.Send(buildAck(1), executorID)
			retryTimer.Reset(50 * time.Millisecond)
		})
		retryTimer.Reset(0)
	})
	if err := transporttest.ReceiveValue(t, result); !errors.Is(err, errFinished) {
		t.Fatal(err)
	}
}

func TestOversizedMessageIsDroppedWithoutStoppingTheNode(t *testing.T) {
	log := runUntilFinished(t, func(env node.Env) {
		env.Send(&wire.Message{Body: &wire.Message_Submission{Submission: make([]byte, ledger.MaxMessageBytes)}}, maker.Executor(1))
		env.Fail(errFinished)
	})
	if !strings.Contains(log, "dropped a message") {
		t.Errorf("log is %q, expected the dropped message", log)
	}
}

func TestMessageToNonMemberIsDroppedWithoutStoppingTheNode(t *testing.T) {
	log := runUntilFinished(t, func(env node.Env) {
		env.Send(buildAck(transporttest.NewConsortium(t).Private, 1), transporttest.Supplier.Orderer(0))
		env.Fail(errFinished)
	})
	if !strings.Contains(log, "dropped a message") || !strings.Contains(log, "not a member") {
		t.Errorf("log is %q, expected the refusal of a message to a non-member", log)
	}
}
