package orderer

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// observeProposalTime updates proposalClockOffset. An old proposal may have waited through a pause or a partition,
// so the voter asks the leader for its clock instead. v0.1.0, which may lead in format 1, does not know that request.
func (v *voter) observeProposalTime(header *ledger.Header, receivedAt time.Time) {
	offset := header.GetClockOffset(receivedAt)
	switch {
	case offset >= -ledger.MaxClockError:
		v.setClockOffset(offset)
	case !header.GetRules().HasClockEras || v.replica.GetLeader() == v.log.self:
		v.setClockOffset(0)
	default:
		v.clockPeer = v.replica.GetLeader()
		v.log.send(buildClockRequest(v.log.env), v.clockPeer)
	}
}

func (v *voter) setClockOffset(offset time.Duration) { v.proposalClockOffset, v.clockPeer = offset, 0 }

func buildClockRequest(env node.Env) *wire.Message {
	return &wire.Message{Body: &wire.Message_ClockCheck{ClockCheck: &wire.ClockCheck{AskedAtNs: env.Now().UnixNano()}}}
}

func buildClockAnswer(env node.Env, request *wire.ClockCheck) *wire.Message {
	answer := &wire.ClockCheck{AskedAtNs: request.GetAskedAtNs(), Answer: true, AnsweredAtNs: env.Now().UnixNano()}
	return &wire.Message{Body: &wire.Message_ClockCheck{ClockCheck: answer}}
}

func (v *voter) handleClockCheck(from ledger.NodeID, check *wire.ClockCheck) {
	if !check.GetAnswer() {
		v.log.send(buildClockAnswer(v.log.env, check), from)
		return
	}
	if from == v.clockPeer {
		// A delay only makes the answer later, so one that precedes its request shows a difference of the clocks.
		v.proposalClockOffset = min(time.Unix(0, check.AnsweredAtNs).Sub(time.Unix(0, check.AskedAtNs)), 0)
	}
}
