// Package history reads and writes what benchmark clients sent and received:
// JSON Lines, one line per arrival, in no particular order. docs/internals/benchmark.md
// describes the format.
package history
