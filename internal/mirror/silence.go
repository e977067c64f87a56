package mirror

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"
)

// A statement may wait for a lock, so it has no timeout. A second connection shows whether the server still answers, and
// whether the backend of the first connection advances from statement to statement.

// silenceTimeout is how long PostgreSQL may take to answer that connection. Tests shorten it.
var silenceTimeout = 30 * time.Second

const (
	checksPerTimeout = 3
	// A backend that waits for no other session is stalled after one minute in the same state. If it may be running
	// a statement whose work grows with the tables, or if the server does not show its state, the limit is one hour.
	maxStalledCheckCount, maxSlowCheckCount = 2 * checksPerTimeout, 120 * checksPerTimeout
)

// selectBackendState finds no row if the server tracks no activity, or if the process ID is that of a connection pooler.
const selectBackendState = `SELECT state_change::text, state = 'active', cardinality(pg_blocking_pids(pid)) > 0 OR wait_event IS NOT DISTINCT FROM 'SyncRep'
	FROM pg_stat_activity WHERE pid = %d AND state_change IS NOT NULL`

var (
	// ErrSilentServer means that PostgreSQL has neither answered nor refused a query in time.
	ErrSilentServer = errors.New("the database server does not answer")
	// ErrStalledBackend means that the server answers, but the process that serves the mirror's connection does not.
	ErrStalledBackend = errors.New("the database backend of this mirror does not answer")
)

// serverWatch checks a server until it is closed. A nil one, as of SQLite, watches nothing.
type serverWatch struct {
	// ctx ends once the server is silent or the backend is stalled.
	ctx  context.Context
	stop context.CancelCauseFunc
	// backendID is the process ID of the mirror's connection. operation is nil unless the mirror waits for that connection.
	backendID atomic.Uint32
	operation atomic.Pointer[operation]
}

// operation is a sequence of statements between which the mirror waits for nothing else.
type operation struct{ mayBeSlow bool }

// backendState is what one check has observed.
type backendState struct {
	operation *operation
	// changeTime is empty if the state is unknown.
	changeTime                  string
	isActive, isAwaitingSession bool
}

// startServerWatch returns the connections for the mirror's statements, and their watch.
func startServerWatch(config *pgx.ConnConfig) (*sql.DB, *serverWatch) {
	w := &serverWatch{}
	w.ctx, w.stop = context.WithCancelCause(context.Background())
	go w.runChecks(stdlib.OpenDB(*config), silenceTimeout)
	return stdlib.OpenDB(*config, stdlib.OptionAfterConnect(func(_ context.Context, connection *pgx.Conn) error {
		w.backendID.Store(connection.PgConn().PID())
		return nil
	})), w
}

func (w *serverWatch) runChecks(connections *sql.DB, timeout time.Duration) {
	defer connections.Close()
	var previous backendState
	for unchangedCount := 0; w.ctx.Err() == nil; {
		select {
		case <-w.ctx.Done():
		case <-time.After(timeout / checksPerTimeout):
		}
		state := w.readBackendState(connections, timeout)
		if unchangedCount++; state != previous || state.operation == nil || state.isAwaitingSession {
			previous, unchangedCount = state, 0
			continue
		}
		mayBeSlow := state.changeTime == "" || state.isActive && state.operation.mayBeSlow
		if unchangedCount >= maxSlowCheckCount || unchangedCount >= maxStalledCheckCount && !mayBeSlow {
			w.stop(fmt.Errorf("%w within %s; resume or kill process %d on the database server, since it may hold locks",
				ErrStalledBackend, time.Duration(unchangedCount)*timeout/checksPerTimeout, w.backendID.Load()))
		}
	}
}

// readBackendState stops the watch if the server is silent. A refusal, such as that of too many connections, is an answer.
func (w *serverWatch) readBackendState(connections *sql.DB, timeout time.Duration) backendState {
	ctx, cancel := context.WithTimeout(w.ctx, timeout)
	defer cancel()
	state := backendState{operation: w.operation.Load()}
	// The simple protocol prepares no statement, which a connection pooler might lose.
	row := connections.QueryRowContext(ctx, fmt.Sprintf(selectBackendState, w.backendID.Load()), pgx.QueryExecModeSimpleProtocol)
	if err := row.Scan(&state.changeTime, &state.isActive, &state.isAwaitingSession); err != nil && ctx.Err() != nil {
		w.stop(fmt.Errorf("%w within %s", ErrSilentServer, timeout))
	}
	return state
}

// startOperation makes the watch require progress until the result is called. mayBeSlow is true if a statement's work may grow with the tables.
func (w *serverWatch) startOperation(mayBeSlow bool) (finishOperation func()) {
	if w == nil {
		return func() {}
	}
	w.operation.Store(&operation{mayBeSlow})
	return func() { w.operation.Store(nil) }
}

// runWatched calls run with a context that also ends with the watch, and then returns that cause.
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
