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
	for _, format := range []ledger.Format{ledger.Format2, ledger.Format3, ledger.Format4} {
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

func TestMessageUnknownToWireVersion4IsViolation(t *testing.T) {
	for _, message := range []*wire.Message{
		{Body: &wire.Message_Rejection{Rejection: &wire.Rejection{Reason: 99}}},
		{Body: &wire.Message_Approvals{Approvals: &wire.ChangeApprovals{
			Approvals: []*wire.ChangeApproval{{Change: wire.Encode(ledger.NewFormatChange(1, ledger.Format5))}},
		}}},
	} {
		w := startPreviousRelease(t, ledger.Format4)
		message.Collection = uint64(w.Collections[0].ID)
		w.Nodes[0].Host.GetEnv().Send(message, w.Nodes[1].ID)
		if w.violation == nil || !strings.Contains(w.violation.Error(), "in wire version 4") {
			t.Errorf("the violation after %v is %v, expected one of the wire version", message, w.violation)
		}
	}
}

func TestFieldThatASchemaLacksIsUnknown(t *testing.T) {
	message := &wire.Message{Body: &wire.Message_Ping{Ping: &wire.Ping{Answer: true}}}
	for schema, isKnown := range map[string]bool{"Message 42\nPing 1 2": true, "Message 42\nPing 1": false, "Message 1\nPing 1 2": false} {
		if err := parseWireSchema(schema).checkFields(message.ProtoReflect()); (err == nil) != isKnown {
			t.Errorf("the check against %q returned %v", schema, err)
		}
	}
}
