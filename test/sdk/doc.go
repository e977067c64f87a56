// Package sdk tests how the SDK batches transactions, observes positions and selects shards, on real processes.
package sdk
