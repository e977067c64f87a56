package clientcli

import (
	"context"
	"errors"
	"os"
	"time"

	"pinegate.example/cordon/client"
)

const profileCheckInterval = 500 * time.Millisecond

var errProfileReplaced = errors.New("the profile was replaced")

// runAcrossRenewals calls run with ledger. Whenever the profile's file is replaced by a valid one, it ends that call's
// context, calls onRenewal, and calls run again with the new profile. It closes only the clients that it has opened.
func (o *Options) runAcrossRenewals(ctx context.Context, ledger *client.Client, onRenewal func(), run func(context.Context, *client.Client) error) error {
	path, err := o.FindProfile()
	if err != nil {
		return err
	}
	for current := ledger; ; {
		runCtx, cancel := context.WithCancelCause(ctx)
		successors := make(chan *client.Client, 1)
		go func(previous *client.Client) {
			successors <- o.awaitSuccessor(runCtx, previous, path)
			cancel(errProfileReplaced)
		}(current)
		err := run(runCtx, current)
		isReplaced := errors.Is(context.Cause(runCtx), errProfileReplaced)
		cancel(nil)
		successor := <-successors
		if current != ledger {
			_ = current.Close() // Close never fails.
		}
		if !isReplaced || successor == nil {
			if successor != nil {
				_ = successor.Close()
			}
			return err
		}
		current = successor
		onRenewal()
	}
}

// awaitSuccessor returns a client of the next valid profile that replaces the file at path, or nil once ctx ends.
func (o *Options) awaitSuccessor(ctx context.Context, current *client.Client, path string) *client.Client {
	for ticks := time.Tick(profileCheckInterval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		// A named pipe would block.
		info, err := os.Stat(path)
		if err != nil || !info.Mode().IsRegular() || os.SameFile(info, o.profileInfo) && info.ModTime().Equal(o.profileInfo.ModTime()) {
			continue
		}
		// The file may be incomplete, so the next check tries again.
		if successor, err := current.OpenSuccessor(path); err == nil {
			o.profileInfo = info
			return successor
		}
	}
}
