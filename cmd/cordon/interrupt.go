package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// interruptTimeout is how long a write to standard output may block after an interrupt.
const interruptTimeout = 2 * time.Second

// handleInterrupts makes client commands and their descendants end on a signal, even while their I/O blocks.
// It returns commands.
func handleInterrupts(commands ...*cobra.Command) []*cobra.Command {
	for _, command := range commands {
		handleInterrupts(command.Commands()...)
		if run := command.RunE; run != nil {
			command.RunE = func(command *cobra.Command, arguments []string) error {
				defer installInterruptHandlers(command)()
				return run(command, arguments)
			}
		}
	}
	return commands
}

func installInterruptHandlers(command *cobra.Command) (uninstall func()) {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(command.Context(), signals...)
	streams := interruptibleStreams{ctx, command.InOrStdin(), command.OutOrStdout()}
	command.SetContext(ctx)
	command.SetIn(streams)
	command.SetOut(streams)
	finished := make(chan struct{})
	// A command that is blocked elsewhere, such as on a named pipe, ends at the next signal. The delay
	// lets it report its outcome if one signal is delivered twice, to the process and to its group.
	unregister := context.AfterFunc(ctx, func() {
		select {
		case <-time.After(interruptTimeout):
			signal.Reset(signals...)
		case <-finished:
		}
	})
	return func() {
		unregister()
		close(finished)
		stop()
	}
}

// interruptibleStreams abandons a read when ctx ends, and a write interruptTimeout later.
type interruptibleStreams struct {
	ctx    context.Context
	input  io.Reader
	output io.Writer
}

func (s interruptibleStreams) Read(data []byte) (int, error) {
	buffer := make([]byte, len(data))
	count, err := s.runTransfer(s.input.Read, buffer, 0)
	return copy(data, buffer[:count]), err
}

func (s interruptibleStreams) Write(data []byte) (int, error) {
	return s.runTransfer(s.output.Write, bytes.Clone(data), interruptTimeout)
}

// runTransfer waits for transfer until timeout after the end of s.ctx. An abandoned transfer retains buffer.
func (s interruptibleStreams) runTransfer(transfer func([]byte) (int, error), buffer []byte, timeout time.Duration) (int, error) {
	var count int
	var err error
	finished := make(chan struct{})
	go func() {
		count, err = transfer(buffer)
		close(finished)
	}()
	select {
	case <-finished:
		return count, err
	case <-s.ctx.Done():
	}
	select {
	case <-finished:
		return count, err
	case <-time.After(timeout):
		return 0, errors.New("interrupted while standard input or output was blocked")
	}
}
