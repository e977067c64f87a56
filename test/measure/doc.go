// Package measure holds benchmarks of the cost of faults on real processes. Each
// prints its figures, fails if one exceeds its target, and checks its history.
// They need a machine that runs nothing else:
//
//	go test ./test/measure -bench CommitGap -v -timeout 1h
//
// The benchmarks are CommitGap, PausedFilter, FaultyFilter, CompanyIsolation and
// Memory. The flags -workload, -record-scale and -rate select the load, and
// -window and -memory-duration how long it is measured.
//
// SlowOrderer and KillAndReturn take the same flags, and need a workload with several shards, such as
// workloads/one-company.json. They compare the p99 with the fault-free one, and print it over time.
// Healing times the first receipts after a partition of -partition.
//
// ContractTransfer has its own load. It compares a contract with the built-in transfer.
//
// Queries has no fault and no target. It times each feature through the SDK and the commands.
// Gateway does the same through HTTP. Import times the import of a large file, and Restart a restart of every node.
//
// HeavyNeighbor has no target either. It times light clients beside one with scans or endless contract calls.
//
// Backup times the backup commands, and Retention prints the nodes' disk use while they prune. -history sets the duration of their load.
//
// LargeReplies reports the peak memory of each role while clients read 2 MiB at a time.
package measure
