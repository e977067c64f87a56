// Package query answers one page of a query on one shard, and merges the shards' pages.
//
// On an executor:
//
//	changes.go   records the authors and events of a block's transactions
//	budget.go    divides a block's work among its queries
//	page.go      answers gets, scans and outcomes; history.go and feed.go answer the rest
//
// On a client, without I/O, so that the simulation runs what the SDK runs:
//
//	reader.go    reads gets and histories in rounds of pages
//	scanner.go   merges the pages of a scan
//	follower.go  reads the change feed
//	read_ahead.go  divides the rest of a scan or a feed into ranges
//
// validate.go and row.go serve both.
//
// Invariants:
//
//   - A page, and the work charged for it, is a function of the query and of the log
//     through the horizon. Stored versions past the horizon are neither returned nor charged.
//   - A page ends at the first row boundary, or for a feed the first transaction
//     boundary, at which its work is used up. It always advances.
//   - No function panics on bad input, and no error contains a key or a value.
package query
