package company

import (
	"pinegate.example/cordon/internal/deploy/wiring"
)

// savedInventory is an inventory file in the state.
type savedInventory struct {
	// Content is empty for the default inventory.
	Content []byte `json:"content"`
}

// newSavedInventory returns nil if inventory is nil.
func newSavedInventory(inventory *wiring.Inventory) *savedInventory {
	if inventory == nil {
		return nil
	}
	return &savedInventory{inventory.GetContent()}
}

// buildSavedPlan is buildPublishedPlan for saved. It returns no plan if saved is nil.
func (d *Directory) buildSavedPlan(saved *savedInventory) (_ *wiring.Plan, err error) {
	var plan *wiring.Plan
	inventory := &wiring.Inventory{}
	if saved != nil && len(saved.Content) > 0 {
		inventory, err = wiring.ParseInventory("the last inventory", saved.Content)
	}
	if saved != nil && err == nil {
		plan, err = d.buildPublishedPlan(inventory)
	}
	return plan, err
}
