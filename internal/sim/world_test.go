package sim

import (
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

var firstCluster = ledger.ClusterID{Company: 1}

func startWorld(t *testing.T, topology Topology) *World {
	t.Helper()
	w, err := NewWorld(1, topology, Options{})
	require.NoError(t, err)
	w.Start()
	require.NoError(t, w.AwaitConvergence())
	return w
}

func TestFaultFreeRunKeepsItsLeaders(t *testing.T) {
	w := startWorld(t, NewTopology(2, 1, 1, 1, "a+b+c", "a+b", "a", "c"))
	require.NoError(t, w.runLoad(MinTransactionCount))
	require.NoError(t, w.Finish())
	if count := w.Counters["event/leader change"]; count != 0 {
		t.Errorf("%d leader changes, expected 0", count)
	}
}

func TestBudgetCountsByzantineNodesAndLostDisks(t *testing.T) {
	w := startWorld(t, NewTopology(1, 1, 1, 0, "a"))
	first, second := w.GetNode(firstCluster.Orderer(0)), w.GetNode(firstCluster.Orderer(1))
	if !first.EraseDisk() || second.EraseDisk() || second.MakeByzantine(daemon.NewMachine) {
		t.Fatal("expected f=1 to allow exactly one faulty orderer")
	}
	if w.GetNode(firstCluster.Filter(0, 0)).CanBecomeFaulty() || !w.GetNode(firstCluster.Executor(0)).CanBecomeFaulty() {
		t.Fatal("expected h=0 and g=1 to be separate bounds")
	}
	first.Restart()
	require.NoError(t, w.AwaitConvergence())
	if !second.RestoreDisk(second.CopyDisk()) {
		t.Fatal("a ready orderer still counts against f")
	}
	second.Restart()
	require.NoError(t, w.AwaitConvergence())
	if first.CanBecomeFaulty() {
		t.Fatal("an orderer with an old disk counts as recovered before a new block")
	}
	require.NoError(t, w.runLoad(1))
	require.NoError(t, w.AwaitConvergence())
	if !first.CanBecomeFaulty() {
		t.Fatal("an orderer with an old disk counts against f after a new block")
	}
}

// TestChecksDetectViolations breaks each invariant on behalf of a node that counts as honest.
func TestChecksDetectViolations(t *testing.T) {
	voter, peer := firstCluster.Orderer(0), firstCluster.Orderer(1)
	observe := func(w *World, from, to ledger.NodeID, message *wire.Message) {
		message.Collection = uint64(w.FindCollection("a").ID)
		w.monitor.observeMessage(from, to, message)
	}
	observeVote := func(w *World, kind wire.VoteKind, hash byte) {
		ballot := consensus.Ballot{Kind: kind, Round: consensus.Round{Term: 9, Height: 900}, Hash: ledger.Hash{hash}}
		observe(w, voter, peer, &wire.Message{Body: &wire.Message_Votes{Votes: ballot.BuildVotes(&wire.Signature{Signer: uint32(voter)})}})
	}
	for expected, violate := range map[string]func(*World){
		"different block": func(w *World) {
			var batch kv.Batch
			batch.Set(buildCommitKey(w.FindCollection("a")), 1, []byte("other"))
			require.NoError(t, (&observedStore{Store: w.GetNode(voter).Store, node: w.GetNode(voter)}).Apply(&batch))
		},
		"signed two blocks": func(w *World) {
			observeVote(w, wire.VoteKind_VOTE_KIND_NOTARIZE, 1)
			observeVote(w, wire.VoteKind_VOTE_KIND_NOTARIZE, 2)
		},
		"and reported round": func(w *World) {
			observeVote(w, wire.VoteKind_VOTE_KIND_FINALIZE, 1)
			report := &wire.Report{Term: 10, Signature: &wire.Signature{Signer: uint32(voter)}}
			observe(w, voter, peer, &wire.Message{Body: &wire.Message_TermStart{TermStart: &wire.TermStart{Report: report}}})
		},
		"non-member": func(w *World) { observe(w, voter, ledger.ClusterID{Company: 2}.Orderer(0), &wire.Message{}) },
		"release 1": func(w *World) {
			statement := wire.Encode(&wire.Statement{Collection: uint64(w.FindCollection("a").ID), Sequence: 1})
			observe(w, firstCluster.Filter(0, 0), voter, &wire.Message{Body: &wire.Message_Release{Release: &wire.Release{Statement: statement}}})
		},
		"reported the honest node": func(w *World) { w.GetNode(voter).Host.GetEnv().ReportMisbehavior(peer, kv.ErrCorrupt) },
		"failed":                   func(w *World) { w.GetNode(voter).Host.GetEnv().Fail(kv.ErrCorrupt) },
		"waiting for quiescence": func(w *World) {
			var repeat func()
			repeat = func() { w.Network.Schedule(time.Second, repeat) }
			repeat()
		},
		"records differ": func(w *World) {
			store := records.NewStore(w.GetNode(firstCluster.Executor(1)).Store)
			require.NoError(t, store.Update(uint64(w.FindCollection("a").ID), func(batch *records.Batch) {
				batch.PutWrites(0, []*wire.RecordWrite{{Key: []byte("extra"), Position: 1}})
			}))
		},
		"client history": func(w *World) { w.transactions[0].Entry.CompletedNs = 0 },
	} {
		t.Run(expected, func(t *testing.T) {
			w := startWorld(t, NewTopology(1, 1, 1, 1, "a+b", "a"))
			require.NoError(t, w.runLoad(50))
			violate(w)
			if err := w.Finish(); err == nil || !strings.Contains(err.Error(), expected) {
				t.Fatalf("Finish returned %v, expected an error with %q", err, expected)
			}
		})
	}
}
