package eventstore

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/examples/vaccine/contracts"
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

// makerCompany alone makes and recalls lots, and so knows the lot of each pack.
const makerCompany = "maker"

// maxKeyBytes is Cordon's limit, which an identifier in a partner's event may exceed.
const maxKeyBytes = 1024

// findRecordedLots returns the lots of pack according to the company's inventory, and to the shipment of each case
// in entries, retracted or not. hasMakerRecord is true if the maker wrote one of those records.
func (v *View) findRecordedLots(
	ctx context.Context, pack string, entries []Entry,
) (lots []string, hasMakerRecord bool, err error) {
	for _, query := range v.queries {
		var keys []string
		isPrivate := query.Collection == query.Via
		if isPrivate {
			keys = append(keys, packPrefix+pack)
		} else if !slices.Contains(contracts.ListNames(query.Collection), "shipping") {
			continue // Any client can write under shipmentPrefix there.
		}
		for _, entry := range entries {
			if !isPrivate && entry.Collection == query.Collection && entry.Parent != "" {
				keys = append(keys, shipmentPrefix+entry.Parent)
			}
		}
		slices.Sort(keys)
		values, err := v.getValues(ctx, query, slices.DeleteFunc(slices.Compact(keys), func(key string) bool { return len(key) > maxKeyBytes }))
		if err != nil {
			return nil, false, err
		}
		for _, value := range values {
			var stored struct {
				Lot   string
				Packs []string
			}
			if json.Unmarshal(value.Data, &stored) == nil && (isPrivate || slices.Contains(stored.Packs, pack)) {
				lots = append(lots, stored.Lot)
				hasMakerRecord = hasMakerRecord || isPrivate && v.ledger.GetCompany() == makerCompany ||
					strings.HasPrefix(query.Collection, makerCompany+"+")
			}
		}
	}
	return lots, hasMakerRecord, nil
}

// listMakerLots returns the lots that the maker's unretracted events in entries state for pack.
func listMakerLots(entries []Entry, pack string) (lots []string) {
	for _, entry := range removeRetractedEntries(slices.Clone(entries)) {
		if entry.Company == makerCompany {
			lots = append(lots, listEventLots(entry.Event, pack)...)
		}
	}
	return lots
}

// applyLotStatuses adds the recall of every recalled lot that the traced pack may have, and marks the recalls that the
// contracts do not confirm for that pack.
func (v *View) applyLotStatuses(ctx context.Context, t *tracer) error {
	var isRecalled, isReleased, hasUnknownLot, hasReleasedLot bool
	// recalledLots is indexed by event ID. A confirmed lot prevails if an event recalls several.
	recalledLots := map[string]string{}
	namesReleasedLot := map[string]bool{}
	lots := slices.Sorted(maps.Keys(t.packLots))
	statusByLot, err := v.getLotStatuses(ctx, lots)
	if err != nil {
		return err
	}
	for _, lot := range lots {
		status := statusByLot[lot]
		switch isConfirmed := t.packLots[lot]; string(status.Data) {
		case "recalled":
			isRecalled = isRecalled || isConfirmed
			recall := findRecallEntry(t.allEntries[lot], lot, status)
			t.addEntry(recall, nil, false)
			for _, entry := range append([]Entry{recall}, t.cache[lot]...) {
				if !t.packLots[recalledLots[entry.ID]] {
					recalledLots[entry.ID] = lot
				}
			}
		case "released":
			isReleased, hasReleasedLot = isReleased || isConfirmed, true
			for _, entry := range t.cache[lot] {
				namesReleasedLot[entry.ID] = true
			}
		default:
			hasUnknownLot = true
		}
	}
	for id := range t.recallClaims {
		event := t.history[id]
		isMakerClaim := slices.Contains(event.Companies, makerCompany)
		if lot, exists := recalledLots[id]; !exists {
			// An unconfirmed lot must refute neither the recall of a lot that the contract does not know, nor a recall
			// by the maker that does not name it.
			isRefuted := isReleased || hasReleasedLot && !hasUnknownLot && (!isMakerClaim || namesReleasedLot[id])
			event.IsUnconfirmedRecall = !isRecalled && isRefuted
			event.IsPartnerRecall = !isRecalled && !isRefuted && !isMakerClaim
		} else if isDirect := isMakerClaim && !isReleased && t.hasConfirmedPath(id); !t.packLots[lot] && !isDirect {
			event.UnconfirmedLot = lot
		}
		t.history[id] = event
	}
	return nil
}

// hasConfirmedPath reports whether an event names the pack, one of its containers or a confirmed lot.
func (t *tracer) hasConfirmedPath(eventID string) bool {
	for visited := range t.visited {
		entries := selectEntries(t.cache[visited.identifier], visited.start, visited.end)
		if !visited.isMaterial && (!visited.isLot || t.packLots[visited.identifier]) &&
			slices.ContainsFunc(entries, func(entry Entry) bool { return entry.ID == eventID }) {
			return true
		}
	}
	return false
}

// getLotStatuses returns the records of lots in the contract lots. A stale copy gives only its recalls, since any other lot may have been recalled since.
func (v *View) getLotStatuses(ctx context.Context, lots []string) (statusByLot map[string]client.Version, err error) {
	index := slices.IndexFunc(v.queries, func(query client.Query) bool { return query.Collection == lotCollection })
	if index < 0 {
		return map[string]client.Version{}, nil
	}
	var keys []string
	for _, lot := range lots {
		if len(lotPrefix+lot) <= maxKeyBytes {
			keys = append(keys, lotPrefix+lot)
		}
	}
	values, err := v.getValues(ctx, v.queries[index], keys)
	statusByLot = map[string]client.Version{}
	for keyIndex := 0; err == nil && keyIndex < len(values); keyIndex++ {
		lot, value := strings.TrimPrefix(keys[keyIndex], lotPrefix), values[keyIndex]
		if string(value.Data) == "recalled" {
			statusByLot[lot], err = v.getRecall(ctx, v.queries[index], keys[keyIndex], value)
		} else if !v.isStale[index] {
			statusByLot[lot] = client.Version{Value: value}
		}
	}
	return statusByLot, err
}

// getRecall adds the author and the time to value, unless the company lacks that history, as after a retention or its addition to the collection.
func (v *View) getRecall(ctx context.Context, query client.Query, key string, value client.Value) (client.Version, error) {
	query.Limit = 1
	for version, err := range v.ledger.GetHistory(client.WithStaleReads(ctx), query, key) {
		if !errors.Is(err, client.ErrHistoryPruned) {
			return version, err
		}
	}
	return client.Version{Value: value, Author: client.Author{Company: makerCompany}}, nil
}

// findRecallEntry returns the event that the transaction of recall captured, even if it is retracted.
// If that transaction only called the contract, it builds one.
func findRecallEntry(entries []Entry, lot string, recall client.Version) Entry {
	for _, entry := range entries {
		if entry.Collection == lotCollection && entry.position == recall.Position && isRecall(entry.Event) {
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
