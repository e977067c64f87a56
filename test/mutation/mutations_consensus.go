package main

const (
	complaintsPath     = "internal/consensus/complaints.go"
	blockTimePath      = "internal/ledger/block_time.go"
	catchUpTrackerPath = "internal/catchup/tracker.go"
	ordererCatchUpPath = "internal/orderer/catch_up.go"
)

func init() {
	mutations = append(mutations, []mutation{
		{"Catch-up: 2f+1 checkpoint answers after a disk loss", ordererCatchUpPath, "requiredCount++", ""},
		{"Catch-up: the answered height is reached", catchUpTrackerPath, " && a.Height <= height", ""},
		{"Catch-up: a recovering source does not count", catchUpTrackerPath, "!a.IsRecovering && ", ""},
		{"Catch-up: a proved height is reached", catchUpTrackerPath, "height >= t.provedHeight && ", ""},
		{"Catch-up: a follower needs several sources", ordererCatchUpPath, "(2*log.directory.OrdererFaults+1)", "(1)"},
		{"Catch-up: an orderer asks for the stable checkpoint", ordererCatchUpPath, "len(sources) >= requiredCount", "len(sources) >= 0*requiredCount"},
		{"Catch-up: a follower's sources have caught up", ordererCatchUpPath,
			"answer.Height, IsRecovering: !answer.CaughtUp", "answer.Height"},
		{"Catch-up: a checkpoint with only a vote is reached", ordererCatchUpPath, "Height: answer.HeldCheckpointHeight, ", ""},
		{"Catch-up: an empty peer's checkpoint does not count", ordererCatchUpPath,
			"CheckpointHeight, IsRecovering: !answer.CaughtUp", "CheckpointHeight"},
		{"Reserved vote: sent only once durable", "internal/consensus/notarize.go", "if reserved.isDurable {", "if true {"},
		{"Reserved vote: sent only once checked", "internal/consensus/notarize.go", "if r.isVoteUnchecked {", "if false {"},
		{"Reserved vote: not repeated unless checked", "internal/consensus/join.go", " && !r.isVoteUnchecked", ""},
		{"Stable checkpoint: 2f holders", "internal/orderer/checkpoint/voter.go", ">= 2*v.Directory.OrdererFaults", ">= 0"},
		disable("Catch-up: an answer follows the start", ordererCatchUpPath, "answer.GetNonce() != c.checkpoints.GetRoundNonce()"),
		disable("Catch-up: the orderer's key is committed", "internal/orderer/status.go",
			"!l.isKeyCommitted()"),
		{"Catch-up: the voting record's finalization is restored", "internal/consensus/replica.go",
			"r.observeFinalization(r.notarization)", ""},
		{"Catch-up: a saved block's finalization is restored", "internal/consensus/replica.go",
			"r.observeFinalization(block.Certificate)", ""},

		disable("Block time: another era expires a submission", blockTimePath, "envelope.ClockEra != h.ClockEra"),
		{"Block time: a step back is large", blockTimePath, "parent.TimestampNs-int64(parent.GetRules().MinClockStepBack)", "parent.TimestampNs"},
		{"Block time: an error does not last", blockTimePath, "maxOffset += parent.GetRules().MinClockStepBack", "maxOffset = math.MaxInt64"},
		{"Block time: a jump barely moves the log time", blockTimePath, "int64(rules.MaxLogTimeStep))", "math.MaxInt64)"},
		disable("Block time: the era follows from the parent", blockTimePath, "header.ClockEra != era"),
		disable("Block time: the log time follows from the parent", blockTimePath, "header.LogTimeOffsetNs != logTimeOffsetNs"),

		{"Speed: joining takes f+1 complaints", complaintsPath, "> r.committee.faults", ">= r.committee.faults"},
		{"Speed: joined complaints are of this term", complaintsPath, "complaint.term == r.rules.Term && ", ""},
		{"Speed: the reference is no faster than an honest peer", "internal/peers/speed.go", "len(values)-1-faultBound", "0"},
		{"Speed: the jitter exceeds the own one", "internal/peers/speed.go", "max(lowestJitter, t.ownJitter.computeMean())", "lowestJitter"},
		{"Speed: an answer has the round's nonce", "internal/orderer/speed/prober.go", " && ping.Nonce == p.nonce", ""},
		{"Speed: a node that is not ready does not answer", "internal/orderer/speed/prober.go", " && p.IsReady()", ""},
		{"Speed: avoiding a relay takes f+1 reports", "internal/orderer/speed/reports.go", "reporterCount >", "reporterCount >="},
		{"Speed: leader changes back off", "internal/consensus/leader_speed.go", "s.termDuration.IncreaseDelay()", ""},
		disable("Speed: voters time the leader", "internal/consensus/turnaround.go", "now.Sub(s.sentAt) > allowance"),
		{"Speed: each sender is timed apart", "internal/consensus/turnaround.go", "s.sender == sender", "true"},
		{"Budget: a growing backlog raises the slowdown", "internal/orderer/flowcontrol/lag.go", "1+(m.sustainedLag", "1+0*(m.sustainedLag"},
		{"Budget: sustained lag is a backlog", "internal/orderer/flowcontrol/lag.go", "m.sustainedLag >= maxSustainedLag ||", "false ||"},
		{"Budget: work beyond the window causes a slowdown", "internal/orderer/flowcontrol/slowdown.go", "return selected", "return 0"},
		{"Budget: a leader obeys 2f+1 requests", "internal/orderer/flowcontrol/requests.go", "findStep(2*t.", "findStep(t."},
		{"Budget: a voter tolerates f+1 requests", "internal/orderer/flowcontrol/requests.go", "findStep(t.parameters.OrdererFaults+1", "findStep(1"},
		{"Budget: a measurement takes f+1 orderers", "internal/orderer/flowcontrol/budget.go", "findStep(rank,", "findStep(1,"},
		disable("Budget: a request has at most the longest interval", "internal/orderer/flowcontrol/budget.go", "received > maxIntervalStep"),
		disable("Budget: the checkpoint timer follows from the parent", "internal/ledger/header.go",
			"header.getCheckpointTimer() != p.deriveCheckpointTimer(&header.Header, parent)"),
		{"Slots: an idle holder is preempted", "internal/filter/slots.go", "idlest.getTimeToPreemption(waiter); remaining > 0", "time.Second; remaining > 0"},
		{"Slots: admit blocks only through a checkpoint", "internal/filter/admission.go", "return !holdsCheckpoint", "return true"},
		{"Read: not below the height at its arrival", "internal/orderer/vector/read_gate.go", "g.frontiers.getUsable(dependency).Height",
			"g.frontiers[dependency].getRequiredHeight(g.env.Now().Add(-FreshnessBound / 100))"},
		{"Budget: a backlog delays votes", "internal/orderer/backpressure.go", "return remaining > 0", "return false"},
		{"Votes: a certificate replaces an unsent vote", "internal/consensus/chain.go",
			"r.sendCertificateInsteadOfVote(certificate)", ""},
	}...)
}
