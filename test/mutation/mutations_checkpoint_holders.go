package main

func init() {
	const orderer, readiness = "internal/orderer/", "internal/executor/statesync/readiness.go"
	mutations = append(mutations, []mutation{
		{"Checkpoint: a new connection discards votes", orderer + "checkpoint/voter.go", "\tv.DiscardVotes(peer)\n", ""},
		{"Checkpoint: a broken connection discards votes", orderer + "log.go", "\tl.checkpoints.DiscardVotes(peer)\n", ""},
		{"Checkpoint: concurrent recoveries", "internal/catchup/rounds.go", "if t.areRecoveriesConcurrent() {", "if true {"},
		{"Checkpoint: the same start in both rounds", orderer + "catch_up.go",
			"answer.RecoveryNonce = c.checkpoints.GetStartNonce()", "answer.RecoveryNonce = 1"},
		{"Readiness: the same start in both rounds", readiness, "r.answers.GetStartNonce()", "1"},
		disable("Readiness: a recovering report is of this round", readiness,
			"report.GetRecovering() && report.GetNonce() != r.answers.GetRoundNonce()"),
	}...)
}
