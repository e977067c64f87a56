package mirror

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/bits"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	_ "modernc.org/sqlite" // The driver sqlite.
)

// The tables that only grow have no foreign keys, so that their owner can delete old rows. cordon_event_keys has the keys that
// each transaction with events wrote, by which a purge finds those events.
const schema = `
CREATE TABLE IF NOT EXISTS cordon_progress (collection TEXT PRIMARY KEY, source TEXT NOT NULL, position BIGINT NOT NULL, snapshot_cursor TEXT);
CREATE TABLE IF NOT EXISTS cordon_records (collection TEXT NOT NULL, key TEXT NOT NULL, position BIGINT NOT NULL, value TEXT, binary_value BYTEA,
	PRIMARY KEY (collection, key));
CREATE TABLE IF NOT EXISTS cordon_history (collection TEXT NOT NULL, key TEXT NOT NULL, position BIGINT NOT NULL, value TEXT, binary_value BYTEA,
	PRIMARY KEY (collection, key, position));
CREATE TABLE IF NOT EXISTS cordon_transactions (collection TEXT NOT NULL, position BIGINT NOT NULL, time TIMESTAMPTZ NOT NULL,
	company TEXT NOT NULL, client TEXT NOT NULL, roles TEXT NOT NULL, PRIMARY KEY (collection, position));
CREATE TABLE IF NOT EXISTS cordon_events (collection TEXT NOT NULL, position BIGINT NOT NULL, event_index INTEGER NOT NULL,
	contract TEXT NOT NULL, name TEXT NOT NULL, data JSON NOT NULL, PRIMARY KEY (collection, position, event_index));
CREATE TABLE IF NOT EXISTS cordon_event_keys (collection TEXT NOT NULL, key TEXT NOT NULL, position BIGINT NOT NULL, PRIMARY KEY (collection, key, position));
INSERT INTO cordon_event_keys SELECT collection, key, position FROM (SELECT collection, key, position FROM cordon_history UNION ALL
	SELECT collection, key, position FROM cordon_records) AS versions
	WHERE (collection, position) IN (SELECT collection, position FROM cordon_events) ON CONFLICT DO NOTHING`

// withoutValueStatistics keeps PostgreSQL from sampling the values of the table %[1]s into pg_stats, where no purge would reach them. Restating
// a column's type deletes the samples that a mirror of v0.3.0 has. That is impossible while a view uses the column, and the next start tries again.
const withoutValueStatistics = `
DO $$ BEGIN
	ALTER TABLE IF EXISTS %[1]s ALTER value SET STATISTICS 0, ALTER binary_value SET STATISTICS 0;
	IF EXISTS (SELECT FROM pg_stats WHERE tablename = '%[1]s' AND attname IN ('value', 'binary_value') AND schemaname = current_schema()) THEN
		ALTER TABLE %[1]s ALTER value TYPE TEXT, ALTER binary_value TYPE BYTEA;
	END IF;
EXCEPTION WHEN feature_not_supported THEN
	RAISE 'the statistics of %[1]s hold values that no purge would erase (%%); drop the views of its values, start the mirror, and create them again', SQLERRM;
END $$;`

// selectSchema limits the transaction to the schema of the mirror's existing tables, or else to the one for new tables. New tables
// in an earlier schema of search_path would hide the existing ones from every purge. Those that the role cannot write are another mirror's.
const selectSchema = `
SELECT set_config('search_path', coalesce((SELECT relnamespace::regnamespace::text FROM pg_class
	WHERE oid = to_regclass('cordon_progress') AND has_table_privilege(oid, 'INSERT')), quote_ident(current_schema())), true);`

// listPostgreSQLDefinitions returns the statements of each SQL transaction. A restated type locks out the table's readers, so
// each table has its own transaction: one that held two such locks could deadlock with a reader of both.
func listPostgreSQLDefinitions() []string {
	// This lock, which lasts for one transaction, lets two mirrors start at once.
	const lock = "SELECT pg_advisory_xact_lock(hashtext('cordon_progress'));" + selectSchema
	records, history := fmt.Sprintf(withoutValueStatistics, "cordon_records"), fmt.Sprintf(withoutValueStatistics, "cordon_history")
	// Keys sort as in the ledger.
	return []string{lock + records, lock + history, lock + strings.ReplaceAll(schema, "TEXT NOT NULL", `TEXT COLLATE "C" NOT NULL`) + ";" + records + history}
}

// selectFromEachTable fails unless schema has been applied. The tables of v0.3.0 lack cordon_event_keys.
const selectFromEachTable = "SELECT 1 FROM cordon_progress, cordon_records, cordon_history, cordon_transactions, cordon_events, cordon_event_keys LIMIT 0"

// limitIdleTransaction makes PostgreSQL release the locks of a mirror whose machine has lost power, which would otherwise block
// its successor until a TCP keepalive, after two hours. A transaction waits for nothing but the database. Connection poolers
// refuse this as a parameter of the session.
const limitIdleTransaction = "SET LOCAL idle_in_transaction_session_timeout = '30s'"

// maxStatementRows keeps a statement far below either system's limit of parameters.
const maxStatementRows = 256

// Database is an open SQLite or PostgreSQL database with the mirror's tables. One goroutine uses it at a time.
type Database struct {
	watch *serverWatch
	// connections has one connection. A second could wait for a lock behind a statement that waits for the first.
	connections *sql.DB
	// eraser is nil for PostgreSQL.
	eraser     *sqliteEraser
	statements map[statementKey]*sql.Stmt
}

type statementKey struct {
	template string
	rowCount int
}

// OpenDatabase takes a postgres:// URL or the path of an SQLite file, and creates what is absent.
func OpenDatabase(ctx context.Context, location string) (d *Database, err error) {
	d = &Database{statements: map[statementKey]*sql.Stmt{}}
	var definitions []string
	tableCheck := selectFromEachTable
	switch scheme, _, isURL := strings.Cut(location, "://"); {
	case scheme == "postgres" && isURL, scheme == "postgresql" && isURL:
		definitions, tableCheck = listPostgreSQLDefinitions(), selectSchema+tableCheck
		err = d.openPostgreSQL(ctx, location)
	case isURL:
		err = fmt.Errorf("the scheme %.16q is unknown, expected a postgres:// URL or the path of an SQLite file", scheme)
	default:
		// SQLite would convert a JSON number in a column of an unknown type. The purges of v0.3.0 may have left values behind.
		definitions = []string{strings.NewReplacer("BYTEA", "BLOB", "TIMESTAMPTZ", "TEXT", "JSON", "TEXT").Replace(schema) + ";" +
			erasureSchema + ";" + requestErasure + " WHERE EXISTS (SELECT 1 FROM cordon_progress)"}
		err = d.openSQLite(location)
	}
	if err != nil {
		return nil, err
	}
	d.connections.SetMaxOpenConns(1)
	if err := d.watch.runWatched(ctx, func(ctx context.Context) error { return d.createTables(ctx, tableCheck, definitions) }); err != nil {
		return nil, errors.Join(fmt.Errorf("create the tables: %w", err), d.Close())
	}
	return d, nil
}

// createTables runs definitions unless tableCheck succeeds.
func (d *Database) createTables(ctx context.Context, tableCheck string, definitions []string) error {
	defer d.watch.startOperation(true)()
	if _, err := d.connections.ExecContext(ctx, tableCheck); err == nil {
		return nil
	}
	for _, statements := range definitions {
		err := d.runTransaction(ctx, func(transaction *sql.Tx) error {
			_, err := transaction.ExecContext(ctx, statements)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *Database) openPostgreSQL(ctx context.Context, location string) error {
	config, err := pgx.ParseConfig(location)
	if err != nil {
		return err
	}
	// The driver sends UTF-8, but leaves the session in the encoding that the server chooses.
	config.RuntimeParams["client_encoding"] = "UTF8"
	d.connections, d.watch = startServerWatch(config)
	var encoding string
	err = d.watch.runWatched(ctx, func(ctx context.Context) error {
		defer d.watch.startOperation(false)()
		return d.connections.QueryRowContext(ctx, "SHOW server_encoding").Scan(&encoding)
	})
	// SQL_ASCII stores the bytes unchanged.
	if err == nil && encoding != "UTF8" && encoding != "SQL_ASCII" {
		err = fmt.Errorf("its encoding is %s, which cannot store all text; use one made by CREATE DATABASE name TEMPLATE template0 ENCODING 'UTF8' LOCALE 'C'", encoding)
	}
	if err != nil {
		return errors.Join(err, d.Close())
	}
	return nil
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
	// The log holds at least 256 MiB, so that a page of an index is copied to the file once for several small batches. A batch visits
	// each page once, so a cache of 64 MiB suffices.
	// A statement saves each page before it changes it, which takes a fifth of the time unless that journal is in memory.
	const settings = "_pragma=busy_timeout(60000)&_pragma=journal_mode(WAL)&_pragma=synchronous(NORMAL)&_txlock=immediate" +
		"&_pragma=cache_size(-65536)&_pragma=wal_autocheckpoint(65536)&_pragma=temp_store(MEMORY)"
	if d.connections, err = sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path, RawQuery: settings}).String()); err == nil {
		d.eraser = &sqliteEraser{connections: d.connections}
		d.eraser.checkpointer, err = sql.Open("sqlite", (&url.URL{Scheme: "file", Path: path}).String())
	}
	if err != nil {
		return err
	}
	// VACUUM copies the whole database to a temporary file, which must stay on this volume. The setting applies to the whole process.
	if _, err = d.connections.Exec("PRAGMA temp_store_directory = '" + strings.ReplaceAll(filepath.Dir(path), "'", "''") + "'"); err != nil {
		return errors.Join(err, d.Close())
	}
	return nil
}

// Close closes the connections.
func (d *Database) Close() (err error) {
	d.watch.close()
	if d.eraser != nil {
		err = d.eraser.checkpointer.Close()
	}
	return errors.Join(err, d.connections.Close())
}

func (d *Database) runTransaction(ctx context.Context, run func(*sql.Tx) error) error {
	transaction, err := d.connections.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = transaction.Rollback() }() // It fails after Commit.
	if d.eraser == nil {
		if _, err := transaction.ExecContext(ctx, limitIdleTransaction); err != nil {
			return err
		}
	}
	if err := run(transaction); err != nil {
		return err
	}
	return transaction.Commit()
}

// boundStatement is a prepared statement with its arguments, which exist only while it runs.
type boundStatement struct {
	*sql.Stmt
	appendArguments func(arguments []any) []any
}

// prepareForRows prepares template, whose %s stands for a list of rows, for the rows of appendRow, which have columnCount arguments each.
// It needs the connection, so no SQL transaction may be open.
func (d *Database) prepareForRows(
	ctx context.Context, template string, columnCount, rowCount int, appendRow func(arguments []any, index int) []any,
) (bound []boundStatement, _ error) {
	for nextIndex := 0; nextIndex < rowCount; {
		// Powers of two bound the number of prepared statements.
		startIndex, count := nextIndex, min(1<<(bits.Len(uint(rowCount-nextIndex))-1), maxStatementRows)
		statement, err := d.prepareStatement(ctx, statementKey{template, count}, func() string {
			return fmt.Sprintf(template, d.buildPlaceholders(count, columnCount))
		})
		if err != nil {
			return nil, err
		}
		bound, nextIndex = append(bound, boundStatement{statement, func(arguments []any) []any {
			for index := range count {
				arguments = appendRow(arguments, startIndex+index)
			}
			return arguments
		}}), nextIndex+count
	}
	return bound, nil
}

func (d *Database) prepareStatement(ctx context.Context, key statementKey, buildText func() string) (_ *sql.Stmt, err error) {
	if d.statements[key] == nil {
		d.statements[key], err = d.connections.PrepareContext(ctx, buildText())
	}
	return d.statements[key], err
}

func (d *Database) buildPlaceholders(rowCount, columnCount int) string {
	var rows []string
	placeholders := slices.Repeat([]string{"?"}, rowCount*columnCount)
	for index := 0; d.eraser == nil && index < len(placeholders); index++ {
		placeholders[index] = fmt.Sprint("$", index+1)
	}
	for row := range slices.Chunk(placeholders, columnCount) {
		rows = append(rows, "("+strings.Join(row, ",")+")")
	}
	return strings.Join(rows, ",")
}
