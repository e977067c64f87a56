// Package flowcontrol lengthens the block interval of all shared collections of an overloaded cluster.
//
// Each collection paces itself by its own load, so hundreds of collections with few transactions can overload a cluster
// while each of them appears idle. An orderer raises one interval while it measures an overload, and lowers it afterwards
// (controller). The orderers of a cluster exchange those measurements, and request the result from the companies with
// which they have active collections (Budget). Leaders obey it, and voters add it to their timeouts (Share).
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
package flowcontrol
