package console

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// CancelOnHangup is for a command that must stop its nodes before it exits. It returns a context that ends when the
// terminal hangs up. Until stop is called, a write to a closed standard output fails instead of ending the process.
//
// SIGPIPE does not end the context, because a write to the socket of a node that is reloading raises it too.
func CancelOnHangup(ctx context.Context) (_ context.Context, stop func()) {
	brokenPipes := make(chan os.Signal, 1)
	signal.Notify(brokenPipes, syscall.SIGPIPE)
	ctx, stopHangups := signal.NotifyContext(ctx, syscall.SIGHUP)
	return ctx, func() {
		stopHangups()
		signal.Stop(brokenPipes)
	}
}
