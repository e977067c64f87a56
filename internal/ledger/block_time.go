package ledger

import (
	"fmt"
	"math"
	"time"

	"pinegate.example/cordon/internal/wire"
)

// A block has two times. Its timestamp follows the voters' clocks, and since format 2 also follows
// them back after an error. Its log time always increases, and a clock error barely moves it, so
// retention periods and rates use that. docs/internals/protocol.md has the rules and their reasons.
const (
	// MaxClockError bounds the difference between a block's timestamp and a voter's clock.
	MaxClockError = 30 * time.Second
	// MinClockStepBack is the least amount by which a timestamp may precede its parent's. A
	// faulty leader cannot find two acceptable timestamps so far apart while the clocks are right.
	MinClockStepBack = 2*MaxClockError + time.Second
	// MaxLogTimeStep is the most that one block adds to the log time.
	MaxLogTimeStep = 10 * time.Minute
	// RetryPeriod is how long after its first send a transaction may be sent again without executing twice.
	RetryPeriod = 24 * time.Hour
	// MaxSubmissionLifetime bounds how far ahead the expiry of a submission may be. A retry within
	// RetryPeriod therefore expires before the outcome of the first attempt, which it does not extend.
	MaxSubmissionLifetime = 30 * time.Minute
	// OutcomeRetention is the log time for which an outcome record outlives the submission that wrote it.
	// The additional hour allows for MaxSubmissionLifetime, and for a clock error, which costs at most MaxLogTimeStep.
	OutcomeRetention = RetryPeriod + time.Hour
	// ClaimValidity is how long after the claim of an idempotency key a client may sign copies of the transaction.
	// The claim's record is kept that much longer than OutcomeRetention, so it outlives the transaction's outcome.
	ClaimValidity = 10 * time.Minute
)

// GetLogTimeNs returns the block's log time, which is later than its parent's. In format 1 it is the timestamp.
func (h *Header) GetLogTimeNs() int64 { return h.TimestampNs + h.LogTimeOffsetNs }

// GetLogSeconds returns the block's log time in whole seconds, which is compared with the expiry of a record.
func (h *Header) GetLogSeconds() uint64 { return uint64(h.GetLogTimeNs() / int64(time.Second)) }

// ConvertToLogTime takes the expiry, in Unix seconds, of a submission that h executes. A later
// block whose log time, in whole seconds, exceeds the result does not execute that submission.
func (h *Header) ConvertToLogTime(expiry int64) int64 {
	return min(expiry, math.MaxInt64/2) + h.LogTimeOffsetNs/int64(time.Second) + 1
}

// IsExpired reports whether a submission has expired by this block. It then has by every later block of its clock era.
func (h *Header) IsExpired(envelope *wire.Envelope) bool {
	isOfAnotherEra := h.GetRules().HasClockEras && envelope.ClockEra != h.ClockEra
	return isOfAnotherEra || h.TimestampNs/int64(time.Second) > envelope.Expiry
}

// ProbeKeyEpoch is the key epoch of a key probe, which has no content. No rotation has it.
const ProbeKeyEpoch = math.MaxUint32

// ExceedsMaxLifetime reports whether a submission other than a key probe expires over MaxSubmissionLifetime after now.
func ExceedsMaxLifetime(envelope *wire.Envelope, now time.Time) bool {
	return envelope.KeyEpoch != ProbeKeyEpoch && envelope.Expiry > now.Add(MaxSubmissionLifetime).Unix()
}

// GetClockOffset returns how far the block's timestamp is ahead of now.
func (h *Header) GetClockOffset(now time.Time) time.Duration {
	return time.Unix(0, h.TimestampNs).Sub(now)
}

// ChooseTimestampNs returns the timestamp that a leader whose clock shows now gives a child of parent.
func ChooseTimestampNs(parent *Header, now time.Time) int64 {
	if parent.GetRules().HasClockEras && parent.GetClockOffset(now) >= parent.GetRules().MinClockStepBack {
		return now.UnixNano()
	}
	return max(now.UnixNano(), parent.TimestampNs+1)
}

// ComputeTimestampLeadMs returns how far the result of ChooseTimestampNs is ahead of now, or zero in format 1.
func ComputeTimestampLeadMs(parent *Header, now time.Time) uint32 {
	if !parent.GetRules().HasClockEras {
		return 0
	}
	return uint32(time.Duration(ChooseTimestampNs(parent, now) - now.UnixNano()).Milliseconds())
}

// GetLeaderTimeNs returns the log time that the leader's own clock would give the block. It advances while the
// timestamp waits for that clock, and it may step back. A faulty leader can make it any time up to the log time.
func (h *Header) GetLeaderTimeNs() int64 {
	if !h.GetRules().HasClockEras {
		return h.GetLogTimeNs()
	}
	return h.GetLogTimeNs() - int64(h.TimestampLeadMs)*int64(time.Millisecond)
}

// CheckTimestamp decides whether a voter whose clock showed now may vote for header, a child of parent.
func CheckTimestamp(header, parent *Header, now time.Time) error {
	offset, maxOffset := header.GetClockOffset(now), MaxClockError
	if header.TimestampNs == parent.TimestampNs+1 {
		// The parent may be ahead of the leader's clock, but too little for a step back.
		maxOffset += parent.GetRules().MinClockStepBack
		if !parent.GetRules().HasClockEras {
			maxOffset = math.MaxInt64
		}
	}
	if offset < -MaxClockError || offset > maxOffset {
		return fmt.Errorf("timestamp of block %d is %v from this node's clock; the limit is %v",
			header.Height, offset, MaxClockError)
	}
	return nil
}

// deriveClock returns the clock era, the log time offset and the log time debt of a child of parent with the given timestamp.
//
// A step back may correct a jump that has advanced the log time. With Rules.RepaysClockErrors it therefore becomes a debt,
// which the later steps repay with at least half of their length. Corrected errors then do not accumulate.
func deriveClock(parent *Header, timestampNs int64) (era uint32, logTimeOffsetNs, debtNs int64) {
	rules := parent.GetRules()
	if parent.Height == 0 || !rules.HasClockEras {
		return 0, 0, 0
	}
	era, stepNs, debtNs := parent.ClockEra, min(timestampNs-parent.TimestampNs, int64(rules.MaxLogTimeStep)), parent.LogTimeDebtNs
	if timestampNs >= parent.TimestampNs {
		repaidNs := min(debtNs, stepNs-min((stepNs+1)/2, int64(rules.MaxIndebtedStep)))
		return era, parent.GetLogTimeNs() + stepNs - repaidNs - timestampNs, debtNs - repaidNs
	}
	if parent.GetRules().RepaysClockErrors {
		debtNs += min(parent.TimestampNs-timestampNs, int64(rules.MaxLogTimeDebt)-debtNs)
	}
	return era + 1, parent.GetLogTimeNs() + 1 - timestampNs, debtNs
}

// checkClock verifies the timestamp of header against that of parent, and the fields that follow from the two.
func checkClock(header, parent *Header) error {
	isStepBack := parent.GetRules().HasClockEras && header.TimestampNs > 0 &&
		header.TimestampNs <= parent.TimestampNs-int64(parent.GetRules().MinClockStepBack)
	if header.TimestampNs <= parent.TimestampNs && !isStepBack {
		return fmt.Errorf("timestamp of block %d is not after its parent's", header.Height)
	}
	era, logTimeOffsetNs, debtNs := deriveClock(parent, header.TimestampNs)
	if header.ClockEra != era || header.LogTimeOffsetNs != logTimeOffsetNs || header.LogTimeDebtNs != debtNs {
		return fmt.Errorf("clock era or log time of block %d does not follow from its parent", header.Height)
	}
	return nil
}
