package supplychain

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
)

// PlaceOrder records an order that only the maker and its supplier see.
func (c Company) PlaceOrder(ctx context.Context, order Order) error {
	return c.submitStep(ctx, step{
		collection: "maker+" + order.Supplier,
		call:       client.Call("orders", "place", object{"order": order.Number, "material": order.Material, "quantity": order.Quantity, "price": order.Price}),
	})
}

// DeliverOrder fulfills order from the raw material lot with the identifier lot.
func (c Company) DeliverOrder(ctx context.Context, order Order, lot string) error {
	return c.submitStep(ctx, step{
		collection: "maker+" + order.Supplier,
		call:       client.Call("orders", "deliver", object{"order": order.Number, "lot": lot}),
		events: []object{newEvent(epcis.ObjectEvent, "shipping", time.Now(),
			object{"action": "OBSERVE", "quantityList": []object{{"epcClass": lot, "quantity": order.Quantity}}})},
	})
}

// MakeLot consumes delivered materials. The suppliers learn neither the recipe nor each other.
func (c Company) MakeLot(ctx context.Context, lot Lot, materials ...Material) error {
	inputs := []object{}
	for _, material := range materials {
		inputs = append(inputs, object{"epcClass": material.Lot, "quantity": material.Quantity})
	}
	return c.submitStep(ctx, step{
		collection: privateCollection,
		call:       client.Call("inventory", "make_lot", object{"lot": lot.GetID(), "expiry": lot.ExpiresOn, "materials": materials}),
		events: []object{newEvent(epcis.TransformationEvent, "creating_class_instance", lot.MadeAt,
			object{"inputQuantityList": inputs, "outputQuantityList": []object{{"epcClass": lot.GetID()}}})},
	})
}

// CommissionPacks adds up to 500 packs of lot to the maker's stock.
func (c Company) CommissionPacks(ctx context.Context, lot Lot, serials ...string) error {
	return c.submitStep(ctx, step{
		collection: privateCollection,
		call:       client.Call("inventory", "commission", object{"lot": lot.GetID(), "packs": lot.listPackIDs(serials)}),
		events:     lot.listCommissioningEvents(serials),
	})
}

// ReleaseLot allows everyone to ship and dispense lot. It needs the maker's role "quality".
func (c Company) ReleaseLot(ctx context.Context, lot Lot) error {
	return c.submitStep(ctx, step{collection: "all", call: client.Call("lots", "release", object{"lot": lot.GetID()})})
}

// RecallLot stops everyone from shipping and dispensing lot. It needs the maker's role "quality".
func (c Company) RecallLot(ctx context.Context, lot Lot, reason string) error {
	return c.submitStep(ctx, step{
		collection: "all",
		call:       client.Call("lots", "recall", object{"lot": lot.GetID(), "reason": reason}),
		events: []object{newEvent(epcis.ObjectEvent, "holding", time.Now(),
			object{"action": "OBSERVE", "disposition": "recalled", "quantityList": []object{{"epcClass": lot.GetID()}}})},
	})
}

// RecordHeartbeat lets the companies that receive it ship and dispense for the next minute.
func (c Company) RecordHeartbeat(ctx context.Context) error {
	return c.submitStep(ctx, step{collection: "all", call: client.Call("lots", "record_heartbeat", nil)})
}

// WaitForRecall follows the change feed until lot is recalled. It reads through the private
// collection, so no partner sees it, and every later private step of the company sees the recall.
func (c Company) WaitForRecall(ctx context.Context, lot Lot) (reason string, err error) {
	via, err := c.GetPrivateCollection()
	if err != nil {
		return "", err
	}
	query, key := client.Query{Collection: "all", Via: via}, "lot/"+lot.GetID()
	snapshot, err := c.GetAt(ctx, query, key)
	if err != nil {
		return "", err
	}
	after, isRecalled := snapshot.Position, string(snapshot.Values[0].Data) == "recalled"
	if isRecalled {
		// The feed ends at the recall, which has no event if it was imported.
		after, query.At = max(snapshot.Values[0].Position, 1)-1, &snapshot.Values[0].Position
	}
	for change, err := range c.Watch(ctx, query, key, after) {
		if isRecalled && errors.Is(err, client.ErrHistoryPruned) {
			return "", nil // Only the history has the reason.
		} else if err != nil {
			return "", err
		}
		for _, event := range change.Events {
			var recall struct{ Lot, Reason string }
			if event.Contract == "lots" && event.Name == "recalled" && json.Unmarshal(event.Data, &recall) == nil && recall.Lot == lot.GetID() {
				return recall.Reason, nil
			}
		}
	}
	return "", ctx.Err()
}

// OfferDoses opens an allocation to the hospitals.
func (c Company) OfferDoses(ctx context.Context, allocation string, doses int) error {
	return c.submitStep(ctx, step{collection: "allocation", call: client.Call("allocation", "offer", object{"allocation": allocation, "doses": doses})})
}

// ReserveDoses takes doses from an allocation, or is refused if fewer remain.
// reservationID identifies the request among the company's for that allocation. Repeating a reservation that
// has applied, from any process and at any time, succeeds and takes no further doses.
func (c Company) ReserveDoses(ctx context.Context, allocation, reservationID string, doses int) error {
	arguments := object{"allocation": allocation, "reservation": reservationID, "doses": doses}
	return c.submitStep(ctx, step{collection: "allocation", call: client.Call("allocation", "reserve", arguments)})
}

// PackCase takes the packs of shipment from the sender's private stock. It is refused while a released lot of the
// same product that expires earlier is in stock; see [Company.PickPacks].
func (c Company) PackCase(ctx context.Context, shipment Case) error {
	return c.submitStep(ctx, step{
		collection: privateCollection,
		call:       client.Call("inventory", "pack", shipment.describeContents()),
		events:     []object{shipment.buildPackingEvent()},
	})
}

// ShipCase tells the receiver what is on its way, and repeats the events that say what the case holds.
// overrideReason is as in [Company.DispensePack].
//
// The case leaves the sender's inventory and enters the shared collection by a transfer, exactly once. If that
// is rejected, the case is packed again. After any other error, call ShipCase again.
func (c Company) ShipCase(ctx context.Context, shipment Case, overrideReason string) error {
	ctx = applyOverride(ctx, overrideReason)
	if err := c.transferCase(ctx, shipment, overrideReason); err != nil {
		return err
	}
	return c.submitStep(ctx, step{
		collection: shipment.getCollection(),
		call:       client.Call("shipping", "announce", shipment.describeContents()),
		events: append(shipment.Lot.listCommissioningEvents(shipment.Serials), shipment.buildPackingEvent(),
			newEvent(epcis.ObjectEvent, "shipping", time.Now(), object{"action": "OBSERVE", "epcList": []string{shipment.getID()}})),
	})
}

// CancelCase returns the packs of a case that the company has packed and not shipped to its stock. The SSCC cannot be
// used again.
func (c Company) CancelCase(ctx context.Context, shipment Case) error {
	return c.submitStep(ctx, step{
		collection: privateCollection,
		call:       client.Call("inventory", "cancel_case", object{"case": shipment.getID()}),
		events:     []object{shipment.buildUnpackingEvent()},
	})
}

// ReceiveCase confirms to the sender that a case arrived with the contents that it declared.
func (c Company) ReceiveCase(ctx context.Context, scanned Case) error {
	return c.submitStep(ctx, step{
		collection: scanned.getCollection(),
		call:       client.Call("shipping", "receive", scanned.describeContents()),
		events:     []object{newEvent(epcis.ObjectEvent, "receiving", time.Now(), object{"action": "OBSERVE", "epcList": []string{scanned.getID()}})},
	})
}

// UnpackCase adds the packs of a received case to the receiver's private stock.
func (c Company) UnpackCase(ctx context.Context, shipment Case) error {
	return c.submitStep(ctx, step{
		collection: privateCollection,
		call:       client.Call("inventory", "unpack", object{"case": shipment.getID(), "sender": shipment.Sender, "receiver": shipment.Receiver}),
		events:     []object{shipment.buildUnpackingEvent()},
	})
}

// DispensePack records, in the hospital's private collection, that a pack was used. It needs the role "pharmacist".
// Without a recent heartbeat it is refused, unless overrideReason is set, which it then records.
func (c Company) DispensePack(ctx context.Context, pack, overrideReason string) error {
	return c.submitStep(applyOverride(ctx, overrideReason), step{
		collection: privateCollection,
		call:       client.Call("inventory", "dispense", object{"pack": pack, "override_reason": overrideReason}),
		events:     []object{newEvent(epcis.ObjectEvent, "dispensing", time.Now(), object{"action": "OBSERVE", "epcList": []string{pack}})},
	})
}

// applyOverride lets a step with an override read the company's own copy of all, instead of waiting for the end of an outage.
func applyOverride(ctx context.Context, overrideReason string) context.Context {
	if overrideReason == "" {
		return ctx
	}
	return client.WithStaleReads(ctx)
}
