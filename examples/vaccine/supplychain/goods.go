package supplychain

import (
	"net/url"
	"time"

	"pinegate.example/cordon/examples/vaccine/epcis"
	"pinegate.example/cordon/examples/vaccine/eventstore"
)

// Order is the maker's order of a raw material. Price is per unit.
type Order struct {
	Supplier, Number, Material string
	Quantity, Price            int
}

// Material is a quantity from the raw material lot that was delivered for an order.
type Material struct {
	Supplier string `json:"supplier"`
	Order    string `json:"order"`
	Lot      string `json:"lot"`
	Quantity int    `json:"quantity"`
}

// Lot is a lot of the vaccine GTIN.
type Lot struct {
	GTIN, Number           string
	MadeAt, CommissionedAt time.Time
	// ExpiresOn is a date such as 2030-01-31. Only MakeLot needs it.
	ExpiresOn string
}

// GetID returns the lot's canonical identifier.
func (l Lot) GetID() string { return eventstore.BuildLotID(l.GTIN, l.Number) }

// GetPackID returns the canonical identifier of the lot's pack with that serial number.
func (l Lot) GetPackID(serial string) string {
	identifier, _ := epcis.CanonicalizeIdentifier("https://id.gs1.org/01/" + l.GTIN + "/21/" + url.PathEscape(serial))
	return identifier
}

func (l Lot) listPackIDs(serials []string) []string {
	identifiers := make([]string, len(serials))
	for index, serial := range serials {
		identifiers[index] = l.GetPackID(serial)
	}
	return identifiers
}

// listCommissioningEvents returns one event per pack, so that a shipment can repeat those of its own packs only.
func (l Lot) listCommissioningEvents(serials []string) (events []object) {
	for _, pack := range l.listPackIDs(serials) {
		events = append(events, newEvent(epcis.ObjectEvent, "commissioning", l.CommissionedAt,
			object{"action": "ADD", "epcList": []string{pack}, "ilmd": object{"cbvmda:lotNumber": l.Number}}))
	}
	return events
}

// Case holds up to 500 packs of one lot on their way from Sender to Receiver.
type Case struct {
	// SSCC is the case's 18-digit GS1 serial shipping container code.
	SSCC             string
	Lot              Lot
	Serials          []string
	Sender, Receiver string
	PackedAt         time.Time
}

func (c Case) getID() string { return "https://id.gs1.org/00/" + c.SSCC }

func (c Case) getCollection() string { return c.Sender + "+" + c.Receiver }

func (c Case) describeContents() object {
	return object{"case": c.getID(), "lot": c.Lot.GetID(), "packs": c.Lot.listPackIDs(c.Serials)}
}

func (c Case) buildPackingEvent() object {
	return newEvent(epcis.AggregationEvent, "packing", c.PackedAt, object{"action": "ADD", "parentID": c.getID(), "childEPCs": c.Lot.listPackIDs(c.Serials)})
}

func (c Case) buildUnpackingEvent() object {
	return newEvent(epcis.AggregationEvent, "unpacking", time.Now(), object{"action": "DELETE", "parentID": c.getID()})
}
