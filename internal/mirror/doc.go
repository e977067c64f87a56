// Package mirror keeps a collection's records, history and events in SQLite or PostgreSQL.
//
// Each SQL transaction also advances the collection's row of cordon_progress, and fails unless that row is what the
// mirror last wrote. The tables therefore always hold one position of the ledger, whenever a mirror is killed and however many run.
package mirror
