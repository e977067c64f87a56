// Package recentindex compares two indexes of the versions in an executor's value log: the hash index
// and sorted runs of package records, and Pebble behind an in-memory filter, which was rejected. Both use
// the same genesis tables. journal/record-store.md has the results of
//
//	GOMAXPROCS=2 go test ./experiments/recentindex -run XXX -bench . -benchtime 8000x
package recentindex
