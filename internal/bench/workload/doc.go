// Package workload parses benchmark workloads and draws their arrivals.
//
// It does no I/O besides reading the workload file, and all randomness comes
// from the workload's seed, so the load generator and the simulator draw the
// same transactions. docs/internals/benchmark.md describes the format.
package workload
