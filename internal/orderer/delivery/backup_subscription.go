package delivery

import (
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// renewalPeriod is the last part of backupPeriod, in which a follower checks whether it still needs its backup voters.
const renewalPeriod = backupPeriod / 2

// backupSubscription is a follower's request for the attestations of its backup voters. It renews the request
// while a regular voter is late, so that no block waits for backupTimeout when the request expires.
type backupSubscription struct {
	*member
	sources     []ledger.NodeID
	requestedAt time.Time
	// attestedEnds holds, by source index, the height after that source's last attestation.
	attestedEnds []uint64
	// timer gives the regular voters backupTimeout to attest timedHeight.
	timedHeight uint64
	timer       node.Timer
}

func newBackupSubscription(m *member) *backupSubscription {
	s := &backupSubscription{member: m}
	s.timer = m.env.NewTimer(s.renewIfNeeded)
	return s
}

func (s *backupSubscription) setSources(sources []ledger.NodeID) {
	s.sources, s.requestedAt, s.attestedEnds = sources, time.Time{}, make([]uint64, s.Directory.OrdererCount())
	s.timer.Stop()
}

func (s *backupSubscription) sendRequest(firstHeight uint64) {
	s.requestedAt = s.env.Now()
	s.sendAttestations(&wire.Attestations{FirstHeight: firstHeight, Request: true}, s.sources...)
}

func (s *backupSubscription) noteAttestations(source ledger.NodeID, message *wire.Attestations) {
	s.attestedEnds[source.Index()] = message.FirstHeight + uint64(len(message.Signatures))
}

func (s *backupSubscription) noteAttestedBlock(height uint64) {
	remaining := timing.GetRemaining(backupPeriod, s.requestedAt, s.env.Now())
	if remaining > 0 && remaining <= renewalPeriod && !s.timer.IsRunning() {
		s.timedHeight = height
		s.timer.Reset(backupTimeout)
	}
}

func (s *backupSubscription) renewIfNeeded() {
	for offset := range s.Directory.OrdererFaults + 1 {
		if index := (s.Self.Index() + len(s.attestedEnds) - offset) % len(s.attestedEnds); s.attestedEnds[index] <= s.timedHeight {
			s.sendRequest(s.timedHeight + 1)
			return
		}
	}
}
