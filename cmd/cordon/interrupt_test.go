package main

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

// blockedStream calls interrupt at each read or write, which then blocks until the test ends.
type blockedStream struct {
	t         *testing.T
	interrupt context.CancelFunc
}

func (s blockedStream) Read([]byte) (int, error) {
	s.interrupt()
	<-s.t.Context().Done()
	return 0, io.ErrClosedPipe
}

func (s blockedStream) Write(data []byte) (int, error) { return s.Read(data) }

func TestInterruptEndsACommandWithBlockedStreams(t *testing.T) {
	t.Setenv(clientcli.ProfileVariable, submissiontest.StartCluster(t).WriteProfile())
	for _, arguments := range []string{"put maker k --file -", "get maker k"} {
		ctx, cancel := context.WithCancel(t.Context())
		root, result := newRootCommand(), make(chan error, 1)
		root.SetArgs(strings.Fields(arguments))
		root.SetIn(blockedStream{t, cancel})
		root.SetOut(blockedStream{t, cancel})
		root.SetErr(io.Discard)
		go func() { result <- root.ExecuteContext(ctx) }()
		select {
		case err := <-result:
			if err == nil || !strings.Contains(err.Error(), "interrupted") {
				t.Errorf("%s returned %v, expected an interruption", arguments, err)
			}
			coder, hasCode := errors.AsType[exitCoder](err)
			if strings.HasPrefix(arguments, "put") && (!hasCode || coder.GetExitCode() != clientcli.ExitNotSent) {
				t.Errorf("%s returned %v, expected the exit code %d", arguments, err, clientcli.ExitNotSent)
			}
		case <-time.After(30 * time.Second):
			t.Fatalf("%s ignores the end of its context", arguments)
		}
	}
}

func TestInterruptedWatchFailsIfItHasAnEnd(t *testing.T) {
	t.Setenv(clientcli.ProfileVariable, submissiontest.StartCluster(t).WriteProfile())
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for flags, isFailure := range map[string]bool{"": false, "--until 30": true, "--limit 30": true} {
		root := newRootCommand()
		root.SetArgs(strings.Fields("watch maker --after 0 " + flags))
		root.SetErr(io.Discard)
		if err := root.ExecuteContext(ctx); (err != nil) != isFailure {
			t.Errorf("watch %s returned %v, expected failure %t", flags, err, isFailure)
		}
	}
}

// A kill leaves the directory as it is while the transaction is pending.
func TestReceiptFileIsAbsentUntilComplete(t *testing.T) {
	cluster, directory := submissiontest.StartCluster(t), t.TempDir()
	t.Setenv(clientcli.ProfileVariable, cluster.WriteProfile())
	cluster.SetBehavior(func(orderer *submissiontest.Orderer, received *ledger.Submission) *wire.Message {
		if info, err := os.Stat(filepath.Join(directory, "receipt.json")); err == nil && info.Size() == 0 {
			t.Error("receipt.json is an empty file while the transaction is pending")
		}
		return submissiontest.AnswerCorrectly(orderer, received)
	})
	runTransactionSteps(t, []transactionStep{
		{"add maker a 1 --receipt " + filepath.Join(directory, "receipt.json"), "", 0, "1\n"},
		{"add maker a 1 --receipt " + filepath.Join(directory, "receipt.json"), "", 1, "exists"},
		{"add maker a 1 --receipt " + filepath.Join(directory, "absent", "receipt.json"), "", 1, "no such file"},
		{"get maker a", "", 0, "1\n"},
	})
}
