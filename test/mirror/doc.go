// Package mirror tests and measures "cordon mirror" on real processes, with SQLite and PostgreSQL.
package mirror
