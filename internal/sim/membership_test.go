package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestRefusedAdditionIsViolationUnlessApproverLeftDependency(t *testing.T) {
	const a, b, c ledger.CompanyID = 1, 2, 3
	for name, test := range map[string]struct {
		alterWorld        func(w *World, dependency, dependent *ledger.Collection)
		expectedViolation string
	}{
		"approver left the dependency": {alterWorld: func(*World, *ledger.Collection, *ledger.Collection) {}},
		"approver is not excluded": {
			alterWorld: func(w *World, dependency, _ *ledger.Collection) {
				w.monitor.findChain(dependency.ID).excluded = []ledger.CompanyID{c}
			},
			expectedViolation: "company 2 refused",
		},
		"earlier approver has another error": {
			alterWorld: func(w *World, _, dependent *ledger.Collection) {
				// Company a gets a key epoch that it has already approved with another key.
				o := w.GetOperator(a)
				secret := require.Value(provision.GenerateKeySecret(o.Environment, dependent))
				o.setMember(o.Member.ApproveKeys(o.Environment, secret))
				w.monitor.findChain(dependent.ID).owner = 4
			},
			expectedViolation: "company 1 refused",
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := startWorld(t, NewTopology(1, 0, 0, 0, "a+b+c+d", "a+b+d"))
			dependency, dependent := w.FindCollection("a+b+c+d"), w.FindCollection("a+b+d")
			chain := w.monitor.findChain(dependency.ID)
			removal := w.buildMembershipChange(chain, a, false, b)
			w.ChangeMembership(dependency, removal)
			w.ChangeMembership(dependency, w.buildMembershipChange(chain, b, true, removal.Approvers...))
			test.alterWorld(w, dependency, dependent)
			require.NoError(t, w.violation)

			if _, err := w.ApproveAddition(dependent, c); !errors.Is(err, provision.ErrOpenDependent) {
				t.Fatalf("ApproveAddition returned %v, expected ErrOpenDependent", err)
			}
			if slices.Contains(w.monitor.findChain(dependent.ID).added, c) {
				t.Error("the monitor recorded the refused addition")
			}
			err := w.RunMembershipChanges(0)
			if test.expectedViolation == "" {
				require.NoError(t, err)
			} else if err == nil || !strings.Contains(err.Error(), test.expectedViolation) {
				t.Errorf("the run returned %v, expected a violation with %q", err, test.expectedViolation)
			}
		})
	}
}

func TestClientAcceptsReceiptAfterLosingItsSessions(t *testing.T) {
	w := startWorld(t, NewTopology(1, 0, 0, 0, "a"))
	client := w.Clients[0]
	client.Submit(w.DrawArrival(client))
	clear(client.sessions)
	require.NoError(t, w.Finish())
}

func TestAdditionIsSkippedOnlyIfInvitationMustBeRefused(t *testing.T) {
	const c ledger.CompanyID = 3
	for name, expectsRefusal := range map[string]bool{"a+b+d": true, "a+b": false} {
		w := startWorld(t, NewTopology(1, 0, 0, 0, "a+b+c+d", name))
		dependency, dependent := w.monitor.findChain(w.FindCollection("a+b+c+d").ID), w.monitor.findChain(w.FindCollection(name).ID)
		if w.mustRefuseInvitation(dependent, c) {
			t.Errorf("%s: the addition is skipped before the removal", name)
		}
		require.NoError(t, w.startRemoval(dependency, c)())
		isSkipped := w.mustRefuseInvitation(dependent, c)
		err := require.Value(w.ApproveAddition(dependent.collection, c))()
		if isSkipped != expectsRefusal || errors.Is(err, provision.ErrOpenDependent) != expectsRefusal || !expectsRefusal && err != nil {
			t.Errorf("%s: isSkipped is %v and the invitation gives %v, expected a refusal: %v", name, isSkipped, err, expectsRefusal)
		}
	}
}

// Seed 506891 closed one of two collections that read each other, which the command refuses, and then waited for ever.
func TestSimulatorClosesNoSingleCollectionOfCycle(t *testing.T) {
	const b ledger.CompanyID = 2
	w := startWorld(t, NewTopology(1, 0, 0, 0, "b+a+c", "b+a+d+e"))
	east, west := w.FindCollection("b+a+c"), w.FindCollection("b+a+d+e")
	joinCollection := func(collection *ledger.Collection, company ledger.CompanyID) {
		require.NoError(t, require.Value(w.ApproveAddition(collection, company))())
		require.NoError(t, w.RunFor(5*time.Second))
	}
	joinCollection(west, 3)
	joinCollection(east, 4)
	joinCollection(east, 5)
	if w.buildMembershipChange(w.monitor.findChain(east.ID), b, true, 1, 3, 4, 5) != nil {
		t.Error("the simulator approves the closure of east alone, expected a refusal while west is open")
	}
}
