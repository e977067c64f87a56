// Package lanes has the state of a shared collection's lanes. docs/internals/lanes.md has the rules and their safety argument.
//
// A lane is one shard's cluster in every member. Its orderers verify and store that shard's batches, and report them to their own
// company's voters, which then order the digests alone. The types of this package take events and return decisions. They do no
// I/O and read no clock; package mempool sends the messages and runs the timers.
//
//   - Router decides, at an origin, which batches travel in the lane and which relays they avoid.
//     At the leader it decides which origins' batches do not.
//   - ReportTable counts, at a voter, the reports of each batch.
//   - RequestTable decides, at a follower, which batches enough voters have asked it to fetch.
//   - StatusTable has the heights that the company's other clusters have stored, and detects a cluster that does not report.
//
// Invariants:
//
//   - A batch counts as reported only with equal summaries from 2f+1 orderers of the cluster of its shard.
//   - A report counts only while the caller's ReportFilter accepts its sender and height.
//   - Each pair of a reporter and an origin has its own quota, so a faulty one displaces no other report.
package lanes
