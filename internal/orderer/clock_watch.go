package orderer

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

const clockWatchPeriod = 2 * time.Second

// clockWatch decides whether this orderer's own clock is why it has refused a proposal. It asks the cluster's other
// orderers for theirs, and repeats that while over f of them differ, so that it notices a correction without further proposals.
type clockWatch struct {
	env        node.Env
	faultBound int
	timer      node.Timer
	// log carries the requests.
	log *collectionLog
	// differingPeers has the peers whose last answer was over ledger.MaxClockError outside its round trip.
	differingPeers map[ledger.NodeID]bool
}

func newClockWatch(env node.Env, faultBound int) *clockWatch {
	w := &clockWatch{env: env, faultBound: faultBound, differingPeers: map[ledger.NodeID]bool{}}
	w.timer = env.NewTimer(func() {
		if w.isSkewed() && w.log.voter != nil {
			w.start(w.log)
		} else {
			clear(w.differingPeers)
		}
	})
	return w
}

// start takes a log in which this orderer votes.
func (w *clockWatch) start(log *collectionLog) {
	if w.timer.IsRunning() {
		return
	}
	w.log = log
	w.timer.Reset(clockWatchPeriod)
	for _, peer := range log.clusterPeers {
		log.voter.sendClockCheck(&wire.ClockCheck{AskedAtNs: w.env.Now().UnixNano()}, peer)
	}
}

func (w *clockWatch) handleAnswer(from ledger.NodeID, answer *wire.ClockCheck) {
	if !w.timer.IsRunning() || !slices.Contains(w.log.clusterPeers, from) {
		return
	}
	askedAt, answeredAt := time.Unix(0, answer.AskedAtNs), time.Unix(0, answer.AnsweredAtNs)
	if askedAt.Sub(answeredAt) > ledger.MaxClockError || answeredAt.Sub(w.env.Now()) > ledger.MaxClockError {
		w.differingPeers[from] = true
	} else {
		delete(w.differingPeers, from)
	}
}

func (w *clockWatch) isSkewed() bool { return len(w.differingPeers) > w.faultBound }
