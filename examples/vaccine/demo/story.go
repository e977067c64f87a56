package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/supplychain"
)

// The identifiers use GS1's prefix for examples, 952.
const (
	vaccineGTIN = "09521234000174"
	antigenLot  = "https://id.gs1.org/01/09529999000026/10/R7"
	vialLot     = "https://id.gs1.org/01/09529999000019/10/V3"
)

type chapter struct {
	title string
	run   func(context.Context)
}

func (s *story) listChapters() []chapter {
	return []chapter{
		{"Contracts", s.installContracts},
		{"Confidential orders", s.orderMaterials},
		{"A lot, made from raw materials", s.makeLot},
		{"An allocation that hospitals compete for", s.allocateDoses},
		{"Packing, shipping and receiving", s.shipPacks},
		{"EPCIS events from other systems", s.captureEvents},
		{"A recall", s.recallLot},
		{"The trace of pack 2, as each company sees it, with who captured each event", s.tracePack},
		{"A receipt for the regulator", s.verifyReceipt},
	}
}

func formatDateIn(yearCount int) string {
	return time.Now().AddDate(yearCount, 0, 0).Format(time.DateOnly)
}

func (s *story) orderMaterials(ctx context.Context) {
	prices := map[string]int{"antigen": 900}
	for index := range 999 {
		prices[fmt.Sprint("reagent-", index)] = 10 + index
	}
	s.check(s.companies["supplier-a"].LoadPrices(ctx, prices))
	s.checkRefusal(s.companies["maker"].PlaceOrder(ctx, supplychain.Order{Supplier: "supplier-a", Number: "1", Material: "antigen", Quantity: 10, Price: 90}), "the listed price is 900")
	s.printClaim("supplier-a loads a list of %d prices, and an order at another price is refused.", len(prices))

	for _, delivery := range []struct {
		order supplychain.Order
		lot   string
	}{
		{supplychain.Order{Supplier: "supplier-a", Number: "1", Material: "antigen", Quantity: 10, Price: 900}, antigenLot},
		{supplychain.Order{Supplier: "supplier-b", Number: "1", Material: "vials", Quantity: 5000, Price: 2}, vialLot},
	} {
		order := delivery.order
		s.check(s.companies["maker"].PlaceOrder(ctx, order))
		s.check(s.companies[order.Supplier].DeliverOrder(ctx, order, delivery.lot))
		s.observeLatest(ctx, s.companies["maker"], "maker+"+order.Supplier)
		s.printClaim("maker orders %d units of %s at %d EUR, and %s delivers them.", order.Quantity, order.Material, order.Price, order.Supplier)
	}

	_, err := s.companies["supplier-b"].GetAt(ctx, client.Query{Collection: "maker+supplier-a"}, "order/1")
	s.checkEqual("ErrUnknownCollection for supplier-b", errors.Is(err, client.ErrUnknownCollection), true)
	s.printClaim("supplier-b cannot read its rival's order: it does not know that collection.")

	receipt, err := s.companies["supplier-a"].Submit(ctx, client.Transaction{
		Collection: "maker+supplier-a", Operations: []client.Operation{client.Put("order/1", []byte(`{"price": 9000}`))},
	})
	if s.check(err) {
		s.checkEqual("the reason", receipt.Reason, client.ReasonKeyProtected)
		s.printClaim("supplier-a cannot overwrite the price: %s.", receipt.Reason)
	}
}

func (s *story) makeLot(ctx context.Context) {
	maker := s.companies["maker"]
	s.lot = supplychain.Lot{GTIN: vaccineGTIN, Number: "L26", MadeAt: time.Now(), ExpiresOn: formatDateIn(1)}
	antigen := supplychain.Material{Supplier: "supplier-a", Order: "1", Lot: antigenLot, Quantity: 6}
	vials := supplychain.Material{Supplier: "supplier-b", Order: "1", Lot: vialLot, Quantity: 1000}
	s.check(maker.MakeLot(ctx, s.lot, antigen, vials))
	s.lot.CommissionedAt = time.Now()
	s.check(maker.CommissionPacks(ctx, s.lot, "1", "2", "3", "4"))
	s.check(s.quality.ReleaseLot(ctx, s.lot))
	s.printClaim("maker privately makes lot L26 from both deliveries, and its quality role releases it.")

	certificate := strings.Repeat("Certificate of analysis of lot L26\n", 30_000)
	s.check(s.quality.CertifyLot(ctx, s.lot, strings.NewReader(certificate)))
	var received strings.Builder
	s.check(s.companies["hospital-a"].ReadCertificate(ctx, s.lot, &received))
	s.checkEqual("the equality of the certificates", received.String() == certificate, true)
	s.printClaim("It attaches a certificate of %d bytes, which hospital-a reads and verifies.", len(certificate))

	const message = "only 4 units of antigen remain"
	s.laterLot = supplychain.Lot{GTIN: vaccineGTIN, Number: "L27", MadeAt: time.Now(), CommissionedAt: time.Now(), ExpiresOn: formatDateIn(2)}
	s.checkRefusal(maker.MakeLot(ctx, s.laterLot, antigen, vials), message)
	antigen.Quantity = 4
	s.check(maker.MakeLot(ctx, s.laterLot, antigen, vials))
	s.check(maker.CommissionPacks(ctx, s.laterLot, "5"))
	s.check(s.quality.ReleaseLot(ctx, s.laterLot))
	s.printClaim("A second lot of that size is refused: %s. maker makes a smaller lot L27 from those.", message)
}

func (s *story) allocateDoses(ctx context.Context) {
	const offeredDoses, requestDoses, requestCount = 1000, 30, 50
	hospitals := []string{"hospital-a", "hospital-b"}
	s.check(s.companies["maker"].OfferDoses(ctx, "week-1", offeredDoses))
	outcomes := make([]error, requestCount)
	var group sync.WaitGroup
	for index := range outcomes {
		group.Go(func() {
			outcomes[index] = s.companies[hospitals[index%2]].ReserveDoses(ctx, "week-1", fmt.Sprint("request-", index), requestDoses)
		})
	}
	group.Wait()
	granted, refusalCount := map[string]int{}, 0
	for index, err := range outcomes {
		if err == nil {
			granted[hospitals[index%2]] += requestDoses
		} else {
			s.checkRefusal(err, fmt.Sprintf("only %d doses remain", offeredDoses%requestDoses))
			refusalCount++
		}
	}

	var allocation struct {
		Remaining int
		Reserved  map[string]int
	}
	snapshot, err := s.companies["maker"].GetAt(ctx, client.Query{Collection: "allocation"}, "allocation/week-1")
	if s.check(err) && s.check(json.Unmarshal(snapshot.Values[0].Data, &allocation)) {
		s.checkEqual("the ledger's record of reservations", fmt.Sprint(allocation.Reserved), fmt.Sprint(granted))
		s.checkEqual("the sum of doses", granted["hospital-a"]+granted["hospital-b"]+allocation.Remaining, offeredDoses)
		s.checkEqual("the number of granted requests", requestCount-refusalCount, offeredDoses/requestDoses)
	}
	s.printClaim("maker offers %d doses. The hospitals send %d requests for %d each, all at once.", offeredDoses, requestCount, requestDoses)
	s.printClaim("hospital-a gets %d and hospital-b %d. %d remain, so %d requests are refused.",
		granted["hospital-a"], granted["hospital-b"], allocation.Remaining, refusalCount)
}

func (s *story) shipPacks(ctx context.Context) {
	maker := s.companies["maker"]
	s.observeLatest(ctx, maker, "all")
	later := supplychain.Case{SSCC: "195212340000000027", Lot: s.laterLot, Serials: []string{"5"}, PackedAt: time.Now()}
	s.checkRefusal(maker.PackCase(ctx, later), fmt.Sprintf("lot %s expires first, on %s", s.lot.GetID(), s.lot.ExpiresOn))
	lotID, serials, err := maker.PickPacks(ctx, vaccineGTIN, 10)
	s.check(err)
	s.checkEqual("the picked packs", fmt.Sprint(lotID, serials), s.lot.GetID()+"[1 2 3 4]")
	s.printClaim("maker cannot pack lot L27 while L26, which expires first, is in stock. A dry run picks the packs %v of L26.", serials)

	for _, shipment := range []supplychain.Case{
		{SSCC: "195212340000000010", Serials: serials, Sender: "maker", Receiver: "distributor-a"},
		{SSCC: "095256780000000011", Serials: []string{"1", "2"}, Sender: "distributor-a", Receiver: "hospital-a"},
	} {
		shipment.Lot, shipment.PackedAt = s.lot, time.Now()
		sender, receiver := s.companies[shipment.Sender], s.companies[shipment.Receiver]
		s.check(s.quality.RecordHeartbeat(ctx))
		s.observeLatest(ctx, sender, "all")
		s.check(sender.PackCase(ctx, shipment))
		s.check(sender.ShipCase(ctx, shipment, ""))
		s.check(receiver.ReceiveCase(ctx, shipment))
		s.check(receiver.UnpackCase(ctx, shipment))
		s.printClaim("%s ships a case of %d packs, and %s receives and unpacks it.", shipment.Sender, len(shipment.Serials), shipment.Receiver)
	}

	const message = "a pack of that lot is not in stock"
	duplicate := supplychain.Case{SSCC: "095256780000000028", Lot: s.lot, Serials: []string{"2", "3"}, PackedAt: time.Now()}
	s.checkRefusal(s.companies["distributor-a"].PackCase(ctx, duplicate), message)
	s.printClaim("distributor-a cannot pack pack 2 again: %s.", message)
}

func (s *story) recallLot(ctx context.Context) {
	s.check(s.quality.RecordHeartbeat(ctx))
	s.observeLatest(ctx, s.pharmacist, "all")
	s.check(s.pharmacist.DispensePack(ctx, s.lot.GetPackID("1"), ""))
	s.printClaim("A pharmacist of hospital-a dispenses pack 1, in the hospital's private collection.")

	s.check(s.quality.RecallLot(ctx, s.lot, "glass particles"))
	if s.err != nil {
		return
	}
	reason, err := s.companies["hospital-a"].WaitForRecall(ctx, s.lot)
	s.check(err)
	s.checkEqual("the reason", reason, "glass particles")
	s.printClaim("maker recalls the lot in the collection of all, and the hospital's change feed reports: %s.", reason)

	verification, err := s.companies["hospital-a"].VerifyPack(ctx, s.lot.GetPackID("2"))
	s.check(err)
	s.checkEqual("the verification", verification.Status+" "+verification.LotStatus+" "+verification.ExpiresOn, "in_stock recalled "+s.lot.ExpiresOn)
	s.printClaim("A scanner finds pack 2 in stock and its lot recalled, without a transaction.")

	const message = "the lot is recalled"
	s.refusedDispensing = s.checkRefusal(s.pharmacist.DispensePack(ctx, s.lot.GetPackID("2"), ""), message)
	s.printClaim("Dispensing pack 2 is refused: %s.", message)
}
