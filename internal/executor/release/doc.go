// Package release turns an executed block into its block record and its releases, and streams this executor's shares of
// those to the filters. It reads the store, and leaves writing to its caller.
//
//	record.go          builds and parses block records
//	query.go           answers a block's queries
//	reply.go           seals the replies
//	query_pages.go     keeps large pages out of a record of format 1, and computes them again
//	encapsulations.go  keeps a block's encapsulations for peers that lag
//	stored_bundles.go  separates what is deleted after a stable checkpoint
//	sign.go            signs bundles and checkpoints
//	reload.go          rebuilds releases from the store
//	outbox.go          streams the shares, on the event loop
//
// Invariants:
//
//   - A release is a function of the log, the company and the shard.
//   - A rebuilt bundle leaves the executor only if it matches the stored statement.
package release
