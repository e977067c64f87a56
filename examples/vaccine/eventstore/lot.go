package eventstore

import (
	"net/url"
	"slices"

	"pinegate.example/cordon/examples/vaccine/epcis"
)

// routineDispositions say nothing against the use of a pack. Any other, such as "recalled" or "damaged", may.
var routineDispositions = []string{
	"", "active", "available", "completeness_inferred", "completeness_verified", "conformant", "container_closed",
	"container_open", "dispensed", "encoded", "in_progress", "in_transit", "partially_dispensed", "reserved",
	"retail_sold", "sellable_accessible", "sellable_not_accessible",
}

// BuildLotID returns the canonical identifier of a lot of the product gtin.
func BuildLotID(gtin, lotNumber string) string {
	identifier, _ := epcis.CanonicalizeIdentifier("https://id.gs1.org/01/" + gtin + "/10/" + url.PathEscape(lotNumber))
	return identifier
}

// listEventLots returns the lots that event states for identifier, in its Digital Link or in the master data.
func listEventLots(event *epcis.Event, identifier string) []string {
	lotNumbers := event.LotsByIdentifier[identifier]
	if event.Lot != "" && !slices.Contains(event.Inputs, identifier) {
		lotNumbers = append(slices.Clip(lotNumbers), event.Lot)
	}
	return buildLotIDs(identifier, lotNumbers)
}

// buildLotIDs returns the identifiers of lotNumbers for the product of pack, or none unless pack has a serial number.
func buildLotIDs(pack string, lotNumbers []string) (lots []string) {
	for _, lotNumber := range lotNumbers {
		if gtin, _, serial := epcis.SplitGTIN(pack); serial != "" {
			lots = append(lots, BuildLotID(gtin, lotNumber))
		}
	}
	return lots
}

// computeLotSizes returns, by unit, the amount of lot that entries create.
func computeLotSizes(entries []Entry, lot string) map[string]float64 {
	var outputs, additions []epcis.Quantity
	for index, entry := range entries {
		if index > 0 && entries[index-1].ID == entry.ID {
			continue
		}
		outputs = append(outputs, entry.OutputQuantities...)
		if entry.Type == epcis.ObjectEvent && entry.Action == epcis.ActionAdd {
			additions = append(additions, entry.Quantities...)
		}
	}
	// A maker may report the same goods as the output of a transformation and as commissioned.
	sizes := sumAmounts(outputs, lot)
	for unit, amount := range sumAmounts(additions, lot) {
		sizes[unit] = max(sizes[unit], amount)
	}
	return sizes
}

func sumAmounts(quantities []epcis.Quantity, lot string) map[string]float64 {
	amountsByUnit := map[string]float64{}
	for _, quantity := range quantities {
		if quantity.Class == lot {
			amountsByUnit[quantity.Unit] += quantity.Amount
		}
	}
	return amountsByUnit
}

// selectLotEvent reports whether event belongs in the trace of a pack of lot. part is nil if it concerns the whole lot.
// An event about a part may not concern the pack, and is selected only if it creates, removes or restricts goods.
func selectLotEvent(event *epcis.Event, lot string, sizes map[string]float64) (part *epcis.Quantity, isSelected bool) {
	if hasClass(event.OutputQuantities, lot) || slices.Contains(event.Outputs, lot) || slices.Contains(event.EPCs, lot) {
		return nil, true
	}
	amounts := sumAmounts(event.Quantities, lot)
	for _, quantity := range event.Quantities {
		if quantity.Class != lot {
			continue
		}
		quantity.Amount = amounts[quantity.Unit]
		if size := sizes[quantity.Unit]; !quantity.HasAmount || size > 0 && quantity.Amount >= size {
			return nil, true
		}
		part = &quantity
	}
	changesExistence := event.Type == epcis.ObjectEvent && event.Action != epcis.ActionObserve
	restrictsUse := event.BusinessStep == "holding" || event.BusinessStep == "destroying" ||
		!slices.Contains(routineDispositions, event.Disposition)
	return part, part != nil && (changesExistence || restrictsUse)
}

func hasClass(quantities []epcis.Quantity, class string) bool {
	return slices.ContainsFunc(quantities, func(quantity epcis.Quantity) bool { return quantity.Class == class })
}
