package mirror

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"
)

// A statement may wait for a lock or take minutes, so it has no timeout. A second connection shows whether the server still answers.

// silenceTimeout is how long PostgreSQL may take to answer a ping. Tests shorten it.
var silenceTimeout = 30 * time.Second

// ErrSilentServer means that PostgreSQL has neither answered nor refused a ping in time.
var ErrSilentServer = errors.New("the database server does not answer")

// serverWatch pings a server until it is closed. A nil one, as of SQLite, watches nothing.
type serverWatch struct {
	// ctx ends once the server is silent.
	ctx  context.Context
	stop context.CancelCauseFunc
}

// startServerWatch closes connections when it ends.
func startServerWatch(connections *sql.DB) *serverWatch {
	w, timeout := &serverWatch{}, silenceTimeout
	w.ctx, w.stop = context.WithCancelCause(context.Background())
	go func() {
		defer connections.Close()
		for w.ctx.Err() == nil {
			select {
			case <-w.ctx.Done():
			case <-time.After(timeout / 3):
			}
			ctx, cancel := context.WithTimeout(w.ctx, timeout)
			// A refusal, such as that of too many connections, is an answer.
			if err := connections.PingContext(ctx); err != nil && ctx.Err() != nil {
				w.stop(fmt.Errorf("%w within %s", ErrSilentServer, timeout))
			}
			cancel()
		}
	}()
	return w
}

// runWatched calls run with a context that also ends once the server is silent, and then returns that cause.
func (w *serverWatch) runWatched(ctx context.Context, run func(context.Context) error) error {
	if w == nil {
		return run(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.ctx, cancel)()
	err := run(ctx)
	if err != nil && w.ctx.Err() != nil {
		return context.Cause(w.ctx)
	}
	return err
}

func (w *serverWatch) close() {
	if w != nil {
		w.stop(nil)
	}
}
