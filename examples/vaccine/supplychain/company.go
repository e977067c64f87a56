package supplychain

import (
	"context"
	"encoding/json"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/contracts"
	"pinegate.example/cordon/examples/vaccine/epcis"
	"pinegate.example/cordon/examples/vaccine/eventstore"
)

// Company acts with the company and role of its client's credential.
type Company struct{ *client.Client }

// ApproveContracts approves the contracts of each collection that the profile can write. A contract takes
// effect once every member has approved it. A company that ships must approve before its receivers.
func (c Company) ApproveContracts(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.approveShipments(ctx) })
	for _, collection := range c.ListCollections() {
		for _, name := range c.listContractNames(collection) {
			// A scoped profile also lists the collections that it only reads.
			if c.CanUse(collection) && name != "shipping" && name != "inventory" {
				group.Go(func() error { return c.approveSource(ctx, collection, name, "") })
			}
		}
	}
	return group.Wait()
}

func (c Company) approveSource(ctx context.Context, collection, name, channelLines string) error {
	source, err := contracts.ReadSource(name)
	if err == nil {
		_, err = c.ApproveContract(ctx, collection, client.Contract{Name: name, Source: append([]byte(channelLines), source...)})
	}
	return err
}

func (c Company) listContractNames(collection string) []string {
	if name, err := c.GetPrivateCollection(); err == nil && name == collection {
		return contracts.ListNames(c.GetCompany())
	}
	return contracts.ListNames(collection)
}

// object is a JSON object: the arguments of a call, or an EPCIS event.
type object = map[string]any

// privateCollection, as the collection of a step, selects the company's private collection under any name.
const privateCollection = ""

type step struct {
	collection string
	call       client.Operation
	events     []object
}

func (c Company) submitStep(ctx context.Context, s step) error {
	_, err := c.executeStep(ctx, s)
	return err
}

// executeStep returns the receipt of an applied step.
func (c Company) executeStep(ctx context.Context, s step) (_ *client.Receipt, err error) {
	if s.collection == privateCollection {
		if s.collection, err = c.GetPrivateCollection(); err != nil {
			return nil, err
		}
	}
	var operations []client.Operation
	for _, fields := range s.events {
		text, err := json.Marshal(fields)
		if err != nil {
			return nil, err
		}
		event, err := epcis.ParseEvent(epcis.Original{Format: epcis.FormatJSON, Text: string(text)})
		if err != nil {
			return nil, err
		}
		capture, err := eventstore.BuildCall(c.GetCompany(), &event)
		if err != nil {
			return nil, err
		}
		operations = append(operations, capture)
	}
	// The receipt of a refusal proves the request only if no call follows the refused one.
	operations = append(operations, s.call)
	receipt, err := c.Submit(ctx, client.Transaction{Collection: s.collection, Operations: operations})
	if err != nil {
		return nil, err
	}
	if receipt.Status != client.StatusApplied {
		return nil, &client.RefusedError{Receipt: receipt}
	}
	return receipt, nil
}

// newEvent completes fields to an EPCIS 2.0 event.
func newEvent(eventType epcis.EventType, businessStep string, eventTime time.Time, fields object) object {
	fields["type"], fields["bizStep"] = eventType, businessStep
	fields["eventTime"], fields["eventTimeZoneOffset"] = eventTime, eventTime.Format("-07:00")
	return fields
}
