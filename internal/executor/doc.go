// Package executor executes one shard of each of a company's collections.
//
// Each collection has a pipeline, which connects these packages. None of them knows its caller.
//
//	prepare   verifies and decrypts batches and blocks; at most maxPreparedBlocks wait for execution
//	plan      numbers a block's keys, and computes each shard's slice
//	apply     executes one block at a time
//	exchange  trades that block's cross-section values with the other shards
//	release   builds the signed replies and the block record; at most maxUnstoredBlocks wait for it
//
// A block passes through this package's files in this order:
//
//	inbox.go            buffers deliveries; the first valid copy of a height wins
//	preparation.go      passes them to package prepare, with the keys of keys.go and sessions.go
//	execution_queue.go  runs the blocks in order, and waits for dependencies and for the exchange
//	execution.go        runs a block's two sections
//	storage_queue.go    signs, sends and then stores executed blocks, while later ones execute
//	record.go           writes a block's versions and its record
//
// block_copier.go replaces the execution of blocks that the peers have long finished.
// transfer.go connects package statesync, which copies state from peers and decides when a
// started executor is ready. snapshots.go holds back a block that needs a snapshot's root or missing
// history. maintenance.go runs the merges of the store, and pruning.go installs a base.
//
// Invariants:
//
//   - A block record is a function of the log, the company and the shard, and
//     its hash is the state digest. Its writes do not depend on the company.
//   - Storage may hold versions of any later position, so every read whose
//     result is used names a position that execution has reached.
//   - Execution reads the writes of unstored blocks from memory. Everything else reads only stored positions.
//   - A progress record is written with or after the versions that it covers.
//   - A checkpoint share is sent only after its state is synced.
//   - Collections share no queue. A block waits only for earlier blocks, for the
//     same block at other shards, and for the dependencies that it reads.
//   - Methods of worker do the disk I/O and the heavy computation. After New they
//     run only inside Env.RunAsync. The event loop parses streamed batches and verifies the next blocks.
package executor
