package stream

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

var (
	cluster    = ledger.ClusterID{Company: 1}
	senderID   = cluster.Orderer(0)
	receiverID = cluster.Filter(0, 0)
)

// testStream is a sender and a receiver that takes entries only in order.
type testStream struct {
	*simnet.Network
	senders  Senders
	receiver *Receiver

	entryBytes int
	// sendCount counts the entries sent, repeats included.
	sendCount        int
	next             uint64
	checkpointHeight uint64
	isPaused         bool
	isDropping       bool
}

func newTestStream(seed uint64) *testStream {
	s := &testStream{Network: simnet.New(seed, ledger.Parameters{ShardCount: 1}), next: 1}
	source, sink := &simnet.Script{}, &simnet.Script{}
	source.OnStart = func() {
		s.senders = NewSenders(source.Env, 1, []ledger.NodeID{receiverID}, func(number uint64) *wire.Message {
			s.sendCount++
			return &wire.Message{Collection: number, Body: &wire.Message_Submission{Submission: make([]byte, s.entryBytes)}}
		})
		s.senders.Start()
	}
	source.OnLinkUp = func(peer ledger.NodeID) { s.senders.HandleLinkUp(peer) }
	source.OnMessage = func(from ledger.NodeID, message *wire.Message) { s.senders.HandleAck(from, message.GetAck()) }
	sink.OnStart = func() {
		s.receiver = NewReceiver(sink.Env, 1, []ledger.NodeID{senderID}, func(ledger.NodeID) *wire.Ack {
			return &wire.Ack{Next: s.next, Paused: s.isPaused, CheckpointHeight: s.checkpointHeight}
		})
	}
	sink.OnMessage = func(from ledger.NodeID, message *wire.Message) {
		if probe := message.GetProbe(); probe != nil {
			if probe.Checkpoint != nil {
				s.checkpointHeight, s.next = probe.First-1, max(s.next, probe.First)
			}
			s.receiver.AnswerProbe(from, nil)
		} else if message.Collection == s.next && !s.isDropping {
			s.takeEntry()
		}
	}
	s.AddHost(senderID, source.Build)
	s.AddHost(receiverID, sink.Build)
	s.RunUntilQuiescent(time.Second)
	return s
}

func (s *testStream) takeEntry() {
	s.next++
	s.receiver.NoteProgress(s.entryBytes)
}

func (s *testStream) requireIdleAt(t *testing.T, next uint64, timeout time.Duration) {
	t.Helper()
	if isIdle := s.RunUntilQuiescent(timeout); !isIdle || s.next != next {
		t.Fatalf("next is %d and idle is %t, expected an idle stream at %d", s.next, isIdle, next)
	}
}

func TestReliableLinkCarriesEachEntryOnce(t *testing.T) {
	s := newTestStream(1)
	s.senders.SetRange(1, 2001)
	s.requireIdleAt(t, 2001, minProbeTimeout)
	for end := uint64(2002); end <= 2500; end++ {
		s.senders.SetRange(1, end)
		s.RunFor(10 * time.Millisecond)
	}
	s.requireIdleAt(t, 2500, minProbeTimeout)
	if s.sendCount != 2499 {
		t.Errorf("sent %d entries, expected 2499", s.sendCount)
	}
}

func TestWindowLimitsEntriesAndBytes(t *testing.T) {
	for entryBytes, expected := range map[int]int{1: WindowEntries, WindowBytes / 4: 4, 2 * WindowBytes: 1} {
		s := newTestStream(1)
		s.entryBytes, s.isDropping = entryBytes, true
		s.senders.SetRange(1, 1000)
		if s.RunFor(minProbeTimeout / 2); s.sendCount != expected {
			t.Errorf("sent %d entries of %d bytes, expected %d", s.sendCount, entryBytes, expected)
		}
	}
}

func TestStreamRecoversFromLossAndRestart(t *testing.T) {
	for seed := range uint64(100) {
		s := newTestStream(seed)
		s.DefaultConditions = simnet.Conditions{MaxDelay: 50 * time.Millisecond, LossProbability: 0.1, DuplicateProbability: 0.1, ReorderProbability: 0.1}
		s.senders.SetRange(1, 50)
		s.RunFor(time.Duration(seed) * 100 * time.Millisecond)
		s.next = 1
		s.FindHost(receiverID).Restart()
		s.requireIdleAt(t, 50, 5*time.Minute)
	}
}

func TestBrokenLinkRunsNoTimer(t *testing.T) {
	s := newTestStream(1)
	s.FindHost(receiverID).Crash()
	s.senders.SetRange(1, 10)
	s.requireIdleAt(t, 1, time.Second)
	s.FindHost(receiverID).Restart()
	s.requireIdleAt(t, 10, minProbeTimeout)
}

func TestCheckpointIsRepeatedUntilAcknowledged(t *testing.T) {
	s := newTestStream(1)
	s.DefaultConditions.LossProbability = 1
	s.senders.SetCheckpoint(ledger.Checkpoint{Height: 7, Proof: &wire.StableCheckpoint{}})
	s.RunFor(3 * time.Second)
	s.DefaultConditions.LossProbability = 0
	s.requireIdleAt(t, 8, 2*maxProbeTimeout)
}

func TestPausedSenderOnlyProbes(t *testing.T) {
	s := newTestStream(1)
	s.isDropping = true
	s.senders.SetRange(1, 5)
	s.isPaused = true
	s.receiver.SendAcks()
	s.RunFor(10 * time.Millisecond)
	s.senders.SetRange(1, 10)
	if s.RunFor(5 * time.Second); s.sendCount != 4 {
		t.Fatalf("sent %d entries, expected the 4 before the pause", s.sendCount)
	}
	s.isPaused, s.isDropping = false, false
	s.receiver.SendAcks()
	s.requireIdleAt(t, 10, minProbeTimeout)
}

func TestReceiverCannotCauseUnlimitedRepeats(t *testing.T) {
	s := newTestStream(1)
	s.isDropping = true
	s.senders.SetRange(1, 11)
	for index := range 100 {
		s.senders.HandleAck(receiverID, &wire.Ack{Next: uint64(1 + index%3), Rewind: true, Paused: index%2 == 0})
	}
	if s.sendCount > 20 {
		t.Errorf("sent 10 entries %d times in total", s.sendCount)
	}
}

func TestSlowSecondSenderDoesNotPostponeRepeats(t *testing.T) {
	s := newTestStream(1)
	s.DefaultConditions.LossProbability = 1
	s.senders.SetRange(1, 100)
	s.DefaultConditions.LossProbability = 0
	for s.next < 100 {
		s.takeEntry()
		s.RunFor(minProbeTimeout / 2)
	}
	if elapsed := s.GetElapsed(); elapsed > 2*minProbeTimeout {
		t.Errorf("the lost entries arrived after %v", elapsed)
	}
}

func TestStreamRecoversFromAcknowledgementThatIsTooHigh(t *testing.T) {
	s := newTestStream(1)
	s.senders.HandleAck(receiverID, &wire.Ack{Next: 1 << 40})
	s.senders.SetRange(1, 10)
	s.requireIdleAt(t, 10, 2*maxProbeTimeout)
}
