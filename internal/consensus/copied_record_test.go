package consensus_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func markCopied(record *wire.VotingRecord) *wire.VotingRecord {
	record = proto.CloneOf(record)
	record.Copied = true
	return record
}

func (w *world) countVoting() (votingCount int) {
	for _, v := range w.voters {
		if v.IsVoting() {
			votingCount++
		}
	}
	return votingCount
}

// restartAll stops every voter, and starts voter i on records[i] unless that is nil.
func (w *world) restartAll(records ...*wire.VotingRecord) {
	for _, id := range w.committee.Voters {
		w.crashVoter(id)
		delete(w.voters, id)
	}
	for index, record := range records {
		if record != nil {
			w.restartVoter(w.committee.Voters[index], record)
		}
	}
	w.RunFor(20 * time.Second)
}

func (w *world) copyRecords() (records []*wire.VotingRecord) {
	for _, id := range w.committee.Voters {
		records = append(records, markCopied(w.voters[id].durableRecord))
	}
	return records
}

func TestVoterOnCopiedFilesRecoversAsAfterLostDisk(t *testing.T) {
	w := newWorld(t, newFixture(1))
	v := w.getLeader(3)
	v = w.restartVoter(v.Self, markCopied(v.durableRecord))
	w.getLeader(4).syncDelay = 5 * time.Second // The voter writes its incarnation, which then lacks a witness.
	w.orderRecoveryBatch(v)
	v = w.restartVoter(v.Self, v.durableRecord)
	w.getLeader(4).syncDelay = 0
	if w.RunFor(20 * time.Second); v.IsVoting() || !v.IsRecovering() {
		t.Fatal("a restart has ended the recovery")
	}
	if w.orderRecoveryBatch(v); !w.RunUntil(time.Minute, v.IsVoting) {
		t.Errorf("the voter waits for %s", v.DescribeWait())
	}
}

func TestCopiedClusterResumesOnceAllOrderersRun(t *testing.T) {
	for name, test := range map[string]struct {
		clusterCount int
		rejoinTerm   uint64
	}{"one cluster": {1, 0}, "two clusters": {2, 0}, "a rejoin term that has not begun": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, newFixture(test.clusterCount))
			records := w.copyRecords()
			records[0].RejoinTerm = test.rejoinTerm
			if w.restartAll(append([]*wire.VotingRecord{nil}, records[1:]...)...); w.countVoting() > 0 {
				t.Fatal("voters on copies vote without the answer of one orderer")
			}
			w.restartVoter(w.committee.Voters[0], records[0])
			w.RunFor(20 * time.Second)
			for _, id := range w.committee.Voters {
				v := w.voters[id]
				if v.IsRecovering() {
					w.orderRecoveryBatch(v)
				}
				if !w.RunUntil(time.Minute, v.IsVoting) || v.GetTerm() <= max(1, test.rejoinTerm) {
					t.Errorf("%s is in term %d, and waits for %q", id, v.GetTerm(), v.DescribeWait())
				}
			}
		})
	}
}

// Version 0.1.0 recorded no owner, so three voters cannot tell that they have the stores of another shard's followers.
func TestVotersOnForeignStoresKeepBlockOfOnlyIntactRecord(t *testing.T) {
	w := newWorld(t, newFixture(1))
	holder := w.getLeader(1)
	w.commitBatch(holder, w.buildBatch(1))
	w.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if status := message.GetStatus(); status != nil && from.GetID() == holder.Self {
			status.Certificates = nil
		}
		return from.GetID() != holder.Self || message.GetStatus() != nil
	}
	var restarted []*testVoter
	for term := uint64(2); term <= 4; term++ {
		w.crashVoter(w.committee.GetLeader(term))
	}
	for term := uint64(2); term <= 4; term++ {
		// No incarnation reveals a store of that version either.
		record := &wire.VotingRecord{Term: 1, Copied: true, Incarnations: w.getLeader(term).durableRecord.Incarnations}
		restarted = append(restarted, w.restartVoter(w.committee.GetLeader(term), record))
	}
	if w.RunFor(20 * time.Second); w.countVoting() > 1 {
		t.Fatal("a voter votes before it has the highest notarization of its cluster")
	}
	w.OnDeliver = nil
	w.RunFor(20 * time.Second)
	w.commitBatch(w.getLeader(holder.GetTerm()), w.buildBatch(1))
	w.RunFor(time.Second)
	for _, v := range restarted {
		if len(v.committed) < 2 || v.committed[0].Header.Hash != holder.committed[0].Header.Hash {
			t.Errorf("%s has %d blocks, expected the earlier block and a new one", v.Self, len(v.committed))
		}
	}
}

// As witnesses, two old copies and a liar would be a sufficient set without the one honest voter that has its record.
func TestCopiesAreNoWitnessesWhileOthersSuffice(t *testing.T) {
	w := newWorld(t, newFixture(1))
	records := w.copyRecords()
	records[2].Copied, records[3].Copied = false, false
	w.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
		if message.GetStatus().GetSalvaged() {
			t.Fatalf("%s claims to be a witness", from.GetID())
		}
		return true
	}
	if w.restartAll(records...); w.countVoting() < 3 {
		t.Errorf("%d voters vote, expected a quorum", w.countVoting())
	}
}
