package eventstore

import (
	"context"
	"encoding/json"
	"slices"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/epcis"
)

// Any client can capture or retract its company's events. These records are written only by the contracts
// lots, inventory and shipping, so they decide whether a pack is recalled.
const (
	lotCollection  = "all"
	lotPrefix      = "lot/"
	packPrefix     = "pack/"
	shipmentPrefix = "shipment/"
)

// maxKeyBytes is Cordon's limit, which an identifier in a partner's event may exceed.
const maxKeyBytes = 1024

// findRecordedLots returns the lots of pack according to the company's inventory, and to the shipment of each case
// in entries, retracted or not.
func (v *View) findRecordedLots(ctx context.Context, pack string, entries []Entry) (lots []string, err error) {
	for _, query := range v.queries {
		var keys []string
		isPrivate := query.Collection == query.Via
		if isPrivate {
			keys = append(keys, packPrefix+pack)
		}
		for _, entry := range entries {
			if !isPrivate && entry.Collection == query.Collection && entry.Parent != "" {
				keys = append(keys, shipmentPrefix+entry.Parent)
			}
		}
		slices.Sort(keys)
		values, err := v.getValues(ctx, query, slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return len(key) > maxKeyBytes }))
		if err != nil {
			return nil, err
		}
		for _, value := range values {
			var stored struct {
				Lot   string
				Packs []string
			}
			if json.Unmarshal(value.Data, &stored) == nil && (isPrivate || slices.Contains(stored.Packs, pack)) {
				lots = append(lots, stored.Lot)
			}
		}
	}
	return lots, nil
}

// applyLotStatuses adds the recall of each recalled lot of the traced pack. If there is none and the pack's lot
// is released, it marks the events that claim a recall.
func (v *View) applyLotStatuses(ctx context.Context, t *tracer) error {
	index := slices.IndexFunc(v.queries, func(query client.Query) bool { return query.Collection == lotCollection })
	if index < 0 {
		return nil
	}
	query, statuses := v.queries[index], map[string]bool{}
	query.Limit = 1
	for lot := range t.packLots {
		if len(lotPrefix+lot) > maxKeyBytes {
			continue
		}
		for version, err := range v.ledger.GetHistory(ctx, query, lotPrefix+lot) {
			if err != nil {
				return err
			}
			if statuses[string(version.Data)] = true; string(version.Data) == "recalled" {
				t.addEntry(findRecallEntry(t.allEntries[lot], lot, version), nil)
			}
		}
	}
	if statuses["released"] && !statuses["recalled"] {
		for id := range t.recallClaims {
			event := t.history[id]
			event.IsUnconfirmedRecall = true
			t.history[id] = event
		}
	}
	return nil
}

// findRecallEntry returns the event that the transaction of recall captured, even if it is retracted.
// If that transaction only called the contract, it builds one.
func findRecallEntry(entries []Entry, lot string, recall client.Version) Entry {
	for _, entry := range entries {
		if entry.Collection == lotCollection && entry.position == recall.ID.Position && isRecall(entry.Event) {
			return entry
		}
	}
	return Entry{Collection: lotCollection, Company: recall.Author.Company, Event: &epcis.Event{
		ID: computeHash(lotPrefix + lot), Type: epcis.ObjectEvent, Time: recall.Time.UTC(), Action: epcis.ActionObserve,
		BusinessStep: "holding", Disposition: "recalled", Quantities: []epcis.Quantity{{Class: lot}},
	}}
}

// isRecall also accepts the term of CBV 1.0.
func isRecall(event *epcis.Event) bool {
	return event.Disposition == "recalled" || event.Disposition == "non_sellable_recalled"
}
