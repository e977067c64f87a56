package main

func init() {
	mutations = append(mutations, []mutation{
		{"Reservations: of a batch", "internal/orderer/mempool/verification.go", "batch.ComputeReservation(m.log.GetDelivered().GetRules()) <= ledger.MaxBatchReservedBytes", "true"},
		{"Reservations: of a section", "internal/orderer/mempool/block_checker.go", "] > ledger.MaxSectionReservedBytes", "] < 0"},
		{"Reservations: of the leader's selection", "internal/orderer/mempool/selection.go", "] > ledger.MaxSectionReservedBytes", "] < 0"},
		{"Reservations: count in a batch's share", "internal/orderer/mempool/selection.go", "computeMaxReservation(summary)/", "0/"},
		{"Reservations: include declared steps", "internal/ledger/steps.go", "addReservedBytes(s.ReservedBytes, s.StepBytes)", "s.ReservedBytes"},
		{"Reservations: steps of a submission", "internal/ledger/steps.go", "MaxDeclaredSteps/s.Envelope.TransactionCount", "MaxDeclaredSteps"},
		disable("Reservations: a header counts its steps", "internal/orderer/mempool/block_checker.go", "!header.HasReservations(reservedBytes)"),
		{"Reservations: uncounted steps are not granted", "internal/executor/plan/shares.go", "areCounted && extraSteps > 0", "areCounted || extraSteps > 0"},
		disable("Reservations: format 2 ignores declared steps", "internal/ledger/steps.go", "!rules.DeclaresSteps"),
		{"Reservations: close a batch", "internal/orderer/admission/batcher.go", "b.reservedBytes == 0", "true"},
		{"Reservations: evicted sessions are served", "internal/executor/sessions.go", "header != nil && ", "false && "},
	}...)
}
