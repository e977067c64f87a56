package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const dependencyName = "a+b"

var sharedPut = Transaction{Collection: dependencyName, Operations: []Operation{Put("price", []byte("1"))}}

// runWithDependency runs test in a consortium in which the collection "a" can read dependencyName.
func runWithDependency(t *testing.T, test func(*testing.T, *simulatedLedger)) {
	runLedgerWith(t, ledger.CurrentFormat, []string{"a", dependencyName}, test)
}

func (l *simulatedLedger) closeDependency() {
	l.runLocked(func() {
		l.world.ChangeMembership(l.world.FindCollection(dependencyName), &ledger.MembershipChange{Approvers: []ledger.CompanyID{1, 2}, Closes: true})
	})
	read := Transaction{Collection: "a", Operations: []Operation{GetFrom(dependencyName, "price")}}
	for c := l.openClient(); !hasUnknownReason(l.submitPayment(c, read).Err, ReasonDependencyClosed); {
		time.Sleep(time.Second)
	}
}

func (l *simulatedLedger) installDependentPayer() {
	l.installSource(fmt.Sprintf("def pay_keys(a): return [write(%q), read('price', %q)]\ndef pay(ctx, a): pass\n", findKeyOnShard("account", 0), dependencyName))
}

// loseUpgrade gives c the cache that it has after a restore has lost an upgrade, and has the orderers report that restart.
// The lost version has the number of the installed one plus numberOffset, and declares another key.
func (l *simulatedLedger) loseUpgrade(c *Client, numberOffset uint64) {
	target := c.engine.getCatalog().collections["a"]
	snapshot := require.Value(c.loadContracts(l.t.Context(), target, time.Now()))
	lost := &contractVersion{ContractVersion: &wire.ContractVersion{
		Number: snapshot.findVersion("payer", latestPosition).Number + numberOffset, Position: snapshot.position, HasFormat2Dialect: true,
	}}
	lost.program.Store(require.Value(compileInstalled("payer", lost.ContractVersion, []byte("def pay_keys(a): return [write('lost')]\ndef pay(ctx, a): pass\n"))))
	snapshot.versions["payer"] = []*contractVersion{lost}
	l.runLocked(func() {
		l.world.Network.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
			if check := message.GetKeyCheck(); check != nil && message.Collection == uint64(target.ID) {
				check.RestartPosition = snapshot.position + 1
			}
			return true
		}
	})
	time.Sleep(2 * keyCheckValidity)
}

// stepClocksBack starts a clock era.
func (l *simulatedLedger) stepClocksBack() {
	for _, offset := range []time.Duration{-15 * time.Minute, 0} {
		l.runLocked(func() {
			for _, n := range l.world.Nodes {
				n.Host.SetClockOffset(offset)
			}
		})
		c := l.openClient()
		require.Value(c.probePosition(l.t.Context(), c.engine.getCatalog().collections["a"]))
	}
}

// Whatever a client has cached, it gets the answer that a new process gets.
func TestLongRunningClientAnswersLikeNewOne(t *testing.T) {
	runWithDependency(t, func(t *testing.T, l *simulatedLedger) {
		l.installPayer(0)
		running := l.openClient()
		for index, event := range []struct {
			name string
			run  func()
		}{
			{"nothing", func() {}},
			{"an upgrade that moves the keys", func() { l.installPayer(1) }},
			{"a lost upgrade", func() { l.loseUpgrade(running, 1) }},
			{"a lost upgrade whose number is used again", func() { l.loseUpgrade(running, 0) }},
			{"a step back of the clocks", l.stepClocksBack},
			{"an upgrade of a version that reads too much", func() {
				l.installOversizedPayer()
				l.requireApplied(running, newPaymentCall("", "small"))
				l.installDependentPayer()
			}},
			{"a retention", func() { l.pruneOutcomes("a") }},
			{"an upgrade and the dependency's closure", func() { l.installPayer(2); l.closeDependency() }},
		} {
			event.run()
			for _, key := range []string{fmt.Sprint("key", index), ""} {
				actual := l.submitPayment(running, newPaymentCall(key, ""))
				if expected := l.submitPayment(l.openClient(), newPaymentCall("", "")); actual.GetStatus() != StatusApplied || expected.GetStatus() != StatusApplied {
					t.Fatalf("after %s, the running client has %+v and %v, and a new one %+v and %v",
						event.name, actual.Receipt, actual.Err, expected.Receipt, expected.Err)
				}
			}
		}
	})
}

func TestRetryGetsOutcomeAfterDependencyHasClosed(t *testing.T) {
	runWithDependency(t, func(t *testing.T, l *simulatedLedger) {
		l.installDependentPayer()
		c := l.openClient()
		l.requireApplied(c, sharedPut)
		transactions := []Transaction{newPayment("add", 0, GetFrom(dependencyName, "price")), newPaymentCall("call", "")}
		var receipts []*Receipt
		for _, transaction := range transactions {
			receipts = append(receipts, l.requireApplied(c, transaction))
		}
		l.installPayer(1)
		l.closeDependency()
		for index, transaction := range transactions {
			retry, first := l.requireApplied(l.openClient(), transaction), receipts[index]
			if retry.ID.String() != first.ID.String() || fmt.Sprint(retry.Values) != fmt.Sprint(first.Values) || retry.GetIdempotencyKey() != transaction.IdempotencyKey {
				t.Errorf("the retry has the receipt %+v, expected %+v", retry, first)
			}
			if _, err := retry.BuildFile(Disclosure{}); retry.HasProof() || err == nil || retry.BuildProof(Disclosure{}) != nil {
				t.Error("a receipt from a query has a proof")
			}
		}
		if result := l.submitPayment(c, newPayment("add", 0, GetFrom(dependencyName, "other"))); result.Receipt != nil {
			t.Errorf("other operations under the key have the receipt %+v", result.Receipt)
		}
	})
}

func TestPrunedRetryLearnsItsStatusAfterDependencyHasClosed(t *testing.T) {
	runWithDependency(t, func(t *testing.T, l *simulatedLedger) {
		l.installDependentPayer()
		transactions := []Transaction{newPayment("add", 0, GetFrom(dependencyName, "price")), addReturnedValue(newPaymentCall("call", ""), 0)}
		var positions []uint64
		for _, transaction := range transactions {
			positions = append(positions, l.requireApplied(l.openClient(), transaction).ID.Position)
		}
		l.pruneOutcomes("a")
		l.closeDependency()
		for index, transaction := range transactions {
			err := l.submitPayment(l.openClient(), transaction).Err
			if unknown, _ := errors.AsType[*UnknownError](err); !hasUnknownReason(err, ReasonHistoryPruned) ||
				unknown.Execution == nil || unknown.Execution.Status != StatusApplied || unknown.Execution.ID.Position != positions[index] {
				t.Errorf("the retry has the error %v, expected history_pruned and the application at position %d", err, positions[index])
			}
		}
		if err := l.submitPayment(l.openClient(), newPayment("add", 0, GetFrom(dependencyName, "other"))).Err; !hasUnknownReason(err, ReasonDependencyClosed) {
			t.Errorf("other operations under the key have the error %v", err)
		}
	})
}

func TestConditionAcceptsPrunedPosition(t *testing.T) {
	runWithDependency(t, func(_ *testing.T, l *simulatedLedger) {
		position := l.requireApplied(l.openClient(), sharedPut).ID.Position
		l.pruneOutcomes(dependencyName)
		time.Sleep(2 * time.Second) // A read of a dependency may lag by 1 s.
		l.requireApplied(l.openClient(), newPayment("", 0, RequireUnchangedSince("price", position).From(dependencyName)))
	})
}

func TestQueryTellsLaggingDependencyFromUnreachedPosition(t *testing.T) {
	runWithDependency(t, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		position := l.requireApplied(l.openClient(), sharedPut).ID.Position
		_, err := c.GetAt(t.Context(), Query{Collection: dependencyName, Via: "a", At: new(position + 1000)})
		require.ErrorIs(t, err, ErrPositionNotReached)

		// Without its partner, the company cannot tell whether a position exists.
		l.runLocked(func() {
			for _, n := range l.world.ListNodes(func(n *sim.Node) bool { return n.ID.Cluster().Company == 2 }) {
				n.Host.Pause()
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), paymentTimeout)
		defer cancel()
		_, err = c.GetAt(ctx, Query{Collection: dependencyName, Via: "a", At: new(position + 1000)})
		if errors.Is(err, ErrPositionNotReached) || !errors.Is(err, context.DeadlineExceeded) || getQueryReason(err) != ReasonMinimumNotReached {
			t.Errorf("the error is %v, expected a timeout with minimum_not_reached", err)
		}
	})
}

func TestObservedPositionBindsEveryUserOfProfile(t *testing.T) {
	runWithDependency(t, func(t *testing.T, l *simulatedLedger) {
		portal := l.openProfile(provision.ClientSpec{Name: "portal", ServesUsers: true})
		openUser := func() *Client { return require.Value(portal.WithUser(User{Name: "user", Read: []string{"*:"}})) }
		read := Transaction{Collection: "a", Operations: []Operation{GetFrom(dependencyName, "price")}}
		require.NoError(t, portal.ObservePosition(dependencyName, 1000))
		require.ErrorIs(t, l.submitPayment(openUser(), read).Err, ErrPositionNotReached)
		require.NoError(t, openUser().ObservePosition(dependencyName, 1000))
		require.ErrorIs(t, l.submitPayment(openUser(), read).Err, ErrPositionNotReached)
	})
}

func TestClosedUserDoesNotBlockDependencyReads(t *testing.T) {
	runWithDependency(t, func(t *testing.T, l *simulatedLedger) {
		portal := l.openProfile(provision.ClientSpec{Name: "portal", ServesUsers: true})
		first := require.Value(portal.WithUser(User{Name: "first", Read: []string{"*:"}}))
		second := require.Value(portal.WithUser(User{Name: "second", Read: []string{"*:"}}))
		read := Transaction{Collection: "a", Operations: []Operation{GetFrom(dependencyName, "price")}}
		require.NoError(t, first.ObservePosition(dependencyName, 1000))
		ctx, cancel := context.WithTimeout(t.Context(), dependencyLagTimeout/4)
		defer cancel()
		_, err := first.Submit(ctx, read)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, first.Close())
		time.Sleep(2 * dependencyLagTimeout)
		require.NoError(t, second.ObservePosition(dependencyName, 1))
		l.requireApplied(second, read)
	})
}

// While the client reconnects, the reply to a key probe replaces the orderers' reports.
func TestReplyPositionShowsRestart(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		c, target := cluster.client, cluster.client.engine.getCatalog().collections["maker"]
		position := require.Value(c.Submit(t.Context(), increment)).ID.Position
		require.Value(c.probePosition(t.Context(), target))
		if target.precedesRestart(position) {
			t.Fatal("the client has observed a restart that did not happen")
		}
		cluster.SkipPositions(target.ID, 1<<47)
		if restarted := require.Value(c.probePosition(t.Context(), target)); !target.precedesRestart(position) || target.precedesRestart(restarted) {
			t.Errorf("the restart position is %d, expected one after %d and at most %d", target.restartPosition.Load(), position, restarted)
		}
	})
}
