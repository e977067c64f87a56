package admission

import (
	"maps"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

const (
	// slowestStepCost is the time of the most expensive kind of contract step.
	slowestStepCost = 50 * time.Nanosecond
	// Only a transaction with minLongCallSteps counts. The latency includes the filters' deadline, so a gateway's many
	// ordinary calls would otherwise pause it after every block of a busy cluster.
	minLongCallSteps = 200_000
	// A block that is answered within maxUnpausedLatency of its delivery pauses no client.
	maxUnpausedLatency = 60 * time.Millisecond
	maxStepPause       = 4 * time.Second
)

// stepPauses keeps one client's contract calls from queueing at the executors. See journal/declared-steps.md.
//
// Every orderer admits a call at the step limit, and the executors run them all in series. After a slow answer, an
// orderer therefore admits no long call of that client for as long as its calls at all orderers would take.
type stepPauses struct {
	clients  map[ledger.NodeID]stepAccount
	prunedAt time.Time
}

// stepAccount has the declared steps of one client's unanswered submissions, and its latest pause.
type stepAccount struct {
	stepCount int
	pausedAt  time.Time
	pause     time.Duration
}

// declaredSteps describes one submission. pauseFactor multiplies its execution time.
type declaredSteps struct{ stepCount, pauseFactor int }

func (in *Intake) getDeclaredSteps(submission *ledger.Submission) declaredSteps {
	if submission.ExtraSteps < minLongCallSteps {
		return declaredSteps{}
	}
	originCount := in.Directory.OrdererCount()
	if submission.Envelope.CrossShard {
		originCount *= in.Directory.ShardCount
	}
	// With equal pauses, the calls of one block would meet in a later one again.
	return declaredSteps{int(submission.ExtraSteps * submission.Envelope.TransactionCount), originCount + in.Self.Index()}
}

func (a stepAccount) getRemainingPause(now time.Time) time.Duration {
	return timing.GetRemaining(a.pause, a.pausedAt, now)
}

func (p *stepPauses) isPaused(client ledger.NodeID, now time.Time) bool {
	return p.clients[client].getRemainingPause(now) > 0
}

func (p *stepPauses) addSteps(client ledger.NodeID, added declaredSteps) {
	if added.stepCount > 0 {
		account := p.clients[client]
		account.stepCount += added.stepCount
		p.clients[client] = account
	}
}

// removeSteps takes the zero deliveredAt for a submission that was not ordered.
func (p *stepPauses) removeSteps(client ledger.NodeID, removed declaredSteps, deliveredAt, now time.Time) {
	account := p.clients[client]
	// Both terms bound the execution time. Neither unused steps nor other clients' work alone cause a long pause.
	executionTime := min(now.Sub(deliveredAt)-maxUnpausedLatency, time.Duration(account.stepCount)*slowestStepCost)
	pause := min(executionTime*time.Duration(removed.pauseFactor), maxStepPause)
	if !deliveredAt.IsZero() && pause > account.getRemainingPause(now) {
		account.pausedAt, account.pause = now, pause
	}
	account.stepCount -= removed.stepCount
	p.clients[client] = account
	if timing.GetRemaining(maxStepPause, p.prunedAt, now) == 0 {
		p.prunedAt = now
		maps.DeleteFunc(p.clients, func(_ ledger.NodeID, each stepAccount) bool {
			return each.stepCount == 0 && each.getRemainingPause(now) == 0
		})
	}
}
