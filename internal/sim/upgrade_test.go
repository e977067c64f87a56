package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/wire"
)

func startPreviousRelease(t *testing.T, format ledger.Format) *World {
	t.Helper()
	topology := NewTopology(2, 1, 1, 1, "a+b", "a", "b")
	topology.Format = format
	w := require.Value(NewWorld(1, topology, Options{}))
	for _, n := range w.Nodes {
		n.SetWireVersion(format.GetWireVersion())
	}
	w.Start()
	require.NoError(t, w.runLoad(20))
	return w
}

func TestCollectionChangesFormatOnceEveryMemberHasApproved(t *testing.T) {
	for _, format := range []ledger.Format{ledger.Format2, ledger.Format3} {
		t.Run(fmt.Sprintf("from format %d", format), func(t *testing.T) { upgradeEachCompany(t, format) })
	}
}

func upgradeEachCompany(t *testing.T, firstFormat ledger.Format) {
	w := startPreviousRelease(t, firstFormat)
	upgradeCompany := func(company ledger.CompanyID, missingByCollection map[string][]string) {
		t.Helper()
		o, stopLoad := w.GetOperator(company), w.StartLoad(200*time.Millisecond)
		o.UpgradeNodes()
		o.ApproveFormat()
		require.NoError(t, w.RunUntil(time.Minute, "the updates", o.IsIdle))
		stopLoad()
		require.NoError(t, w.AwaitReceipts())
		require.NoError(t, w.RunFor(30*time.Second))
		for _, n := range w.ListNodes(func(n *Node) bool { return n.ID.Role() != ledger.RoleFilter && n.wireVersion == wire.CurrentVersion }) {
			for _, status := range n.GetStatus().Collections {
				checkFormatStatus(t, n.ID, status, firstFormat, missingByCollection[status.Name])
			}
		}
	}
	upgradeCompany(1, map[string][]string{"a+b": {"b"}})
	upgradeCompany(2, nil)
	require.NoError(t, w.runLoad(50))
	require.NoError(t, w.Finish())
}

func checkFormatStatus(t *testing.T, id ledger.NodeID, status node.CollectionStatus, firstFormat ledger.Format, missing []string) {
	t.Helper()
	expected := ledger.CurrentFormat
	if len(missing) > 0 {
		expected = firstFormat
	}
	isVoter := status.Leader != ""
	if status.Format != expected || status.PendingChangeCount != 0 || isVoter && !slices.Equal(status.MissingFormatApprovals, missing) {
		t.Errorf("%s has the status %+v, expected format %d without the approvals of %v", id, status, expected, missing)
	}
}

func TestMessageUnknownToWireVersion2IsViolation(t *testing.T) {
	for _, message := range []*wire.Message{
		{Body: &wire.Message_Announcements{Announcements: &wire.Announcements{}}},
		{Body: &wire.Message_Rejection{Rejection: &wire.Rejection{Reason: 99}}},
		{Body: &wire.Message_Approvals{Approvals: &wire.ChangeApprovals{
			Approvals: []*wire.ChangeApproval{{Change: wire.Encode(ledger.NewFormatChange(1, ledger.Format3))}},
		}}},
	} {
		w := startPreviousRelease(t, ledger.Format2)
		message.Collection = uint64(w.Collections[0].ID)
		w.Nodes[0].Host.GetEnv().Send(message, w.Nodes[1].ID)
		if w.violation == nil || !strings.Contains(w.violation.Error(), "in wire version 2") {
			t.Errorf("the violation after %v is %v, expected one of the wire version", message, w.violation)
		}
	}
}

func TestOnlyFaultyClientMayGetChangeNoticeInWireVersion2(t *testing.T) {
	w := startPreviousRelease(t, ledger.Format2)
	collection := w.FindCollection("a")
	notice := &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_ChangeNotice{ChangeNotice: &wire.ChangeNotice{}}}
	noticeCount := 0
	w.SendObservers = append(w.SendObservers, func(from, _ ledger.NodeID, message *wire.Message) {
		if from.Role() == ledger.RoleOrderer && message.GetChangeNotice() != nil {
			noticeCount++
		}
	})
	_, send, err := w.NewFaultyClient(1, 1)
	require.NoError(t, err)
	send(byzantine.Addressed{Cluster: collection.Committee[0], Message: notice})
	require.NoError(t, w.RunFor(time.Second))
	if noticeCount == 0 {
		t.Error("no orderer answered the faulty client")
	}
	w.Nodes[0].Host.GetEnv().Send(notice, w.Clients[0].Host.GetID())
	if w.violation == nil || !strings.Contains(w.violation.Error(), "in wire version 2") {
		t.Errorf("the violation after a notice to an honest client is %v, expected one of the wire version", w.violation)
	}
}

func TestOfferOfFormat4InWireVersion3IsViolation(t *testing.T) {
	w := startPreviousRelease(t, ledger.Format3)
	offer := &wire.ChangeApprovals{Approvals: []*wire.ChangeApproval{{Change: wire.Encode(ledger.NewFormatChange(1, ledger.Format4))}}}
	w.Nodes[0].Host.GetEnv().Send(&wire.Message{Collection: uint64(w.Collections[0].ID), Body: &wire.Message_Approvals{Approvals: offer}}, w.Nodes[1].ID)
	if w.violation == nil || !strings.Contains(w.violation.Error(), "in wire version 3") {
		t.Errorf("the violation is %v, expected one of the wire version", w.violation)
	}
}
