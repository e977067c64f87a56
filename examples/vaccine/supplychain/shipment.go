package supplychain

import (
	"context"
	"fmt"

	"pinegate.example/cordon/client"
)

// transferCase returns nil once the contract shipping has accepted the case from the sender's inventory.
func (c Company) transferCase(ctx context.Context, shipment Case, overrideReason string) error {
	arguments := object{"case": shipment.getID(), "receiver": shipment.Receiver, "override_reason": overrideReason}
	for {
		receipt, err := c.executeStep(ctx, step{collection: privateCollection, call: client.Call("inventory", "ship", arguments)})
		if err != nil || string(receipt.Values[0].Data) == `"shipped"` {
			return err
		}
		messages, err := c.DeliverMessages(ctx, receipt)
		if len(messages) == 0 {
			messages, err = c.resumeTransfer(ctx, receipt.ID.Collection, shipment)
		}
		switch {
		case err != nil:
			return err
		case len(messages) == 0: // A relay has just settled the earlier attempt's message.
		case messages[0].Status == client.MessageAccepted:
			return nil
		default:
			return fmt.Errorf("the case is %s: %s", messages[0].Status, messages[0].Reason)
		}
	}
}

// resumeTransfer delivers the message that an interrupted attempt has left open, if there is one.
func (c Company) resumeTransfer(ctx context.Context, collection string, shipment Case) ([]client.Message, error) {
	for message, err := range c.ListOpenMessages(ctx, collection) {
		if err != nil {
			return nil, err
		}
		if message.Name == shipment.getID() {
			message, err = c.DeliverMessage(ctx, message)
			return []client.Message{message}, err
		}
	}
	return nil, nil
}
