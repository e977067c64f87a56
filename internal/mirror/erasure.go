package mirror

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"time"
)

// sqliteEraser removes purged values from SQLite's files. Zeroing deleted rows does not suffice, since SQLite leaves
// copies of a row behind when it rebalances pages. The SQL transaction of a purge therefore adds a row to
// cordon_pending_erasures, which stays until a VACUUM has rewritten the file and a checkpoint has emptied the log.
type sqliteEraser struct {
	connections *sql.DB
	// checkpointer has its own busy timeout, which is how long a checkpoint waits for readers.
	checkpointer *sql.DB
	// checkpointTimeout doubles with each failure. A checkpoint needs two successive reads to end without a batch in between.
	checkpointTimeout time.Duration
	// vacuumedID is the last row of cordon_pending_erasures that a VACUUM has followed.
	vacuumedID int64
	// nextAttemptAt gives the mirror at least half of the time for its batches.
	nextAttemptAt time.Time
}

const (
	erasureSchema = "CREATE TABLE IF NOT EXISTS cordon_pending_erasures (id INTEGER PRIMARY KEY AUTOINCREMENT)"
	// requestErasure can be followed by a WHERE clause.
	requestErasure = "INSERT INTO cordon_pending_erasures SELECT NULL"

	minCheckpointTimeout = 100 * time.Millisecond
	// maxCheckpointTimeout bounds how long a long report holds back a batch.
	maxCheckpointTimeout = 10 * time.Second
)

// erasePurgedValues returns a channel that says when to call it again, or nil if no erasure is pending. e may be nil.
func (e *sqliteEraser) erasePurgedValues(ctx context.Context, mayPostpone bool) (<-chan time.Time, error) {
	if e == nil {
		return nil, nil
	}
	var pendingID int64
	err := e.connections.QueryRowContext(ctx, "SELECT coalesce(max(id), 0) FROM cordon_pending_erasures").Scan(&pendingID)
	if err != nil || pendingID == 0 {
		return nil, err
	}
	startedAt := time.Now()
	if mayPostpone && startedAt.Before(e.nextAttemptAt) {
		return time.After(e.nextAttemptAt.Sub(startedAt)), nil
	}
	if pendingID > e.vacuumedID {
		if _, err := e.connections.ExecContext(ctx, "PRAGMA temp_store = FILE; VACUUM; PRAGMA temp_store = MEMORY"); err != nil {
			return nil, err
		}
		e.vacuumedID = pendingID
	}
	e.checkpointTimeout = min(max(2*e.checkpointTimeout, minCheckpointTimeout), maxCheckpointTimeout)
	if !mayPostpone {
		e.checkpointTimeout = maxCheckpointTimeout
	}
	var isBusy bool
	statements := fmt.Sprintf("PRAGMA busy_timeout = %d; PRAGMA wal_checkpoint(TRUNCATE)", e.checkpointTimeout.Milliseconds())
	err = e.checkpointer.QueryRowContext(ctx, statements).Scan(&isBusy, new(int), new(int))
	e.nextAttemptAt = time.Now().Add(time.Since(startedAt))
	switch {
	case err != nil:
		return nil, err
	case isBusy && mayPostpone:
		return time.After(time.Until(e.nextAttemptAt)), nil
	case isBusy:
		return nil, errors.New("the tables are complete, but another program's read keeps purged values in the database's log; end that read, and repeat the command")
	}
	e.checkpointTimeout = 0
	_, err = e.connections.ExecContext(ctx, "DELETE FROM cordon_pending_erasures WHERE id <= ?", pendingID)
	return nil, err
}
