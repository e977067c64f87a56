package mirror

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	_ "github.com/jackc/pgx/v5/stdlib" // The driver pgx.
	_ "modernc.org/sqlite"             // The driver sqlite.
)

// The tables that only grow have no foreign keys, so that their owner can delete old rows.
const schema = `
CREATE TABLE IF NOT EXISTS cordon_progress (collection TEXT PRIMARY KEY, source TEXT NOT NULL, position BIGINT NOT NULL, snapshot_cursor TEXT);
CREATE TABLE IF NOT EXISTS cordon_records (collection TEXT NOT NULL, key TEXT NOT NULL, position BIGINT NOT NULL, value TEXT, binary_value BYTEA,
	PRIMARY KEY (collection, key));
CREATE TABLE IF NOT EXISTS cordon_history (collection TEXT NOT NULL, key TEXT NOT NULL, position BIGINT NOT NULL, value TEXT, binary_value BYTEA,
	PRIMARY KEY (collection, key, position));
CREATE TABLE IF NOT EXISTS cordon_transactions (collection TEXT NOT NULL, position BIGINT NOT NULL, time TIMESTAMPTZ NOT NULL,
	company TEXT NOT NULL, client TEXT NOT NULL, roles TEXT NOT NULL, PRIMARY KEY (collection, position));
CREATE TABLE IF NOT EXISTS cordon_events (collection TEXT NOT NULL, position BIGINT NOT NULL, event_index INTEGER NOT NULL,
	contract TEXT NOT NULL, name TEXT NOT NULL, data JSON NOT NULL, PRIMARY KEY (collection, position, event_index))`

// maxStatementRows keeps a statement far below either system's limit of parameters.
const maxStatementRows = 256

// Database is an open SQLite or PostgreSQL database with the mirror's tables. One goroutine uses it at a time.
type Database struct {
	connections *sql.DB
	// checkpointer is nil for PostgreSQL. It waits only briefly for readers, so that a long report cannot stall the mirror.
	checkpointer *sql.DB
	isPostgreSQL bool
	statements   map[statementKey]*sql.Stmt
	// isLogClean is false while SQLite's files may hold a purged value, as they may after a kill.
	isLogClean bool
}

type statementKey struct {
	template string
	rowCount int
}

// OpenDatabase takes a postgres:// URL or the path of an SQLite file, and creates what is absent.
func OpenDatabase(ctx context.Context, location string) (d *Database, err error) {
	d = &Database{statements: map[statementKey]*sql.Stmt{}}
	// SQLite would convert a JSON number in a column of an unknown type.
	definitions := strings.NewReplacer("BYTEA", "BLOB", "TIMESTAMPTZ", "TEXT", "JSON", "TEXT").Replace(schema)
	switch scheme, _, isURL := strings.Cut(location, "://"); {
	case scheme == "postgres" && isURL, scheme == "postgresql" && isURL:
		// Keys sort as in the ledger. The lock, which lasts for these statements, lets two mirrors start at once.
		definitions = "SELECT pg_advisory_xact_lock(hashtext('cordon_progress'));" + strings.ReplaceAll(schema, "TEXT NOT NULL", `TEXT COLLATE "C" NOT NULL`)
		d.connections, err = sql.Open("pgx", location)
		d.isPostgreSQL = true
	case isURL:
		err = fmt.Errorf("the scheme %.16q is unknown, expected a postgres:// URL or the path of an SQLite file", scheme)
	default:
		err = d.openSQLite(location)
	}
	if err != nil {
		return nil, err
	}
	if _, err := d.connections.ExecContext(ctx, definitions); err != nil {
		return nil, errors.Join(fmt.Errorf("create the tables: %w", err), d.Close())
	}
	return d, nil
}

func (d *Database) openSQLite(path string) error {
	// SQLite would let everyone read a new file. Its journal gets this one's mode.
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	path, err = filepath.Abs(path)
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("open %s: %w", file.Name(), err)
	}
	// A power loss can then undo the last SQL transactions, with their progress.
	const settings = "_pragma=busy_timeout(60000)&_pragma=journal_mode(WAL)&_pragma=synchronous(NORMAL)&_pragma=cache_size(-65536)" +
		"&_pragma=secure_delete(ON)&_txlock=immediate"
	if d.connections, err = sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path, RawQuery: settings}).String()); err == nil {
		d.checkpointer, err = sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path, RawQuery: "_pragma=busy_timeout(100)"}).String())
	}
	return err
}

// truncateLog removes purged values from SQLite's files. If a long read prevents that, the next batch tries again.
func (d *Database) truncateLog(ctx context.Context) error {
	if d.checkpointer == nil {
		return nil
	}
	var isBusy bool
	err := d.checkpointer.QueryRowContext(ctx, "PRAGMA wal_checkpoint(TRUNCATE)").Scan(&isBusy, new(int), new(int))
	d.isLogClean = err == nil && !isBusy
	return err
}

// Close closes the connections.
func (d *Database) Close() (err error) {
	if d.checkpointer != nil {
		err = d.checkpointer.Close()
	}
	return errors.Join(err, d.connections.Close())
}

// executeForRows executes template, whose %s stands for a list of rows, with arguments that have columnCount for each row.
func (d *Database) executeForRows(ctx context.Context, transaction *sql.Tx, template string, columnCount int, arguments []any) error {
	// Powers of two bound the number of prepared statements.
	for rowCount := maxStatementRows; len(arguments) > 0; {
		if rowCount*columnCount > len(arguments) {
			rowCount /= 2
			continue
		}
		statement, err := d.prepareStatement(ctx, statementKey{template, rowCount}, columnCount)
		if err == nil {
			_, err = transaction.StmtContext(ctx, statement).ExecContext(ctx, arguments[:rowCount*columnCount]...)
		}
		if err != nil {
			return err
		}
		arguments = arguments[rowCount*columnCount:]
	}
	return nil
}

func (d *Database) prepareStatement(ctx context.Context, key statementKey, columnCount int) (_ *sql.Stmt, err error) {
	if d.statements[key] == nil {
		var rows []string
		placeholders := slices.Repeat([]string{"?"}, key.rowCount*columnCount)
		for index := 0; d.isPostgreSQL && index < len(placeholders); index++ {
			placeholders[index] = fmt.Sprint("$", index+1)
		}
		for row := range slices.Chunk(placeholders, columnCount) {
			rows = append(rows, "("+strings.Join(row, ",")+")")
		}
		d.statements[key], err = d.connections.PrepareContext(ctx, fmt.Sprintf(key.template, strings.Join(rows, ",")))
	}
	return d.statements[key], err
}
