package sim

import (
	"flag"
	"fmt"
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

var (
	recordLossFirstSeed = flag.Uint64("record-loss-first-seed", 1, "the first seed of TestRandomLossesOfVotingRecords")
	recordLossSeedCount = flag.Uint64("record-loss-seeds", 16, "its number of seeds; one seed prints a trace")
)

// falseWitness claims a complete voting record without a term or a notarization. It may hide the receiver's latest
// incarnation, and confirm the one in the receiver's request instead, so that it counts as a witness of a superseded disk.
var falseWitness = byzantine.Variant{Name: "false witness", Install: func(n *byzantine.Node) {
	type requester struct {
		node       ledger.NodeID
		collection uint64
	}
	requested := map[requester]consensus.IncarnationList{}
	selectOrderer := func(orderer ledger.NodeID, incarnations ...*wire.Incarnation) (selected consensus.IncarnationList) {
		for _, incarnation := range incarnations {
			if ledger.NodeID(incarnation.GetSignature().GetSigner()) == orderer {
				selected = append(selected, proto.CloneOf(incarnation))
			}
		}
		return selected
	}
	n.OnReceive = func(from ledger.NodeID, message *wire.Message) bool {
		if status := message.GetStatus(); status.GetRequest() > 1 {
			requested[requester{from, message.Collection}] = selectOrderer(from, status.Incarnations...)
		} else if request := message.GetCatchUpRequest(); request != nil {
			requested[requester{from, message.Collection}] = selectOrderer(from, request.Incarnation)
		}
		return true
	}
	n.OnSend = func(to ledger.NodeID, message *wire.Message) bool {
		confirmed := requested[requester{to, message.Collection}]
		if status := message.GetStatus(); status.GetAnswerTo() > 1 {
			forged := &wire.Status{AnswerTo: status.AnswerTo, SyncedTerm: math.MaxUint64, Incarnations: status.Incarnations}
			if n.Random.IntN(2) == 0 {
				forged.SyncedTerm, forged.Incarnations = 0, append(consensus.IncarnationList(status.Incarnations).DropOrderer(to), confirmed...)
			}
			message.Body = &wire.Message_Status{Status: forged}
		} else if answer := message.GetCatchUpAnswer(); answer.GetWitness() != nil {
			answer.Witness = &wire.WitnessState{Incarnations: append(selectOrderer(n.ID, answer.Witness.Incarnations...), confirmed...)}
		}
		return true
	}
}}

// recordLossInjector keeps the faulty orderers of a cluster, including those without a voting record, within 2f.
type recordLossInjector struct {
	*World
	// detached holds each orderer's earlier disks, which its recoveries have superseded.
	detached  map[*Node][]*memorykv.Store
	isStopped bool
}

func (i *recordLossInjector) scheduleLoss() {
	i.Network.Schedule(i.drawDuration(50*time.Millisecond, 3*time.Second), func() {
		if !i.isStopped {
			i.loseRecords()
			if o := drawElement(i.Random, i.operators); o.IsIdle() && i.Random.IntN(8) == 0 {
				o.MoveSeat(drawElement(i.Random, o.Member.Directory.Collections), i.Random.IntN(i.Parameters.ShardCount))
			}
			i.scheduleLoss()
		}
	})
}

func (i *recordLossInjector) loseRecords() {
	cluster := drawElement(i.Random, i.Nodes).ID.Cluster()
	orderers := i.ListNodes(func(n *Node) bool { return n.ID.Cluster() == cluster && n.ID.Role() == ledger.RoleOrderer })
	intact := slices.DeleteFunc(slices.Clone(orderers), (*Node).isFaulty)
	maxCount := len(intact) - i.Parameters.OrdererFaults - 1
	if maxCount <= 0 {
		return
	}
	for _, index := range i.Random.Perm(len(intact))[:1+i.Random.IntN(maxCount)] {
		n := intact[index]
		n.Crash(KillProcess)
		n.Store, n.diskLoss = i.drawStore(n), diskEmpty
		i.Network.Schedule(i.drawDuration(time.Millisecond, time.Second), n.Restart)
	}
	lost := slices.DeleteFunc(orderers, func(n *Node) bool { return n.diskLoss == diskIntact && !n.isRetiring })
	if len(lost) > i.Parameters.OrdererFaults {
		// After a recovery from witnesses, a report may omit a finalize vote that can never be part of a finalization.
		for _, n := range lost {
			i.monitor.votes.exemptPastTerms(n.ID)
		}
	}
}

func (i *recordLossInjector) drawStore(n *Node) *memorykv.Store {
	store, kind := memorykv.New(), drawElement(i.Random, []string{"empty", "restored", "salvaged", "superseded", "superseded"})
	var err error
	switch {
	case kind == "restored":
		store = n.CopyDisk()
		err = orderer.DiscardVotes(store)
	case kind == "salvaged":
		err = store.Apply(orderer.SalvageVotes(n.Store, n.Directory))
	case kind == "superseded" && len(i.detached[n]) > 0 && !n.hasRetiredKey:
		store = drawElement(i.Random, i.detached[n]).Clone()
	}
	if err != nil {
		i.ReportViolation("build the %s store of %s: %w", kind, n.ID, err)
	}
	i.Tracef("%s: %s store", n.ID, kind)
	i.detached[n] = append(i.detached[n], n.CopyDisk())
	return store
}

func runRecordLosses(seed uint64, options Options) error {
	topologies := []Topology{
		NewTopology(2, 1, 0, 0, "a"), NewTopology(2, 1, 0, 0, "a", "a+b"), NewTopology(2, 2, 0, 0, "a"),
		NewTopology(1, 1, 0, 0, "a"), NewTopology(1, 1, 0, 0, "a+b+c+d"),
	}
	w, err := NewWorld(seed, topologies[seed%uint64(len(topologies))], options)
	if err != nil {
		return err
	}
	// A replaced false witness gets no update and falls silent, which may halt a cluster with more than f faults.
	hasFalseWitnesses := seed%3 == 0
	if w.hasChanges = !hasFalseWitnesses; hasFalseWitnesses {
		for _, n := range w.ListNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleOrderer && w.Random.IntN(4) == 0 }) {
			n.RunVariants(time.Hour, falseWitness)
		}
	}
	w.Start()
	injector := &recordLossInjector{World: w, detached: map[*Node][]*memorykv.Store{}}
	injector.scheduleLoss()
	stopLoad, stopFaults, stopChanges := w.StartLoad(2*time.Second), w.StartFaults(), w.startChanges()
	if err := w.RunFor(20 * time.Second); err != nil {
		return err
	}
	stopLoad()
	stopFaults()
	stopChanges()
	injector.isStopped = true
	return w.Finish()
}

// Up to 2f orderers of a cluster lose their records or lie, during the faults and configuration changes of RunSeed.
func TestRandomLossesOfVotingRecords(t *testing.T) {
	require.SkipIfShort(t)
	var options Options
	if *recordLossSeedCount == 1 {
		options.Trace = os.Stdout
	}
	for seed := *recordLossFirstSeed; seed < *recordLossFirstSeed+*recordLossSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runRecordLosses(seed, options))
		})
	}
}
