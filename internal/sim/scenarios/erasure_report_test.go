package scenarios

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// Each round replaces a secret and harms one executor. Every report of an erasure is compared with the executor's files.
func TestReportedErasureHoldsUnderFaults(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, seed, newTopology(1, "a"))
			f := &originFixture{scenario: s, collection: s.FindCollection("a")}
			f.executors = s.ListNodes(func(n *sim.Node) bool { return n.ID.Role() == ledger.RoleExecutor })
			s.startNodes()
			s.retainVersions(4*time.Second, 1)
			s.awaitReceipt(s.submitAdd(1, f.collection, 0))
			c := s.newRawClient(1, 0)
			formatSecret := func(round int) []byte { return fmt.Appendf(nil, "diagnosis-%020d", round) }
			var putPositions []uint64
			advance := func() {
				put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: []byte("patient"), Value: formatSecret(len(putPositions))}}}
				putPositions = append(putPositions, c.awaitApplied(c.sendDraft(f.collection, c.newDraft(fmt.Sprint(len(putPositions)), put)), 0).Position)
				s.passCheckpoints(f.collection, 1)
				s.runFor(400 * time.Millisecond)
				for _, n := range f.executors {
					erasedPosition := s.getStatus(n.ID, f.collection).ErasedPosition
					for round := 1; round < len(putPositions) && putPositions[round] <= erasedPosition; round++ {
						err := findValue(n, formatSecret(round-1))
						s.requireTrue(err == nil, "%s reports the erasure through position %d, and the value was replaced at %d: %v", n.ID, erasedPosition, putPositions[round], err)
					}
				}
			}
			for range 8 {
				n := f.executors[s.Random.IntN(len(f.executors))]
				n.Crash(sim.KillProcess)
				switch s.Random.IntN(6) {
				case 0:
					n.Store = memorykv.New()
				case 1:
					f.quarantineStore(n)
				case 2:
					f.damageFile(n, "values", 1, 50)
				case 3:
					f.damageFile(n, "snapshot", 0, 50)
				}
				for range s.Random.IntN(8) {
					advance()
				}
				for n.Restart(); !n.GetStatus().Ready; advance() {
					s.requireTrue(len(putPositions) < 300, "%s is not ready: %+v", n.ID, n.GetStatus())
				}
			}
			for position := s.getTip(f.collection).GetLastPosition(); s.getErasedPosition(f.collection) < position; advance() {
				s.requireTrue(len(putPositions) < 300, "position %d is not erased", position)
			}
		})
	}
}

// A stalled collection leaves a body in the segment of another collection's first blocks. That is an uncommitted block's
// if the shared collection stalls, and an unordered batch's if the private one does.
func TestOrdererErasesBesideStalledCollectionAndAfterRestart(t *testing.T) {
	for erasedName, stalledName := range map[string]string{"a": "a+b", "a+b": "a"} {
		t.Run(erasedName, func(t *testing.T) {
			t.Parallel()
			s := newScenario(t, 0, sim.NewTopology(2, 1, 0, 0, "a", "a+b"))
			erased, stalled := s.FindCollection(erasedName), s.FindCollection(stalledName)
			s.startNodes()
			for _, company := range erased.ListMembers() {
				s.GetOperator(company).ApproveChanges(ledger.NewRetentionChange(erased.ID, &wire.VersionRetention{Revision: 1, Seconds: 3600, PurgingCompanies: []uint32{1}}))
				s.retainLogs(company)
			}
			s.awaitReceipt(s.submitAdd(1, stalled, 0))
			s.isDropped = func(to ledger.NodeID, message *wire.Message) bool {
				return message.Collection == uint64(stalled.ID) && to.Cluster() == stalled.Committee[len(stalled.Committee)-1]
			}
			s.submitAdd(1, stalled, 1-s.FindCollection("a").Committee[0].Shard)
			s.runFor(time.Second)
			s.awaitReceipt(s.submitAdd(1, erased, 0, 1))
			position := s.getTip(erased).GetLastPosition()
			orderers := s.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster().Company == 1 && n.ID.Role() == ledger.RoleOrderer })
			isUnerased := func(n *sim.Node) bool { return s.getStatus(n.ID, erased).ErasedPosition < position }
			for slices.ContainsFunc(orderers, isUnerased) {
				s.requireTrue(s.getTip(erased).Height < 2*prunableHeight, "position %d is not erased", position)
				s.awaitReceipt(s.submitAdd(1, erased, 0, 1))
			}
			// Each start reads the moved bodies.
			for _, n := range []*sim.Node{orderers[0], orderers[len(orderers)-1]} {
				n.Crash(sim.KillProcess)
				n.Restart()
				s.runUntil("the erasure after a restart without further blocks", func() bool { return !isUnerased(n) })
			}
			s.isDropped = nil
			s.requireNoError(s.Finish())
		})
	}
}

// After the restart, the first segment's file has only its first body, and the database has the others.
func TestOrdererErasesSegmentWhoseLaterBodiesAreOnlyInItsDatabase(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, sim.NewTopology(1, 0, 0, 0, "a", "a+b"))
	erased, kept, orderer := s.FindCollection("a"), s.FindCollection("a+b"), s.GetNode(firstCluster.Orderer(0))
	var submissions [][]byte
	s.SendObservers = append(s.SendObservers, func(_, _ ledger.NodeID, message *wire.Message) {
		if message.GetSubmission() != nil && message.Collection == uint64(erased.ID) && len(submissions) < 2 {
			submissions = append(submissions, message.GetSubmission())
		}
	})
	s.startNodes()
	for _, collection := range []*ledger.Collection{erased, erased, kept, kept, kept} {
		s.awaitReceipt(s.submitAdd(1, collection, 0))
	}
	s.runFor(time.Second)
	orderer.Crash(sim.KillProcess)
	orderer.Restart()
	s.approvePurges(erased, 1)
	s.retainLogs(1)
	for position := s.getTip(erased).GetLastPosition(); s.getStatus(orderer.ID, erased).ErasedPosition < position; {
		s.requireTrue(s.getTip(erased).Height < 3*prunableHeight, "position %d is not erased", position)
		s.awaitReceipt(s.submitAdd(1, erased, 0))
	}
	for _, submission := range submissions {
		s.requireNoError(findValue(orderer, submission))
		s.requireNoError(orderer.Store.Scan(nil, nil, func(entry kv.Entry) bool {
			s.requireTrue(!bytes.Contains(entry.Value, submission), "the database has an erased submission under the key %q", entry.Key)
			return true
		}))
	}
	s.requireNoError(s.Finish())
}
