package supplychain

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"pinegate.example/cordon/client"
)

// dispatchRecord is the record of a case under dispatch/ in the sender's inventory.
type dispatchRecord struct {
	// Receiver is empty until ShipCase assigns the case.
	Receiver string `json:"receiver"`
	// exists is false for a case that is not packed, or that the first version of this example packed.
	exists bool
}

func (c Company) readDispatch(ctx context.Context, shipment Case) (record dispatchRecord, err error) {
	collection, err := c.GetPrivateCollection()
	if err != nil {
		return record, err
	}
	snapshot, err := c.GetAt(ctx, client.Query{Collection: collection}, "dispatch/"+shipment.getID())
	if err != nil || !snapshot.Values[0].Exists {
		return record, err
	}
	record.exists = true
	err = json.Unmarshal(snapshot.Values[0].Data, &record)
	return record, err
}

// buildCaseCall returns a call of inventory that also reads the case's shipment in the receiver's collection.
// A case without a dispatch record may have shipped to anyone, so its call reads the collections of all receivers.
func (c Company) buildCaseCall(function string, shipment Case, dispatch dispatchRecord) client.Operation {
	receivers := []string{}
	for _, collection := range c.ListCollections() {
		receiver, isSender := strings.CutPrefix(collection, c.GetCompany()+"+")
		canShip := isSender && slices.Contains(c.listContractNames(collection), "shipping")
		if canShip && (receiver == shipment.Receiver || !dispatch.exists) {
			receivers = append(receivers, receiver)
		}
	}
	arguments := shipment.buildArguments()
	arguments["receivers"] = receivers
	return client.Call("inventory", function, arguments)
}
