package supplychain

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/contracts"
	"pinegate.example/cordon/examples/vaccine/epcis"
	"pinegate.example/cordon/examples/vaccine/eventstore"
)

// Company acts with the company and role of its client's credential.
type Company struct{ *client.Client }

// ApproveContracts approves the contracts of each collection that the profile can write, and records its receivers in inventory.
// A contract takes effect once every member has approved it.
func (c Company) ApproveContracts(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, collection := range c.ListCollections() {
		for _, name := range c.listContractNames(collection) {
			group.Go(func() error {
				source, err := contracts.ReadSource(name)
				if err == nil {
					_, err = c.ApproveContract(groupCtx, collection, client.Contract{Name: name, Source: source})
				}
				if errors.Is(err, client.ErrNoCredential) {
					return nil // A scoped profile also lists the collections that it only reads.
				}
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.recordReceivers(ctx)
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

// executeStep returns the result of the step's call.
func (c Company) executeStep(ctx context.Context, s step) (result json.RawMessage, err error) {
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
	return receipt.Values[len(s.events)].Data, nil
}

// newEvent completes fields to an EPCIS 2.0 event.
func newEvent(eventType epcis.EventType, businessStep string, eventTime time.Time, fields object) object {
	fields["type"], fields["bizStep"] = eventType, businessStep
	fields["eventTime"], fields["eventTimeZoneOffset"] = eventTime, eventTime.Format("-07:00")
	return fields
}
