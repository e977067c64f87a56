package orderer

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// partnerAnswerRounds is for how many rounds of peerCheckPeriod an answer shows that a partner's voter runs.
const partnerAnswerRounds = 5

// partnerWatch tells a voter that is cut off from the other members from an outage of those members. Only the former could not
// replace a peer. A voter without enough links asks its cluster, whose orderers then ask the partners' voters for their clocks.
// An open connection would prove nothing, since a paused process keeps it.
type partnerWatch struct {
	orderer *Orderer
	// round starts above partnerAnswerRounds, so that a missing entry of the maps below is outdated.
	round uint64
	// requestRounds and answerRounds have, for each partner's voter, the rounds of this orderer's last request and of its last answer.
	requestRounds, answerRounds map[ledger.NodeID]uint64
	// witnesses has, for each log that lacks its partners, the peers whose last answer was that they reach them.
	witnesses map[*collectionLog]map[ledger.NodeID]bool
}

func newPartnerWatch(o *Orderer) *partnerWatch {
	return &partnerWatch{
		orderer: o, round: partnerAnswerRounds + 1, witnesses: map[*collectionLog]map[ledger.NodeID]bool{},
		requestRounds: map[ledger.NodeID]uint64{}, answerRounds: map[ledger.NodeID]uint64{},
	}
}

// lacksPartnerLinks is false once the company has approved the closure, so that a partner cannot delay it by refusing one voter.
func (l *collectionLog) lacksPartnerLinks() bool {
	return l.voter != nil && !l.hasQuorumWithout(l.env.IsLinkDown) && !l.isExemptFromReadiness() && !l.isClosing()
}

func (w *partnerWatch) startRound() {
	w.round++
	for _, log := range w.orderer.logs {
		if !log.lacksPartnerLinks() {
			delete(w.witnesses, log)
			continue
		}
		if w.witnesses[log] == nil {
			w.witnesses[log] = map[ledger.NodeID]bool{}
		}
		for _, peer := range log.clusterPeers {
			if log.env.IsLinkDown(peer) {
				delete(w.witnesses[log], peer)
			} else {
				log.send(&wire.Message{Body: &wire.Message_PartnerCheck{PartnerCheck: &wire.PartnerCheck{}}}, peer)
			}
		}
	}
}

// handleCheck takes a check from an orderer of this cluster. log is nil if this orderer lacks the collection.
func (w *partnerWatch) handleCheck(from ledger.NodeID, log *collectionLog, check *wire.PartnerCheck) {
	switch {
	case log == nil:
	case !check.Answer:
		answer := &wire.PartnerCheck{Answer: true, ReachesPartners: w.probePartners(log)}
		log.send(&wire.Message{Body: &wire.Message_PartnerCheck{PartnerCheck: answer}}, from)
	case check.ReachesPartners && w.witnesses[log] != nil:
		w.witnesses[log][from] = true
	default:
		delete(w.witnesses[log], from)
	}
}

// probePartners asks each connected voter of a partner at most once per round, and reports whether enough have answered recently.
func (w *partnerWatch) probePartners(log *collectionLog) bool {
	if log.voter == nil || !log.history.committed.GetRules().HasClockEras {
		return false
	}
	for _, id := range log.listPartnerVoters() {
		if !log.env.IsLinkDown(id) && w.requestRounds[id] < w.round {
			w.requestRounds[id] = w.round
			log.send(buildClockRequest(log.env), id)
		}
	}
	return log.hasQuorumWithout(func(id ledger.NodeID) bool {
		return log.env.IsLinkDown(id) || w.answerRounds[id]+partnerAnswerRounds < w.round
	})
}

func (w *partnerWatch) noteClockAnswer(from ledger.NodeID) {
	if w.requestRounds[from] > 0 {
		w.answerRounds[from] = w.round
	}
}

// isCutOff reports whether this orderer lacks partners that over f of its peers reach.
func (w *partnerWatch) isCutOff(log *collectionLog) bool {
	return len(w.witnesses[log]) > log.directory.OrdererFaults && log.lacksPartnerLinks()
}

func (l *collectionLog) listPartnerVoters() []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(l.committee.Voters), func(id ledger.NodeID) bool {
		return id.Cluster().Company == l.self.Cluster().Company || l.isFormerMember(id)
	})
}

// listUnreachablePartners names the other members with a disconnected voter.
func (l *collectionLog) listUnreachablePartners() (names []string) {
	for _, id := range l.listPartnerVoters() {
		if l.env.IsLinkDown(id) {
			names = append(names, l.directory.FormatCompanyName(id.Cluster().Company))
		}
	}
	return slices.Compact(names)
}
