package consensus_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// findIncarnation returns the incarnation of voter in the durable record, or nil.
func (v *testVoter) findIncarnation(voter ledger.NodeID) *wire.Incarnation {
	for _, incarnation := range v.durableRecord.GetIncarnations() {
		if ledger.NodeID(incarnation.Signature.Signer) == voter {
			return incarnation
		}
	}
	return nil
}

// Voters 2 and 3 recover on other disks, and commit a block with voter 1. Their original disks then form a quorum with voter 0.
func TestSupersededDisksDoNotForkLog(t *testing.T) {
	for name, recoverVoters := range map[string]func(*world, []ledger.NodeID){
		"from witnesses": func(w *world, ids []ledger.NodeID) {
			w.restartVoter(ids[2], nil)
			w.restartVoter(ids[3], nil)
		},
		"after a halt that a third original disk ends": func(w *world, ids []ledger.NodeID) {
			original := w.voters[ids[1]].durableRecord
			for _, id := range ids[1:] {
				w.crashVoter(id)
			}
			for _, id := range ids[1:] {
				w.restartVoter(id, nil)
			}
			w.restartVoter(ids[1], original)
		},
		"in turn, before the witnesses' own recoveries": func(w *world, ids []ledger.NodeID) {
			for _, index := range []int{2, 3, 0, 1} {
				w.orderRecoveryBatch(w.restartVoter(ids[index], nil))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newFixture(1))
			var ids []ledger.NodeID
			for term := range uint64(4) {
				ids = append(ids, w.committee.GetLeader(term+1))
			}
			w.commitBatch(w.getLeader(1), w.buildBatch(1))
			originals := []*wire.VotingRecord{w.voters[ids[2]].durableRecord, w.voters[ids[3]].durableRecord}
			recoverVoters(w, ids)
			w.RunFor(20 * time.Second)
			isolateVoter := func(id ledger.NodeID) {
				w.OnDeliver = func(from, to *simnet.Host, _ *wire.Message) bool { return from.GetID() != id && to.GetID() != id }
			}
			// Each term begins with a block.
			endTerm := func() {
				for _, id := range ids {
					w.voters[id].Complain()
				}
				w.RunFor(20 * time.Second)
			}
			isolateVoter(ids[0])
			for index, id := range ids[1:] {
				w.voters[id].pending = []*ledger.Batch{w.buildBatch(2 + index)}
			}
			endTerm()
			expected := w.voters[ids[1]].committed
			if len(expected) <= len(w.voters[ids[0]].committed) {
				t.Fatal("the recovered voters committed no block without voter 0")
			}
			w.crashVoter(ids[2])
			w.crashVoter(ids[3])
			isolateVoter(ids[1])
			w.restartVoter(ids[2], originals[0])
			w.restartVoter(ids[3], originals[1])
			endTerm()
			w.OnDeliver = nil
			endTerm()
			for _, id := range ids {
				v, last := w.voters[id], len(expected)-1
				if len(v.committed) <= len(expected) || v.committed[last].Header.Hash != expected[last].Header.Hash {
					t.Errorf("the %d blocks of %s do not extend the %d committed ones", len(v.committed), id, len(expected))
				}
			}
		})
	}
}

func TestRecoveryWaitsUntilWitnessesHaveSyncedIncarnation(t *testing.T) {
	w := newWorld(t, newFixture(1))
	v, witness := w.restartVoter(w.committee.GetLeader(3), nil), w.getLeader(4)
	w.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		if to.GetID() == witness.Self && len(message.GetStatus().GetIncarnations()) > 0 {
			witness.syncDelay = 20 * time.Second
		}
		return true
	}
	w.orderRecoveryBatch(v)
	if w.RunUntil(time.Minute, v.IsVoting); !v.IsVoting() || witness.findIncarnation(v.Self).Number != v.findIncarnation(v.Self).Number {
		t.Errorf("IsVoting is %t, and the witness has synced %v", v.IsVoting(), witness.durableRecord.Incarnations)
	}
}

func TestForgedIncarnationStartsNoRecovery(t *testing.T) {
	w := newWorld(t, newFixture(1))
	v := w.restartVoter(w.committee.GetLeader(3), nil)
	w.orderRecoveryBatch(v)
	own := v.findIncarnation(v.Self)
	forged := &wire.Incarnation{Number: own.Number + 1, Signature: own.Signature}
	status := &wire.Status{Term: 1, Incarnations: []*wire.Incarnation{own, forged, {Number: 1}}}
	if v.HandleMessage(w.committee.GetLeader(1), &wire.Message{Body: &wire.Message_Status{Status: status}}); !v.IsVoting() {
		t.Error("the voter has stopped voting")
	}
}

// The replacement cannot adopt its predecessor's incarnation, and the recovery needs its answer.
func TestRecoveryCountsAnswerOfReplacementOfRecoveredVoter(t *testing.T) {
	w := newWorld(t, newFixture(1))
	replaced, emptied := w.committee.GetLeader(3), w.committee.GetLeader(4)
	w.orderRecoveryBatch(w.restartVoter(replaced, nil))
	w.signers[replaced] = w.signers[emptied]
	w.restartVoter(replaced, nil)
	if v := w.restartVoter(emptied, nil); !w.RunUntil(time.Minute, v.IsVoting) {
		t.Errorf("the voter waits for %s", v.DescribeWait())
	}
}

func TestVoterOnCopyFromBeforeItsLastStartRecovers(t *testing.T) {
	for name, isProvisioned := range map[string]bool{"provisioned disk": true, "copy of an earlier run": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newFixture(1))
			leader, voter := w.committee.GetLeader(1), w.getLeader(3)
			oldRecord := &wire.VotingRecord{Term: 1}
			if !isProvisioned {
				oldRecord = voter.durableRecord
				voter = w.restartVoter(voter.Self, oldRecord)
			}
			voter.HandleMessage(leader, w.buildProposal(w.buildBlock(1, w.getGenesis()), nil))
			w.RunFor(time.Second)
			voter = w.restartVoter(voter.Self, oldRecord)
			rounds := w.recordVotes(voter.Self)
			voter.HandleMessage(leader, w.buildProposal(w.buildBlock(1, w.getGenesis(), w.buildBatch(1)), nil))
			if w.RunFor(time.Second); len(*rounds) > 0 || !voter.IsRecovering() {
				t.Errorf("votes in %v, and IsRecovering is %t", *rounds, voter.IsRecovering())
			}
		})
	}
}

// The disk caught up from sources that had yet to see the end of their epoch.
func TestSupersededDiskRecoversAlthoughItHasCaughtUp(t *testing.T) {
	_, second := newFixture(1).buildEpochEnd()
	w := newWorld(t, second)
	snapshot := consensus.Snapshot{Record: &wire.VotingRecord{Term: 1}, IsCaughtUp: true}
	if v := w.restartFromSnapshot(w.committee.Voters[0], snapshot); !v.IsRecovering() {
		t.Error("the voter does not recover on a disk of the previous epoch")
	}
}

func TestStartWaitsUntilWitnessesHaveSyncedIncarnation(t *testing.T) {
	w := newWorld(t, newFixture(1))
	v, witness := w.getLeader(3), w.getLeader(4)
	w.crashVoter(w.committee.GetLeader(2))
	witness.syncDelay = 20 * time.Second
	if v = w.restartVoter(v.Self, v.durableRecord); v.IsVoting() {
		t.Error("the voter votes before a quorum has synced its incarnation")
	}
	if !w.RunUntil(time.Minute, v.IsVoting) {
		t.Errorf("the voter waits for %s", v.DescribeWait())
	}
}

func TestAnswerWithoutIncarnationIsNoWitness(t *testing.T) {
	w := newWorld(t, newFixture(1))
	v := w.getLeader(3)
	w.OnDeliver = func(_, to *simnet.Host, message *wire.Message) bool {
		if status := message.GetStatus(); status != nil && to.GetID() == v.Self {
			status.SyncedTerm, status.Incarnations = 0, consensus.IncarnationList(status.Incarnations).DropOrderer(v.Self)
		}
		return true
	}
	if w.restartVoter(v.Self, v.durableRecord).IsVoting() {
		t.Error("the voter votes, although no answer had its incarnation")
	}
}

// Neither voter's answers count, as when they come from superseded disks.
func TestStartingVotersDoNotAnswerRequestsWithRequestsForever(t *testing.T) {
	w := newWorld(t, newFixture(1))
	requestCount := 0
	w.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		if message.GetStatus().GetRequest() != 0 {
			requestCount++
		}
		return message.GetStatus().GetAnswerTo() == 0
	}
	for _, v := range []*testVoter{w.getLeader(3), w.getLeader(4)} {
		w.restartVoter(v.Self, v.durableRecord)
	}
	// The gossip of two voters asks three peers four times a second. One request per round trip would give thousands.
	const maxRequestCount = 100
	requestCount = 0
	if w.RunFor(time.Second); requestCount == 0 || requestCount > maxRequestCount {
		t.Errorf("%d requests in one second, expected 1 to %d", requestCount, maxRequestCount)
	}
}

func TestPaddingOfIncarnationIsNotStored(t *testing.T) {
	w := newWorld(t, newFixture(1))
	witness, faulty := w.getLeader(1), w.getLeader(2)
	padded := consensus.SignDeferredIncarnation(faulty.Config, 1, 0)
	padding := protowire.AppendBytes(protowire.AppendTag(nil, 99, protowire.BytesType), make([]byte, 1<<20))
	padded.ProtoReflect().SetUnknown(padding)
	padded.Signature.ProtoReflect().SetUnknown(padding)
	status := &wire.Status{Term: 1, Incarnations: []*wire.Incarnation{padded}}
	require.NoError(t, witness.Replica.HandleMessage(faulty.Self, &wire.Message{Body: &wire.Message_Status{Status: status}}))
	w.RunFor(time.Second)
	if record := witness.durableRecord; witness.findIncarnation(faulty.Self).Epoch != 1 || record.SizeVT() > 4<<10 {
		t.Errorf("the voting record has %d incarnations and %d bytes", len(record.Incarnations), record.SizeVT())
	}
}

func TestStreamOfIncarnationsCausesFewRecordWrites(t *testing.T) {
	w := newWorld(t, newFixture(1))
	v, faulty := w.getLeader(3), w.getLeader(4)
	w.RunFor(time.Second) // The incarnation of the start has used one write.
	var last *wire.Incarnation
	writeCount := 0
	for height := range uint64(100) {
		previous := v.record
		last = consensus.SignDeferredIncarnation(faulty.Config, 1, height)
		status := &wire.Status{Term: 1, Incarnations: []*wire.Incarnation{last}}
		if v.HandleMessage(faulty.Self, &wire.Message{Body: &wire.Message_Status{Status: status}}); v.record != previous {
			writeCount++
		}
	}
	if writeCount != 1 {
		t.Errorf("100 incarnations caused %d immediate writes, expected 1", writeCount)
	}
	w.RunFor(time.Second)
	if synced := v.findIncarnation(faulty.Self); synced.Number != last.Number {
		t.Errorf("the voter has synced %v, expected number %d", synced, last.Number)
	}
}
