package mirror

import (
	"context"
	"database/sql"
	"time"
)

// sqliteEraser removes purged values from SQLite's files. Zeroing deleted rows does not suffice, since SQLite leaves
// copies of a row behind when it rebalances pages. The SQL transaction of a purge therefore adds a row to
// cordon_pending_erasures, which stays until a VACUUM has rewritten the file and a checkpoint has emptied the log.
type sqliteEraser struct {
	connections *sql.DB
	// checkpointer waits only briefly for readers, so that a long report cannot stall the mirror.
	checkpointer *sql.DB
	// vacuumedID is the last row of cordon_pending_erasures that a VACUUM has followed.
	vacuumedID int64
	// nextVacuumAt gives the mirror at least half of the time for its batches.
	nextVacuumAt time.Time
}

const (
	erasureSchema = "CREATE TABLE IF NOT EXISTS cordon_pending_erasures (id INTEGER PRIMARY KEY AUTOINCREMENT)"
	// requestErasure can be followed by a WHERE clause.
	requestErasure = "INSERT INTO cordon_pending_erasures SELECT NULL"
	// checkpointRetryInterval is the pause after a long read has prevented a checkpoint.
	checkpointRetryInterval = time.Second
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
	if startedAt := time.Now(); pendingID > e.vacuumedID {
		if mayPostpone && startedAt.Before(e.nextVacuumAt) {
			return time.After(e.nextVacuumAt.Sub(startedAt)), nil
		}
		if _, err := e.connections.ExecContext(ctx, "VACUUM"); err != nil {
			return nil, err
		}
		e.vacuumedID, e.nextVacuumAt = pendingID, time.Now().Add(time.Since(startedAt))
	}
	var isBusy bool
	if err := e.checkpointer.QueryRowContext(ctx, "PRAGMA wal_checkpoint(TRUNCATE)").Scan(&isBusy, new(int), new(int)); err != nil || isBusy {
		return time.After(checkpointRetryInterval), err
	}
	_, err = e.connections.ExecContext(ctx, "DELETE FROM cordon_pending_erasures WHERE id <= ?", pendingID)
	return nil, err
}
