// Package exchange trades the values of cross sections between the shards of one company.
//
// After its shard section, an executor pushes to each other shard the values that its slice needs. It accepts a shard's
// values once g+1 of that shard's executors have sent the same bytes, and requests those that did not arrive.
//
// Invariants:
//
//   - Values count only for the plan that they were loaded for: the first, or the one without revoked clients.
//   - The memory for a sibling's values and requests is bounded per sibling, so a faulty one displaces no other.
//   - No values are requested while a copy of them is in transit.
//   - The messages to one shard keep their order, although Sender defers some.
//   - All methods run on the event loop.
package exchange
