package company

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// BuildPlan returns the wiring plan of the company's machines and its peers' orderers. No peer's new manifest makes it
// fail: a partner whose new addresses are unusable keeps its previous ones, and any other peer is then omitted.
func (d *Directory) BuildPlan(inventory *wiring.Inventory) (*wiring.Plan, error) {
	orderersByPartner := map[string][]*wire.Endpoint{}
	plan, err := d.buildPartnerPlan(inventory, orderersByPartner)
	if err != nil {
		// Each change is tried against the previous addresses, so a conflict is attributed to the partner that caused it.
		orderersByPartner = d.state.PreviousOrderers
		if plan, err = d.buildPartnerPlan(inventory, orderersByPartner); err != nil {
			return nil, err
		}
	}
	for _, name := range d.listPeerNames() {
		previous, isChanged := orderersByPartner[name]
		if !isChanged {
			continue
		}
		delete(orderersByPartner, name)
		if next, err := d.buildPartnerPlan(inventory, orderersByPartner); err == nil {
			plan = next
		} else {
			orderersByPartner[name] = previous
			d.warnings = append(d.warnings, fmt.Sprintf("%q keeps its previous addresses until it corrects its manifest: %v", name, err))
		}
	}
	d.state.PreviousOrderers = orderersByPartner
	for _, name := range slices.DeleteFunc(d.listPeerNames(), d.isPartner) {
		// No node connects to these orderers, and a failed call leaves the plan unchanged.
		_ = plan.AddPartner(d.state.Peers[name].getWiringCompany(), d.state.Peers[name].Orderers)
	}
	return plan, nil
}

// buildPartnerPlan takes a partner's addresses from orderersByPartner, or else from its manifest.
func (d *Directory) buildPartnerPlan(inventory *wiring.Inventory, orderersByPartner map[string][]*wire.Endpoint) (*wiring.Plan, error) {
	plan, err := wiring.BuildPlan(d.company.Parameters, []wiring.Company{d.state.Manifest.getWiringCompany()}, inventory)
	for _, name := range d.listPeerNames() {
		orderers, found := orderersByPartner[name]
		if !found {
			orderers = d.getPeerOrderers(name)
		}
		if err == nil && d.isPartner(name) {
			err = plan.AddPartner(d.state.Peers[name].getWiringCompany(), orderers)
		}
	}
	return plan, err
}

// checkPartnerAddresses requires that every partner's addresses fit the last inventory, if there is one.
func (d *Directory) checkPartnerAddresses() error {
	if _, err := d.buildSavedPlan(d.state.Inventory); !errors.Is(err, errUnpublishedInventory) {
		return err
	}
	return nil
}

// isPartner reports whether the company has signed a collection with peer. Before the founding, every peer counts.
func (d *Directory) isPartner(peer string) bool {
	isPeer := func(later *wire.LaterMember) bool {
		return ledger.CompanyID(later.Company) == d.state.Spec.GetCompanyID(peer)
	}
	for _, collection := range d.state.Spec.Collections {
		if c := d.state.Collections[collection.Name]; c.isSigned() && (collection.HasMember(peer) || slices.ContainsFunc(c.Agreement.LaterMembers, isPeer)) {
			return true
		}
	}
	return !d.isFounded()
}

// ListWarnings describes what the calls since Open have left for the operator to do.
func (d *Directory) ListWarnings() []string {
	return slices.Compact(slices.Sorted(slices.Values(d.warnings)))
}
