// Package budget bounds the blocks per second of all shared collections of a cluster together.
//
// Each collection paces itself, so hundreds of collections with few transactions can overload a cluster while each of
// them appears idle. An orderer that measures an overload limits the block rate (rateLimit). The orderers of a cluster
// agree on one limit and divide it among the collections (Budget). For each collection, they request the resulting
// block interval from the committee, whose leader obeys it and whose voters add it to their timeouts (Share).
//
// Requests of a second kind make voters delay expensive blocks while a cluster's executors lag (WorkThrottle).
//
// Invariants:
//   - A cluster that has measured no overload sends nothing, so its messages are independent of other collections.
//   - f faulty orderers per cluster can neither impose an interval by their requests nor prevent one.
//   - An interval that an honest leader obeys has been sent to every voter by f+1 honest orderers of one cluster.
//   - No interval exceeds MaxInterval, so no collection is starved.
//
// See journal/block-budget.md.
package budget
