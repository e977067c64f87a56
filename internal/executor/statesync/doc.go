// Package statesync copies state between the executors of one cluster. Package fetch selects the peers and carries the data.
//
//	service.go    what the collections of a node share; replica.go is one collection's part
//	genesis.go    fetches a genesis
//	catch_up.go   fetches a snapshot and the later block records, through a stable checkpoint
//	oldest_origin.go  selects the base from which a transfer starts
//	recent_blocks.go  fetches the blocks after the stable checkpoint, on which g+1 peers agree
//	header.go     fetches the header of one certified block
//	origin_search.go  finds an earlier base or the genesis to start from, if no peer has the certified base
//	replacement.go  ends a slow transfer of records once a later snapshot is cheaper
//	steps.go  stores the records of a long transfer in the order in which a retention deletes them
//	step_list.go  learns the ends of those steps from the peers, if all agree
//	history.go    fetches the block records before that snapshot, in the background
//	space.go      sums and reserves the disk space that all collections still need
//	parts.go      copies chunks, and records.go block records
//	record_ranges.go  requests those records from all peers at once
//	snapshots.go  computes snapshots, in the background
//	pacer.go      keeps background work behind live traffic
//	server.go     answers peers, within a budget
//	readiness.go  decides when an executor that has started has what its peers have
//
// Invariants:
//
//   - Nothing that a peer sent is stored before it is verified against the descriptor, a stable checkpoint or the digests of g+1 peers.
//   - A node serves its peers with one job at a time, at a bounded rate.
//   - The peers take turns, and so do the collections of each peer.
package statesync
