// Command overload judges a run of a workload in workloads/overload. docs/internals/benchmark.md has the procedure.
//
//	overload light PROFILE COLLECTION > LIGHT_HISTORY
//	overload report HISTORY LIGHT_HISTORY
//
// The first command is a light client with its own connections, and runs beside the load generator until it
// is interrupted. The second prints each burst's throughput, the light client's latency and the time to recover.
package main
