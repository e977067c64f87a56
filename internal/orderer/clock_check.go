package orderer

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// observeProposalTime updates proposalClockOffset. An old proposal may have waited through a pause or a partition,
// so the voter asks the leader for its clock instead. v0.1.0, which may lead in format 1, does not know that request.
func (v *voter) observeProposalTime(header *ledger.Header, receivedAt time.Time) {
	offset := header.GetClockOffset(receivedAt)
	if offset.Abs() > ledger.MaxClockError && header.GetRules().HasClockEras {
		v.log.clockWatch.start(v.log)
	}
	switch {
	case offset >= -ledger.MaxClockError:
		v.setClockOffset(offset)
	case !header.GetRules().HasClockEras || v.replica.GetLeader() == v.log.self:
		v.setClockOffset(0)
	default:
		v.clockPeer = v.replica.GetLeader()
		v.sendClockCheck(&wire.ClockCheck{AskedAtNs: v.log.env.Now().UnixNano()}, v.clockPeer)
	}
}

func (v *voter) setClockOffset(offset time.Duration) { v.proposalClockOffset, v.clockPeer = offset, 0 }

func (v *voter) sendClockCheck(check *wire.ClockCheck, to ledger.NodeID) {
	v.log.send(&wire.Message{Body: &wire.Message_ClockCheck{ClockCheck: check}}, to)
}

func (v *voter) handleClockCheck(from ledger.NodeID, check *wire.ClockCheck) {
	if !check.GetAnswer() {
		v.sendClockCheck(&wire.ClockCheck{AskedAtNs: check.GetAskedAtNs(), Answer: true, AnsweredAtNs: v.log.env.Now().UnixNano()}, from)
		return
	}
	if v.log.clockWatch.handleAnswer(from, check); from == v.clockPeer {
		// A delay only makes the answer later, so one that precedes its request shows a difference of the clocks.
		v.proposalClockOffset = min(time.Unix(0, check.AnsweredAtNs).Sub(time.Unix(0, check.AskedAtNs)), 0)
	}
}
