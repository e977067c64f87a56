// Package apply executes planned blocks. It reads the store, and returns a block's writes and answers without storing
// or sending them.
//
//	state.go        starts a block on the state after its parent, and runs its two sections
//	load.go         reads a section's records within the load budget
//	write_list.go   reads the writes of blocks that are not stored yet
//	values.go       encodes the values that shards exchange
//	transaction.go  executes one transaction
//	outcome.go      detects retries and replays
//	claim.go        gives an idempotency key to one transaction
//	staging.go      stores the large values of cross-shard transactions until those execute
//	budget.go       shares the write and reply budgets among clients
//	contracts.go    runs approvals and keeps their write markers
//	step_debt.go    limits each client's steps over log time
//	horizon.go      moves the earliest readable position
//	revocations.go  refuses revoked clients, and stores revocations
//
// Invariants:
//
//   - The writes are a function of the log and the shard. The answers also depend on the company.
//   - Storage may hold versions of any later position, so every read names a position that execution has reached.
//   - Only the shard of a key decides whether that key fits in the load budget, so all slices agree.
package apply
