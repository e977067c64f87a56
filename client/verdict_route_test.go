package client

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// One upgrade adds a channel and sends on it. The maker's client has cached the version before that.
func TestClientWithOutdatedCacheChecksTheRouteOfAVerdict(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		s.rejectLots()
		maker, signer := s.companyClients[makerID], s.companyClients[signerID]
		lines := require.Value(maker.CreateChannel("return", ChannelEnd{sourceName, "lots"}, ChannelEnd{"maker", "lots"}))
		s.shipLot("bad earlier")
		cache := &require.Value(maker.findTarget(sourceName)).contracts.snapshot
		outdated := cache.Load()
		s.installContract(sourceName, strings.NewReplacer(
			settleKeysHeader, settleKeysHeader+`send("return", verdict["name"]), `,
			settleHeader, settleHeader+"    ctx.send(\"return\", verdict[\"name\"], verdict[\"data\"])\n    return\n",
		).Replace(s.lotsSource+s.lines[sourceName]+lines[0]))
		s.closeCollection(sourceName, s.members[sourceName]...)
		for message, err := range signer.ListOpenMessages(s.newContext(time.Minute), sourceName) {
			require.NoError(s.t, err)
			_, _ = signer.DeliverMessage(s.newContext(time.Minute), message) // The destination rejects it, and the signer's copy applies no verdict.
		}
		verdictCount := 0
		for verdict, err := range signer.ExportVerdicts(s.t.Context(), sourceName, time.Minute) {
			require.NoError(s.t, err)
			verdictCount++
			cache.Store(outdated)
			if message, err := maker.ImportVerdict(s.newContext(time.Minute), verdict); !errors.Is(err, ErrRouteInDoubt) {
				s.t.Errorf("the import has the status %s and the error %v, expected ErrRouteInDoubt", message.Status, err)
			}
		}
		if verdictCount != 1 {
			s.t.Errorf("the export has %d verdicts, expected 1", verdictCount)
		}
	}, "maker")
}

// buildSendingSource returns lots.star with an on_verdict that declares a message on each of channels for a verdict of "resale", and runs statements.
func (s *supplyChain) buildSendingSource(statements string, channels ...string) string {
	var keys strings.Builder
	for _, name := range channels {
		fmt.Fprintf(&keys, `send(%q, verdict["name"]), `, name)
	}
	return strings.NewReplacer(settleKeysHeader, settleKeysHeader+keys.String(), settleHeader, settleHeader+"    "+statements+"\n    return\n").Replace(s.lotsSource)
}

// No company signs both channels of the handler, so only equal messages rule out that the copies double the lot.
func TestClosedCopyAppliesVerdictAfterUpgradeThatSendsTheSame(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		s.rejectLots()
		lines := require.Value(s.companyClients[makerID].CreateChannel("return", ChannelEnd{sourceName, "lots"}, ChannelEnd{"maker", "lots"}))
		install := func(doses string) {
			statements := `ctx.send("return", verdict["name"], 1); ctx.send("resale", verdict["name"], ` + doses + ")"
			s.installContract(sourceName, s.buildSendingSource(statements, "return", "resale")+s.lines[sourceName]+lines[0])
		}
		install("1")
		unchanged, changed := s.shipLot("bad unchanged"), s.shipLot("bad changed")
		install(`2 if verdict["name"] == "bad changed" else 1`)
		s.closeCollection(sourceName, s.members[sourceName]...)
		s.requireDelivery(changed, MessagePending, ErrRouteInDoubt)
		s.requireDelivery(unchanged, MessagePending, ErrVerdictNeedsPartner)
		results := map[string]MessageStatus{}
		for verdict, err := range s.companyClients[signerID].ExportVerdicts(s.t.Context(), sourceName, time.Minute) {
			require.NoError(s.t, err)
			message, _ := s.companyClients[makerID].ImportVerdict(s.newContext(time.Minute), verdict)
			results[message.Name] = message.Status
		}
		if expected := "map[bad changed:pending bad unchanged:rejected]"; fmt.Sprint(results) != expected {
			s.t.Errorf("the imports have the statuses %v, expected %s", results, expected)
		}
	}, "maker")
}

// approveAfterRestart approves source in the signer's closed copy. The simulator restores no company, so the signer's client
// then gets a snapshot in which the approval follows a restart. That snapshot is never outdated.
func (s *supplyChain) approveAfterRestart(source string) {
	const skippedPositionCount = 1 << 47
	c := s.companyClients[signerID]
	target := require.Value(c.findTarget(sourceName))
	target.contracts.snapshot.Store(nil)
	require.Value(c.ApproveContract(s.newContext(time.Minute), sourceName, Contract{Name: "lots", Source: []byte(source)}))
	target.contracts.snapshot.Store(nil)
	snapshot := require.Value(c.loadContracts(s.newContext(time.Minute), target, time.Time{}))
	snapshot.findVersion("lots", latestPosition).Position += skippedPositionCount
	snapshot.position, snapshot.requestedAt = snapshot.position+skippedPositionCount, time.Now().Add(time.Hour)
}

// The signer signs the only channel, so executors let the handler read before it sends.
func TestRestoredClosedCopyRepeatsOnlyTheSameFollowUps(t *testing.T) {
	t.Parallel()
	runSupplyChain(t, ledger.CurrentFormat, 0, func(s *supplyChain) {
		const statements = `{"bad record": lambda: ctx.get("held/bad record"), "bad time": lambda: ctx.time}.get(verdict["name"], lambda: 0)(); ` +
			`ctx.send("resale", verdict["name"], {"lot": "other", "doses": %s})`
		buildSource := func(doses string) string {
			return s.buildSendingSource(fmt.Sprintf(statements, doses), "resale") + s.lines[sourceName]
		}
		s.rejectLots()
		s.installContract(sourceName, buildSource("1"))
		inDoubt, repeatable := []*Receipt{s.shipLot("bad record"), s.shipLot("bad time"), s.shipLot("bad changed")}, s.shipLot("bad repeatable")
		s.closeCollection(sourceName, s.members[sourceName]...)
		s.approveAfterRestart(buildSource(`2 if verdict["name"] == "bad changed" else 1`))
		for _, shipment := range inDoubt {
			s.requireDelivery(shipment, MessagePending, ErrFollowUpInDoubt)
		}
		s.requireDelivery(repeatable, MessageRejected, nil)
		s.approveAfterRestart(s.lotsSource + s.lines[sourceName])
		s.requireDelivery(inDoubt[0], MessageRejected, nil)
		s.requireLot(signerID, "bad record", "here absent")
	})
}
