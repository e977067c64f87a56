package host_test

import (
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/node"
)

func isInlineJob() bool { return strings.Contains(string(debug.Stack()), "runInlineJob") }

func requireTwoProcessors(t *testing.T) {
	previousCount := runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 2))
	t.Cleanup(func() { runtime.GOMAXPROCS(previousCount) })
}

// Each inline job blocks until a timer fires, so the standby must take over the loop. The two goroutines alternate.
func TestBlockedInlineJobDoesNotStallTheLoop(t *testing.T) {
	requireTwoProcessors(t)
	runUntilFinished(t, func(env node.Env) {
		inlineCount := 0
		var startJob func()
		startJob = func() {
			timerFired := make(chan struct{})
			timer := env.NewTimer(func() { close(timerFired) })
			timer.Reset(10 * time.Millisecond)
			env.RunAsync(func() {
				if isInlineJob() {
					inlineCount++
					<-timerFired
				}
			}, func() {
				if timer.Stop(); inlineCount == 4 {
					env.Fail(errFinished)
				}
				startJob()
			})
		}
		env.NewTimer(startJob).Reset(0)
	})
}

func TestRunWaitsForInlineJob(t *testing.T) {
	requireTwoProcessors(t)
	hasEndedInline := false
	runUntilFinished(t, func(env node.Env) {
		jobStarted, machineFailed := make(chan struct{}), make(chan struct{})
		var failTimer node.Timer
		failTimer = env.NewTimer(func() {
			select {
			case <-jobStarted:
				env.Fail(errFinished)
				close(machineFailed)
			default:
				failTimer.Reset(time.Millisecond)
			}
		})
		env.NewTimer(func() {
			failTimer.Reset(0)
			env.RunAsync(func() {
				close(jobStarted)
				<-machineFailed
				time.Sleep(20 * time.Millisecond)
				hasEndedInline = isInlineJob()
			}, func() { t.Error("done ran after Fail") })
		}).Reset(0)
	})
	if !hasEndedInline {
		t.Fatal("Run returned before its job, or the job ran on a worker")
	}
}

// The durations straddle the limit, so the end of a job races with the takeover.
func TestEveryJobFinishesOnceAroundTheInlineLimit(t *testing.T) {
	requireTwoProcessors(t)
	const jobCount = 20
	runUntilFinished(t, func(env node.Env) {
		doneCount := 0
		var timer node.Timer
		timer = env.NewTimer(func() {
			index := doneCount
			env.RunAsync(func() {
				for startedAt := time.Now(); time.Since(startedAt) < time.Duration(1450+10*index)*time.Microsecond; {
					runtime.Gosched()
				}
			}, func() {
				if doneCount++; doneCount != index+1 {
					t.Errorf("job %d finished as number %d", index, doneCount)
				}
				if timer.Reset(60 * time.Millisecond); doneCount >= jobCount {
					env.Fail(errFinished)
				}
			})
		})
		timer.Reset(0)
	})
}
