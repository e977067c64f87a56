package main

// These checks keep a voter with a lost or old voting record from contradicting its votes.
func init() {
	const abstention, incarnation = "internal/consensus/abstention.go", "internal/consensus/incarnation.go"
	const quorumLoss, copied = "internal/consensus/quorum_loss.go", "internal/consensus/copied_record.go"
	mutations = append(mutations, []mutation{
		{"Voting record: a commit is synced before its attestation", "internal/orderer/voter.go",
			"v.log.store.Sync(func() { v.log.deliverer.AttestThrough(height) })", "v.log.deliverer.AttestThrough(height)"},
		disable("Voting record: abstention after a start", abstention, "!round.IsAfter(r.joining.abstentionEnd)"),
		disable("Voting record: abstention before the rejoin term", abstention, "round.Term < r.joining.rejoinTerm"),
		{"Voting record: the lead of a forgotten vote", abstention, "const maxVoteLead = 2", "const maxVoteLead = 1"},
		{"Voting record: an incarnation's signature", incarnation, "if r.committee.verifySignatures(", "if false && r.committee.verifySignatures("},
		disable("Voting record: a superseded disk recovers", incarnation, "slices.Contains(voters, r.Self)"),
		disable("Voting record: a superseded disk is no witness", incarnation,
			"compareIncarnations(stated, r.incarnations.latest.findIncarnation(from)) < 0"),
		{"Voting record: witnesses hold the incarnation", "internal/consensus/incarnation.go",
			"compareIncarnations(answer.ownIncarnation, r.incarnations.announced) == 0", "true"},
		{"Voting record: a recovering voter is no witness", quorumLoss, "!status.Recovering || status.Salvaged", "true"},
		{"Voting record: a witness answers this start", quorumLoss, " && status.AnswerTo == r.joining.nonce", ""},
		{"Voting record: a witness has synced the rejoin term", quorumLoss, "a.syncedTerm >= q.rejoinTerm && ", ""},
		{"Voting record: the witnesses' notarizations", quorumLoss, " && !a.notarized.IsAfter(r.rules.Notarized)", ""},
		{"Voting record: every quorum has a witness", quorumLoss, " && !r.containsQuorum(others)", ""},
		disable("Voting record: a copy recovers", "internal/consensus/replica.go", "record.Copied"),
		{"Voting record: a copy waits for its whole cluster", copied, "if !hasAnswered {", "if !hasAnswered && false {"},
		disable("Voting record: a copy is a witness only if needed", copied, "nonWitnessCount <= 2*r.committee.faults"),
		{"Voting record: a copy has its cluster's notarizations", copied, " && !answer.notarized.IsAfter(r.rules.Notarized)", ""},
	}...)
}
