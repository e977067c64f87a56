package main

func init() {
	const consensusFile, ordererFile = "internal/consensus/membership.go", "internal/orderer/membership.go"
	mutations = append(mutations,
		mutation{"Membership: a removal needs a majority", "internal/ledger/membership.go", " && 2*len(m.Approvers) > memberCount", ""},
		disable("Membership: follows from the parent", "internal/ledger/change.go", "!proto.Equal(membership, header.Membership)"),
		disable("Membership: a former member replaces no seat", "internal/ledger/change.go", "!slices.Contains(members, approvers[0])"),
		mutation{"Membership: every report of a leaving member", consensusFile, "!slices.ContainsFunc(r.committee.Voters, isMissing)", "isMissing != nil"},
		disable("Membership: no commit above a report", "internal/consensus/chain.go", "r.ignoresOrdinaryCommits()"),
		mutation{"Refused keys: the cluster confirms a commit", "internal/orderer/renewal/confirmation.go", "2*r.Directory.OrdererFaults", "r.Directory.OrdererFaults"},
		mutation{"Membership: no message to a former member", ordererFile, "return l.collection.HasMember(company)", "return false"},
		disable("Membership: a removed member writes nothing", "internal/submission/opened.go", "header.HasRemoved(ledger.CompanyID(envelope.Company))"),
		disable("Membership: a closed collection takes no write", "internal/executor/apply/transaction.go", "r.Block.Header.IsClosed()"),
		mutation{"Retention: one peer's horizon counts only in a recovery", "internal/orderer/outdated_log.go", "if l.isRecovering() {", "if true {"},
		mutation{"Membership: no offer of an unreadable dependency", "internal/orderer/approval_offer.go", " && o.isOfferable(approval.Change)", ""},
		mutation{"Membership: an omitted member gets no later block", "internal/consensus/archive.go", "if a.isOmitted(from) {", "if false {"},
		mutation{"Membership: a cycle closes together", ordererFile, "!log.hasApprovedClosure() || ", ""},
		mutation{"Membership: omitted members hold back deletions", "internal/executor/pruning.go", "unawareCount >= minOmittingQuorum", "unawareCount < 0"},
		mutation{"Retention: an unreadable dependent needs a tag", "internal/executor/pruning.go", "min(p.tagHistory.findPrecedingHeight(reader.worker.collection.ID, height), lastHeight)", "lastHeight"},
		mutation{"Retention: one peer's word skips no version", "internal/executor/statesync/oldest_origin.go", "len(bases) == 0 || isUnanimous", "len(bases) == 0 || isUnanimous || true"},
		mutation{"Retention: a transfer skips only deleted records", "internal/executor/statesync/catch_up.go", "r.continueFromOldestOrigin(c, certified)", "r.fetchSnapshot(c, certified, r.retryAfterAbandonment)"},
		mutation{"Membership: a former member holds back the horizon", "internal/orderer/horizon.go", "len(log.listAwaitedMembers()) > 0", "false"},
		mutation{"Membership: no vote for a withdrawn addition", "internal/orderer/voter.go", "v.log.collection.IsWithdrawn(header.Change)", "false"},
		mutation{"Membership: a joined member counts for quorums", "internal/ledger/membership.go", " && !endsJoining", ""},
		mutation{"Hold: outlasts a closure", "internal/orderer/version_hold.go", "committed.IsClosed() && committed.HoldsVersions()", "false"},
		mutation{"Hold: precedes a read", "internal/orderer/late_members.go", " || source.HoldsVersions()", " || source.GetRules().HasVersionHolds"},
		mutation{"Hold: keeps the earliest position", "internal/executor/apply/horizon.go", " || header.HoldsVersions()", ""},
		mutation{"Hold: ends only with every cluster", "internal/orderer/version_hold.go", "<= 2*h.log.directory.OrdererFaults", "== 0"},
		mutation{"Membership: no later batch for a former member", "internal/orderer/mempool/fetch_server.go", "if isFormerMember && !slices", "if false && !slices"},
		mutation{"Membership: no unordered batch for a former member", "internal/orderer/mempool/fetch_server.go", "if isFormerMember {", "if false {"},
		mutation{"Membership: dependents close first", ordererFile, "return l.frontiers.IsClosureUsable(dependent.ID)", "return true"},
	)
}
