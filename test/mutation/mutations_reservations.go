package main

func init() {
	mutations = append(mutations, []mutation{
		{"Reservations: of a batch", "internal/orderer/mempool/verification.go", "batch.ReservedBytes <= ledger.MaxBatchReservedBytes", "true"},
		{"Reservations: of a section", "internal/orderer/mempool/block_checker.go", "] > ledger.MaxSectionReservedBytes", "] < 0"},
		{"Reservations: of the leader's selection", "internal/orderer/mempool/selection.go", "] > ledger.MaxSectionReservedBytes", "] < 0"},
		{"Reservations: count in a batch's share", "internal/orderer/mempool/selection.go", "int(summary.ReservedBytes)/", "0/"},
		{"Reservations: close a batch", "internal/orderer/admission/batcher.go", "b.reservedBytes == 0", "true"},
		{"Reservations: exclude no client", "internal/orderer/admission/reservations.go", "heldBytes <= maxSmallResultBytes", "false"},
		{"Reservations: evicted sessions are served", "internal/executor/sessions.go", "header != nil && ", "false && "},
	}...)
}
