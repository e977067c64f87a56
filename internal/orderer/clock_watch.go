package orderer

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

const peerCheckPeriod = 2 * time.Second

// clockWatch compares this orderer's clock with those of its cluster's other orderers, periodically and on each new connection.
// It needs no block, so it also works in an idle cluster.
type clockWatch struct {
	orderer *Orderer
	// timer is nil before EnablePeerChecks. The orderer then only answers.
	timer node.Timer
	// differingPeers has the connected peers whose last answer was over ledger.MaxClockError outside its round trip.
	differingPeers map[ledger.NodeID]bool
}

// EnablePeerChecks implements node.PeerChecker.
func (o *Orderer) EnablePeerChecks() {
	o.clockWatch.timer = node.NewPeriodicTimer(o.env, func() {
		o.clockWatch.startRound()
		o.partnerWatch.startRound()
	})
}

func (w *clockWatch) startRound() {
	if w.timer == nil {
		return
	}
	w.timer.Reset(peerCheckPeriod)
	for _, peer := range w.orderer.clusterPeers {
		w.sendRequest(peer)
	}
}

// sendRequest must precede the requests of a catch-up on a connection, so that the answer arrives before the orderer is ready.
func (w *clockWatch) sendRequest(peer ledger.NodeID) {
	o := w.orderer
	if w.timer == nil || len(o.logs) == 0 || !slices.Contains(o.clusterPeers, peer) {
		return
	}
	// A voter of the log uses the answer too.
	log := o.logs[max(slices.IndexFunc(o.logs, func(l *collectionLog) bool { return l.voter != nil }), 0)]
	log.send(buildClockRequest(o.env), peer)
}

// handleCheck takes a ClockCheck from an orderer of this cluster. log is that of message, or nil.
func (w *clockWatch) handleCheck(from ledger.NodeID, log *collectionLog, message *wire.Message) {
	env, check := w.orderer.env, message.GetClockCheck()
	if !check.Answer {
		answer := buildClockAnswer(env, check)
		answer.Collection = message.Collection
		env.Send(answer, from)
		return
	}
	if log != nil && log.voter != nil {
		log.voter.handleClockCheck(from, check)
	}
	// A delay widens the round trip, so a slow or paused orderer never appears to have a wrong clock.
	askedAt, answeredAt := time.Unix(0, check.AskedAtNs), time.Unix(0, check.AnsweredAtNs)
	if w.timer != nil && max(askedAt.Sub(answeredAt), answeredAt.Sub(env.Now())) > ledger.MaxClockError {
		w.differingPeers[from] = true
	} else {
		w.forgetPeer(from)
	}
}

func (w *clockWatch) forgetPeer(peer ledger.NodeID) { delete(w.differingPeers, peer) }

func (w *clockWatch) isSkewed() bool {
	return len(w.differingPeers) > w.orderer.directory.OrdererFaults
}
