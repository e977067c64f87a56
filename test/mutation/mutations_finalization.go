package main

func init() {
	mutations = append(mutations, []mutation{
		{"Finalization: delivers only with a quorum", "internal/ledger/finalization.go", "len(votes) != 2*d.OrdererFaults+1", "false"},
		{"Finalization: delivers no closing block", "internal/ledger/finalization.go", " && header.CountBytes() > 0", ""},
		{"Finalization: delivers no shared block", "internal/ledger/finalization.go", "len(c.Committee) == 1 && ", ""},
		{"Finalization: readiness awaits a notarized block", "internal/orderer/status.go", "l.voter.replica.HasUndecidedCatchUp()", "false"},
		{"Finalization: an audit awaits a notarized block", "internal/audit/audit.go", "lastHeight == 0 && log.isUndecided()", "false"},
	}...)
}
