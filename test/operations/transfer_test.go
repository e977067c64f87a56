package operations

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// shipLot sends a lot from the maker's private collection to one in which the supplier verifies the maker's attestation.
func shipLot(t *testing.T, d *harness.Deployment) (maker, supplier *client.Client, _ *client.Receipt) {
	maker, supplier = harness.OpenClient(t, d.GetClientProfilePath("maker", 0)), harness.OpenClient(t, d.GetClientProfilePath("supplier", 0))
	ends := [2]client.ChannelEnd{{Collection: "maker", Contract: "lots"}, {Collection: "maker+supplier", Contract: "lots"}}
	source := string(require.Value(os.ReadFile(harness.GetRepositoryPath(t, "examples/contracts/lots.star"))))
	for index, line := range require.Value(maker.CreateChannel("c", ends[0], ends[1])) {
		for _, member := range []*client.Client{maker, supplier}[:1+index] {
			require.Value(member.ApproveContract(t.Context(), ends[index].Collection, client.Contract{Name: "lots", Source: []byte(source + line)}))
		}
	}
	arguments := map[string]any{"lot": "1", "doses": 1, "channel": "c"}
	return maker, supplier, require.Value(maker.Submit(t.Context(), client.Transaction{
		Collection: "maker", Operations: []client.Operation{client.Call("lots", "produce", arguments), client.Call("lots", "ship", arguments)},
	}))
}

func TestMessageToClosedCollectionIsRefunded(t *testing.T) {
	checkRefundAfterClosure(t, "the collection is closed", "", "maker", "supplier")
}

func TestMessageToCollectionThatItsSignerLeftIsRefunded(t *testing.T) {
	checkRefundAfterClosure(t, "the channel's signer has left the destination", "--alone", "maker")
}

// checkRefundAfterClosure ships a lot, closes its destination with closeFlags as each of companies, and checks the refund.
func checkRefundAfterClosure(t *testing.T, expectedReason, closeFlags string, companies ...string) {
	c := startConsortium(t, twoCompanies)
	c.load.FinishAndCheck()
	maker, _, receipt := shipLot(t, c.Deployment)
	for _, company := range companies {
		c.runAs(company, "collection close --collection maker+supplier %s", closeFlags)
	}
	c.updateNodes(companies...)
	harness.WaitUntil(t, func() error {
		write, err := maker.Submit(t.Context(), client.Transaction{Collection: "maker+supplier", Operations: []client.Operation{client.Add("count", 1)}})
		if err == nil && write.Reason != client.ReasonCollectionClosed {
			return errors.New("the collection is open")
		}
		return err
	})
	for range 2 {
		if message := require.Value(maker.DeliverMessages(t.Context(), receipt))[0]; message.Status != client.MessageRejected || message.Reason != expectedReason {
			t.Errorf("got %+v, expected a rejection with the reason %q", message, expectedReason)
		}
	}
	for collection, expected := range map[string]bool{"maker": true, "maker+supplier": false} {
		lot := require.Value(maker.GetAt(t.Context(), client.Query{Collection: collection}, "held/1")).Values[0].Data
		if strings.Contains(string(lot), "here") != expected {
			t.Errorf("%s has the lot as %q, expected here: %t", collection, lot, expected)
		}
	}
}

func checkRelayedTransfer(t *testing.T, d *harness.Deployment) {
	_, supplier, _ := shipLot(t, d)
	relay := harness.StartCommand(t, nil, "relay", "--profile", d.GetClientProfilePath("maker", 0))
	harness.WaitUntil(t, func() error {
		if log := relay.GetStandardError(); !strings.Contains(log, "settled") {
			return errors.New(log)
		}
		return nil
	})
	if !require.Value(supplier.GetAt(t.Context(), client.Query{Collection: "maker+supplier"}, "held/1")).Values[0].Exists || strings.Contains(relay.GetStandardError(), "contract_failed") {
		t.Errorf("the lot is missing, or the relay was refused: %s", relay.GetStandardError())
	}
	relay.SignalGroup(syscall.SIGINT)
	relay.WaitForSuccess()
}
