package eventstore

import (
	"context"
	"errors"
	"slices"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
)

// collisionSuffix follows the ID in the name of an event whose ID is the legacy ID of another stored event.
// The first version stored an event with Digital Link attributes under the ID of the same event without them.
const collisionSuffix = "-2"

// storeLegacyCollisions stores the result of findLegacyCollisions, and returns the events that were not stored before.
func storeLegacyCollisions(ctx context.Context, ledger *client.Client, collection string, events []epcis.Event) ([]epcis.Event, error) {
	collisions, err := findLegacyCollisions(ctx, ledger, collection, events)
	if err != nil {
		return nil, err
	}
	_, names, err := submitCalls(ctx, ledger, collection, listEventCalls(ledger.GetCompany(), collisions))
	return slices.DeleteFunc(collisions, func(event epcis.Event) bool { return !names[ledger.GetCompany()+"/"+event.ID] }), err
}

// findLegacyCollisions returns the events whose record holds a different event, with collisionSuffix added to their IDs.
func findLegacyCollisions(ctx context.Context, ledger *client.Client, collection string, events []epcis.Event) ([]epcis.Event, error) {
	var collisions []epcis.Event
	view, query := &View{ledger: ledger}, client.Query{Collection: collection, PageTimeout: requestTimeout}
	for chunk := range slices.Chunk(events, maxKeysPerQuery) {
		var keys []string
		for _, event := range chunk {
			keys = append(keys, eventPrefix+ledger.GetCompany()+"/"+event.ID)
		}
		values, err := view.getValues(ctx, query, keys)
		if err != nil {
			return nil, err
		}
		for index, event := range chunk {
			if encoded, _ := encodeRecord(event.Original); encoded == string(values[index].Data) {
				continue
			}
			stored, err := view.decodeRecord(ctx, query, ledger.GetCompany(), values[index].Data)
			if _, isQueryError := errors.AsType[*client.QueryError](err); isQueryError {
				return nil, err
			}
			if err != nil || stored.ID != event.ID {
				// With the occupied name as its base, the call returns the event's name if it stores the event.
				event.BaseID, event.ID = event.ID, event.ID+collisionSuffix
				collisions = append(collisions, event)
			}
		}
	}
	return collisions, nil
}
