// Package promises checks docs/internals/guarantees.md from the outside.
//
// It records every transaction and query that clients make through the public SDK
// and the gateway while real processes fail and contracts are upgraded, and compares
// the record with a model written from the manual. The recorder and the checker
// import no other package of the product than the SDK. Transfers, calls with discovered
// keys, evaluations, files and loads run beside that load, each with a model of its own.
//
//	go test ./test/promises -v -timeout 30m -duration 5m -seed 2
//
// A longer run also performs the procedures of the operators' guide.
// A second, short run replaces a company's authority key.
// The seed fixes the faults and each worker's random draws, but not their timing.
// -member-changes adds a run in which a collection gains a member, loses one and passes a retention.
// -companies 4 adds a collection that continues without one of its members.
// -advance-clocks then lets 26 hours pass, uses idempotency keys again, and compares the members' records.
// With -discard-unsynced, which needs root on Linux, a power loss also discards unsynced writes.
package promises
