// Package check decides whether a history keeps the ledger's promises.
//
// It is a pure model that shares no execution code with the ledger. Each
// collection is replayed serially by position from its preloaded state. A copy
// is replayed with the value that it returned, and that value is verified during
// the replay of its source collection. Collections are therefore checked in
// parallel, and no old version of a record is kept.
//
// Positions may have gaps, because retries and no-ops take positions. The record
// scale is not needed: every index below workload.MaxRecordCount was preloaded.
package check
