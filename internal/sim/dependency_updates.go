package sim

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// ApproveDependencies approves the dependencies that the company's collections lack, as every "cordon company update" does,
// and starts to update the nodes if there are any.
func (o *Operator) ApproveDependencies() {
	if changes := o.Member.ListDependencyChanges(); len(changes) > 0 {
		o.ApproveChanges(changes...)
		o.UpdateNodes(func(*Node) bool { return true })
	}
}

// ReissueProfiles gives the company's clients profiles with its current collections and dependencies.
func (o *Operator) ReissueProfiles() error {
	w := o.world
	for _, c := range w.Clients {
		if c.Company != o.Member.GetID() {
			continue
		}
		if err := c.ReissueProfile(); err != nil {
			return err
		}
	}
	// A client declares its reads of the supersets in World.Collections.
	for index, collection := range w.Collections {
		if current := o.Member.Directory.FindCollection(collection.ID); current != nil {
			extended := *collection
			extended.Supersets = slices.Compact(slices.Sorted(slices.Values(slices.Concat(collection.Supersets, current.Supersets))))
			w.Collections[index] = &extended
		}
	}
	return nil
}

// ReissueProfile gives the client a profile from its operator's current configuration.
func (c *Client) ReissueProfile() error {
	o := c.world.GetOperator(c.Company)
	profile, err := o.Member.BuildClientProfile(o.Environment, provision.ClientSpec{Name: fmt.Sprintf("client%d", c.Index)}, getUnusedAddress)
	if err == nil {
		c.Identity, err = submission.NewIdentity(o.Environment.Suite, profile.SigningSeed, profile.Credentials)
	}
	if err == nil {
		c.directory, err = ledger.NewDirectory(profile.Directory, o.Environment.Suite)
	}
	clear(c.sessions)
	return err
}
