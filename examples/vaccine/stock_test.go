package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/supplychain"
	"pinegate.example/cordon/test/harness"
)

// overrideReason makes a shipment independent of the age of a heartbeat, and so of the machine's load.
const overrideReason = "test"

// testSupplyChain is a maker with delivered material, its supplier and two distributors.
type testSupplyChain struct {
	directory                   string
	maker, quality, distributor supplychain.Company
}

func startSupplyChain(t *testing.T, makerCollection string) *testSupplyChain {
	const members = "[maker, supplier-a, distributor-a, distributor-b]"
	consortium := writeFile(t, "{companies: "+members+", shards: 2, orderer_faults: 0, executor_faults: 0, filter_faults: 0,"+
		" collections: [{name: all, members: "+members+"}, {name: "+makerCollection+", members: [maker]},"+
		" {members: [maker, supplier-a]}, {members: [maker, distributor-a]}, {members: [maker, distributor-b]}]}")
	s := &testSupplyChain{directory: filepath.Join(harness.ReserveMachine(t), "deployment")}
	harness.StartCommand(t, nil, "dev", "up", "--foreground", "--dir", s.directory, "--config", consortium).WaitForOutput("nodes are ready")
	openCompany := func(profilePath string) supplychain.Company {
		ledger, err := client.Open(profilePath)
		requireNoError(t, err)
		t.Cleanup(func() { _ = ledger.Close() })
		return supplychain.Company{Client: ledger}
	}
	companies := map[string]supplychain.Company{}
	for _, name := range []string{"maker", "supplier-a", "distributor-a", "distributor-b"} {
		companies[name] = openCompany(filepath.Join(s.directory, "clients", name, "0.json"))
		requireNoError(t, companies[name].ApproveContracts(t.Context()))
	}
	qualityPath := filepath.Join(t.TempDir(), "quality.json")
	harness.RunCommand(t, "client", "issue", "--dir", filepath.Join(s.directory, "companies", "maker"),
		"--name", "quality", "--role", "quality", "--output", qualityPath)
	s.maker, s.quality, s.distributor = companies["maker"], openCompany(qualityPath), companies["distributor-a"]

	order := supplychain.Order{Supplier: "supplier-a", Number: "1", Material: "antigen", Quantity: 100, Price: 1}
	requireNoError(t, s.maker.PlaceOrder(t.Context(), order))
	requireNoError(t, companies["supplier-a"].DeliverOrder(t.Context(), order, "urn:example:raw"))
	_, err := s.maker.GetPosition(t.Context(), "maker+supplier-a")
	requireNoError(t, err)
	return s
}

// commissionCase makes and releases the lot lotNumber, and returns a case of all its packs, which is not packed yet.
func (s *testSupplyChain) commissionCase(t *testing.T, lotNumber, packCount int) supplychain.Case {
	lot := supplychain.Lot{GTIN: "09521234000174", Number: fmt.Sprint(lotNumber), MadeAt: time.Now(), CommissionedAt: time.Now(), ExpiresOn: "2999-01-31"}
	material := supplychain.Material{Supplier: "supplier-a", Order: "1", Lot: "urn:example:raw", Quantity: 1}
	requireNoError(t, s.maker.MakeLot(t.Context(), lot, material))
	var serials []string
	for index := range packCount {
		serials = append(serials, fmt.Sprint(lotNumber, "-", index))
	}
	requireNoError(t, s.maker.CommissionPacks(t.Context(), lot, serials[:packCount/2]...))
	requireNoError(t, s.maker.CommissionPacks(t.Context(), lot, serials[packCount/2:]...))
	requireNoError(t, s.quality.ReleaseLot(t.Context(), lot))
	_, err := s.maker.GetPosition(t.Context(), "all")
	requireNoError(t, err)
	return supplychain.Case{SSCC: lot.Number, Lot: lot, Serials: serials, Sender: "maker", Receiver: "distributor-a", PackedAt: time.Now()}
}

func requireRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	if refusal, isRefusal := errors.AsType[*client.RefusedError](err); !isRefusal || !strings.Contains(refusal.Receipt.Message, expected) {
		t.Fatalf("the error is %v, expected the refusal %q", err, expected)
	}
}

func requireRejection(t *testing.T, err error, expected string) {
	t.Helper()
	if text := fmt.Sprint(err); !strings.HasPrefix(text, "the case is rejected") || !strings.Contains(text, expected) {
		t.Fatalf("the error is %v, expected the rejection %q", err, expected)
	}
}

func TestStepsConserveStock(t *testing.T) {
	s, ctx := startSupplyChain(t, "maker"), t.Context()

	t.Run("a case ships as packed, to one receiver", func(t *testing.T) {
		shipment := s.commissionCase(t, 1, 2)
		requireRefusal(t, s.maker.ShipCase(ctx, shipment, overrideReason), "has not packed")
		requireNoError(t, s.maker.PackCase(ctx, shipment))
		otherPacks, otherLot, otherReceiver, supplier := shipment, shipment, shipment, shipment
		otherPacks.Serials, otherLot.Lot.Number = []string{"900"}, "900"
		otherReceiver.Receiver, supplier.Receiver = "distributor-b", "supplier-a"
		requireRefusal(t, s.maker.ShipCase(ctx, otherPacks, overrideReason), "contents differ")
		requireRefusal(t, s.maker.ShipCase(ctx, otherLot, overrideReason), "contents differ")
		if err := s.maker.ShipCase(ctx, supplier, overrideReason); !strings.Contains(fmt.Sprint(err), `declares no channel "supplier-a"`) {
			t.Fatalf("a shipment to the supplier has the error %v", err)
		}
		requireNoError(t, s.maker.ShipCase(ctx, shipment, overrideReason))
		requireRefusal(t, s.maker.ShipCase(ctx, otherReceiver, overrideReason), "already shipped to distributor-a")
	})

	t.Run("the largest case that can be packed also ships", func(t *testing.T) {
		shipment := s.commissionCase(t, 2, 501)
		requireRefusal(t, s.maker.PackCase(ctx, shipment), "at most 500 packs")
		shipment.Serials = shipment.Serials[:500]
		requireNoError(t, s.maker.PackCase(ctx, shipment))
		requireRejection(t, s.maker.ShipCase(ctx, shipment, ""), "no heartbeat")
		requireNoError(t, s.maker.ShipCase(ctx, shipment, overrideReason))
		requireNoError(t, s.distributor.ReceiveCase(ctx, shipment))
		requireNoError(t, s.distributor.UnpackCase(ctx, shipment))
	})

	t.Run("an interrupted shipment is completed, also after another approval", func(t *testing.T) {
		shipment := s.commissionCase(t, 4, 2)
		requireNoError(t, s.maker.PackCase(ctx, shipment))
		_, err := s.maker.Submit(ctx, client.Transaction{Collection: "maker", Operations: []client.Operation{client.Call("inventory", "ship", map[string]any{
			"case": "https://id.gs1.org/00/" + shipment.SSCC, "receiver": shipment.Receiver, "override_reason": overrideReason,
		})}})
		requireNoError(t, errors.Join(err, s.maker.ApproveContracts(ctx), s.distributor.ApproveContracts(ctx)))
		requireRefusal(t, s.maker.CancelCase(ctx, shipment), "already sent to distributor-a")
		requireRefusal(t, s.distributor.ReceiveCase(ctx, shipment), "not in transit")
		requireNoError(t, s.maker.ShipCase(ctx, shipment, ""))
		requireRefusal(t, s.maker.ShipCase(ctx, shipment, ""), "already shipped")
		requireNoError(t, s.distributor.ReceiveCase(ctx, shipment))
	})

	t.Run("only an unshipped case returns to stock", func(t *testing.T) {
		shipment := s.commissionCase(t, 3, 2)
		requireNoError(t, s.maker.PackCase(ctx, shipment))
		requireNoError(t, s.maker.CancelCase(ctx, shipment))
		requireRefusal(t, s.maker.ShipCase(ctx, shipment, overrideReason), "cancelled")
		shipment.SSCC = "31"
		requireNoError(t, s.maker.PackCase(ctx, shipment))
		requireRejection(t, s.maker.ShipCase(ctx, shipment, ""), "no heartbeat")
		requireNoError(t, s.maker.CancelCase(ctx, shipment))
		shipment.SSCC, shipment.Receiver = "32", "distributor-b"
		requireNoError(t, s.maker.PackCase(ctx, shipment))
		requireNoError(t, s.maker.ShipCase(ctx, shipment, overrideReason))
		requireRefusal(t, s.maker.CancelCase(ctx, shipment), "already shipped")
	})
}

func TestRenamedPrivateCollection(t *testing.T) {
	s := startSupplyChain(t, "internal")
	lot := s.commissionCase(t, 1, 2).Lot
	requireNoError(t, s.quality.RecallLot(t.Context(), lot, "particles"))
	_, err := s.maker.WaitForRecall(t.Context(), lot)
	requireNoError(t, err)
	for _, command := range []string{"events", "trace"} {
		stdout, _, err := runVaccine(command, lot.GetPackID("1-0"), "--as", "maker", "--dir", s.directory)
		if err != nil || !strings.Contains(stdout, "commissioning") {
			t.Errorf("%s printed %q with the error %v, expected the commissioning event", command, stdout, err)
		}
	}
}

func TestScopedProfileApprovesItsContracts(t *testing.T) {
	s, path := startSupplyChain(t, "maker"), filepath.Join(t.TempDir(), "buyer.json")
	harness.RunCommand(t, "client", "issue", "--dir", filepath.Join(s.directory, "companies", "maker"),
		"--name", "buyer", "--administer-contracts", "--scope", "maker+supplier-a:all", "--output", path)
	requireNoError(t, supplychain.Company{Client: harness.OpenClient(t, path)}.ApproveContracts(t.Context()))
}
