package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/bench/check"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The bounds, in virtual time, on a consortium whose faults are within its budget.
const (
	// ReceiptTimeout bounds the wait for the receipts of all submitted transactions.
	ReceiptTimeout = 60 * time.Second
	// ConvergenceTimeout bounds the wait for equal replicas, and for quiescence.
	ConvergenceTimeout = 60 * time.Second
)

// convergencePollPeriod separates the checks for convergence in a world that need not become quiescent.
const convergencePollPeriod = 500 * time.Millisecond

// AwaitReceipts runs until every submitted transaction has a final receipt.
func (w *World) AwaitReceipts() error {
	return w.RunUntil(ReceiptTimeout, "receipts", func() bool { return w.pendingCount == 0 })
}

// Finish heals the network and starts every node. It then requires all receipts,
// convergence, a valid history and, unless a node is Byzantine, quiescence.
func (w *World) Finish() error {
	w.Network.Heal()
	w.Network.ClearConditions()
	// A base lasts 15 s there, and has many tiny chunks. See journal/bugs/coupled-progress/rebuild-slower-than-bases.md.
	if conditions := &w.Network.DefaultConditions; w.HasShortRetention {
		conditions.MaxDelay = min(conditions.MaxDelay, conditions.MinDelay+5*time.Millisecond)
	}
	w.restartNodes()
	// Replicas converge before the readback too, so that no new block hides a stuck one.
	for _, step := range []func() error{w.AwaitReceipts, w.awaitQueries, w.AwaitConvergence, w.readBack, w.AwaitConvergence} {
		if err := step(); err != nil {
			return err
		}
	}
	return errors.Join(w.checkReplicas(), w.checkHistory(), w.checkContracts(), w.checkQueries())
}

func (w *World) readBack() error {
	w.Tracef("readback")
	w.submitReadback()
	return w.AwaitReceipts()
}

// AwaitConvergence runs until every honest node is ready and at the last
// committed block. If all nodes are honest, the world must also be quiescent.
func (w *World) AwaitConvergence() error {
	if !slices.ContainsFunc(w.Nodes, (*Node).IsByzantine) {
		if err := w.completeFormatApprovals(); err != nil {
			return err
		}
		// The wait for a rebuilt executor can exceed that for quiescence.
		if w.HasShortRetention {
			if err := w.awaitEqualHeights(); err != nil {
				return err
			}
		}
		if err := w.awaitQuiescence(); err != nil {
			return err
		}
	}
	return w.awaitEqualHeights()
}

// awaitQuiescence waits for ConvergenceTimeout, or until a scheduled timed checkpoint can occur if that is later. After a
// clock error of less than ledger.MinClockStepBack, the log time does not advance until the leader's clock reaches the last timestamp.
func (w *World) awaitQuiescence() error {
	// The monitor learns of a block when an orderer stores it, which can be after its receipts.
	const commitTimeout = time.Second
	// If a retention's probe cannot fill a checkpoint interval, a timed checkpoint is pending until about the next probe.
	if w.runEvents(commitTimeout, w.Network.IsQuiescent) || w.HasShortRetention && w.Parameters.CheckpointBytes > ledger.MinPinnedBytes {
		return w.violation
	}
	timeout, slowestClock := ConvergenceTimeout-commitTimeout, simnet.StartTime.Add(w.Network.GetElapsed()-maxClockSkew)
	for _, c := range w.monitor.chains {
		if tip := c.getTip(); tip.CheckpointDueNs != 0 {
			// The checkpoint is due within one CheckpointTimeout of log time, and an idle leader proposes a block within two more.
			timeout = max(timeout, min(tip.GetClockOffset(slowestClock), ledger.MinClockStepBack+maxClockSkew)+3*ledger.CheckpointTimeout)
		}
	}
	return w.RunUntil(timeout, "quiescence", w.Network.IsQuiescent)
}

func (w *World) awaitEqualHeights() error {
	startedAt := w.Network.GetElapsed()
	for {
		err, timeout := w.checkHeights(), ConvergenceTimeout
		if err == nil {
			return nil
		}
		// A rebuilt executor waits until a dependent that cannot read the collection has a timestamp after its base, by any clock.
		if w.HasShortRetention && errors.Is(err, errExecutorNotReady) {
			timeout += 2 * ledger.MaxClockError
		}
		if w.Network.IsQuiescent() && !w.HasShortRetention || w.Network.GetElapsed() >= startedAt+timeout {
			return fmt.Errorf("at %v: no convergence: %w\n%s", w.Network.GetElapsed(), err, w.DescribeState())
		}
		if err := w.RunFor(convergencePollPeriod); err != nil {
			return err
		}
	}
}

var errExecutorNotReady = errors.New("the executor is not ready")

// checkHeights returns errExecutorNotReady only if all other honest nodes have converged.
func (w *World) checkHeights() (err error) {
	for _, n := range w.Nodes {
		if n.isByzantine {
			continue
		}
		n.isFaulty() // Counts a completed recovery.
		status := n.GetStatus()
		if !status.Ready && n.ID.Role() == ledger.RoleExecutor {
			err = fmt.Errorf("%s: %w", n.ID, errExecutorNotReady)
			continue
		} else if !status.Ready {
			return fmt.Errorf("%s is not ready", n.ID)
		}
		for _, actual := range status.Collections {
			c := w.monitor.findChain(w.FindCollection(actual.Name).ID)
			if !c.isFollowedBy(n.ID.Cluster().Company, c.getTip().Height+1) {
				continue
			}
			if expected := c.getTip().Height; actual.Height != expected {
				return fmt.Errorf("%s is at block %d of %s, expected %d", n.ID, actual.Height, actual.Name, expected)
			}
			if actual.PendingChangeCount > 0 {
				return fmt.Errorf("%s has approvals that the log of %s lacks", n.ID, actual.Name)
			}
			if n.ID.Role() == ledger.RoleOrderer && n.readStoredHeight(c.collection) != actual.Height {
				return fmt.Errorf("%s has not stored block %d of %s", n.ID, actual.Height, actual.Name)
			}
		}
	}
	return err
}

func buildCommitKey(collection *ledger.Collection) []byte {
	return binary.BigEndian.AppendUint64([]byte{commitKeyTag}, uint64(collection.ID))
}

func (n *Node) readStoredHeight(collection *ledger.Collection) uint64 {
	entry, _, _ := n.Store.Get(buildCommitKey(collection), kv.LatestVersion) // The store is open.
	return max(entry.Version, n.Directory.FindCollection(collection.ID).GetFirstHeight()-1)
}

// checkReplicas compares the disks of the honest orderers and executors.
func (w *World) checkReplicas() error {
	for _, c := range w.monitor.chains {
		stateByShard := make([][]byte, w.Parameters.ShardCount)
		bundles := map[bundleKey][]byte{}
		for _, n := range w.Nodes {
			if company := n.ID.Cluster().Company; n.isByzantine || n.Store == nil || !c.hasMember(company) || !c.isFollowedBy(company, c.getTip().Height+1) {
				continue
			}
			var err error
			if n.ID.Role() == ledger.RoleOrderer {
				err = n.checkStoredChain(c)
			} else {
				err = errors.Join(n.checkState(c, &stateByShard[n.ID.Cluster().Shard]), n.checkBundles(c, bundles))
			}
			if err != nil {
				return fmt.Errorf("collection %s at %s: %w", c.collection.Name, n.ID, err)
			}
		}
	}
	return nil
}

func (n *Node) checkStoredChain(c *chain) error {
	key := buildCommitKey(c.collection)
	retentionNs := int64(n.Directory.FindCollection(c.collection.ID).LogRetention.GetShortestSeconds()) * int64(time.Second)
	for _, header := range c.headers[n.Directory.FindCollection(c.collection.ID).GetFirstHeight():] {
		entry, _, err := n.Store.Get(key, header.Height)
		if retentionNs > 0 && c.getTip().GetLogTimeNs()-header.GetLogTimeNs() > retentionNs && entry.Version != header.Height {
			continue
		}
		if err != nil || !bytes.Equal(entry.Value, header.Encoded) {
			return errors.Join(err, fmt.Errorf("stored header %d is missing or different", header.Height))
		}
	}
	return nil
}

// checkState compares an executor's records with *expected, which the first executor of a shard sets.
func (n *Node) checkState(c *chain, expected *[]byte) error {
	state := make([]byte, 0, len(*expected))
	for _, namespace := range []records.Namespace{records.NamespaceUser, records.NamespaceSystem} {
		err := records.NewStore(n.Store).ScanRecords(uint64(c.collection.ID), namespace, nil, nil, kv.LatestVersion, func(key []byte, value records.Value) bool {
			state = binary.BigEndian.AppendUint64(append(append(state, key...), value.Data...), value.Position)
			return true
		})
		if err != nil {
			return err
		}
	}
	// An added member has some system records in another form, which an export gives all of them.
	if len(c.added) > 0 {
		_, root, err := n.exportState(c.collection.ID, c.getTip())
		if state = root[:]; err != nil {
			return err
		}
	}
	if *expected == nil {
		*expected = state
	} else if !bytes.Equal(*expected, state) {
		return errors.New("records differ from those of another executor of the shard")
	}
	return nil
}

type bundleKey struct {
	cluster ledger.ClusterID
	height  uint64
}

// checkBundles compares an executor's stored bundles with those in expected, to which it adds the others.
// No digest of the state covers them, and a lagging peer copies a block only if g+1 executors have stored the same bytes.
func (n *Node) checkBundles(c *chain, expected map[bundleKey][]byte) error {
	store := records.NewStore(n.Store)
	for height := c.getTip().Height; height > 0; height-- {
		bundle, found, err := store.GetBundle(uint64(c.collection.ID), height)
		key := bundleKey{n.ID.Cluster(), height}
		switch other, isKnown := expected[key]; {
		case err != nil:
			return err
		case !found:
		case !isKnown:
			expected[key] = bytes.Clone(bundle)
		case !bytes.Equal(bundle, other):
			return fmt.Errorf("the stored bundle of block %d differs from that of another executor of the cluster", height)
		default:
			n.world.Counters["check/equal stored bundles"]++
		}
	}
	return nil
}

func (w *World) checkHistory() error {
	options := check.Options{AddedMembers: map[string][]string{}, FormerMembers: map[string][]string{}}
	for _, c := range w.monitor.chains {
		for _, client := range w.Clients {
			name, company := c.collection.Name, w.Topology.Companies[client.CompanyIndex]
			if slices.Contains(c.added, client.Company) {
				options.AddedMembers[name] = append(options.AddedMembers[name], company)
			}
			if !client.canSubmitTo(c.collection) {
				options.FormerMembers[name] = append(options.FormerMembers[name], company)
			}
		}
	}
	checker := check.NewChecker(w.Workload, options)
	for index, t := range w.transactions {
		if t.Receipt != nil && t.Receipt.Result.Reason == wire.Reason_REASON_COLLECTION_CLOSED {
			continue
		}
		if err := checker.AddEntry(index+1, &t.Entry); err != nil {
			return fmt.Errorf("client history: %w", err)
		}
	}
	if _, err := checker.CheckHistory(); err != nil {
		return fmt.Errorf("client history: %w", err)
	}
	return nil
}
