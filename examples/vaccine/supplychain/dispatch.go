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
	err = json.Unmarshal(snapshot.Values[0].Data, &record)
	return record, err
}

// buildCaseCall returns a call of inventory that also reads the case's shipment in every receiver's collection.
// The dispatch record cannot narrow them: a direct call of shipping.ship, as in the first version, does not update it.
func (c Company) buildCaseCall(function string, shipment Case) client.Operation {
	arguments := shipment.buildArguments()
	arguments["receivers"] = c.listReceivers()
	return client.Call("inventory", function, arguments)
}

// dispatchCase assigns the case to its receiver, and returns the digest that shipping.ship requires.
func (c Company) dispatchCase(ctx context.Context, shipment Case) (json.RawMessage, error) {
	return c.executeStep(ctx, step{collection: privateCollection, call: c.buildCaseCall("dispatch_case", shipment)})
}

// recordReceivers does nothing if the profile lacks the private collection.
func (c Company) recordReceivers(ctx context.Context) error {
	if collection, _ := c.GetPrivateCollection(); collection == "" {
		return nil
	}
	call := client.Call("inventory", "add_receivers", object{"sender": c.GetCompany(), "receivers": c.listReceivers()})
	return c.submitStep(ctx, step{collection: privateCollection, call: call})
}

func (c Company) listReceivers() []string {
	receivers := []string{}
	for _, collection := range c.ListCollections() {
		receiver, isSender := strings.CutPrefix(collection, c.GetCompany()+"+")
		if isSender && slices.Contains(c.listContractNames(collection), "shipping") {
			receivers = append(receivers, receiver)
		}
	}
	return receivers
}
