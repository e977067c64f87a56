package company

import (
	"fmt"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A rotated key reaches the nodes in two updates. The first has the executors' shares. The directory withholds its
// signature of the rotation, without which no log can order that, until the executors' states confirm the shares.
// A key that is lost before then has encrypted nothing, and the next rotation drops it.

// withheldKey is a rotated key whose shares are issued, and whose approval is not.
type withheldKey struct {
	// ExecutorsWithoutCopy had no update key, so the directory cannot issue their shares again.
	ExecutorsWithoutCopy []ledger.NodeID `json:"executors_without_copy,omitempty"`
}

// WithheldRotation is a rotation that no update approves yet.
type WithheldRotation struct {
	KeyRotation
	// AwaitedExecutors names those whose confirmation is missing.
	AwaitedExecutors string
}

// IsConfirmed reports whether the next update has the approval.
func (r WithheldRotation) IsConfirmed() bool { return r.AwaitedExecutors == "" }

// withholdUnissuedKeys must precede the update that issues their shares.
func (d *Directory) withholdUnissuedKeys() {
	for _, c := range d.state.Collections {
		for index, secret := range c.Agreement.RotatedSecrets {
			if isInJoinBlock := index == 0 && c.Agreement.JoinPoint != nil; isInJoinBlock || !keyring.HasKey(secret) {
				continue
			}
			c.withholdKey(secret.KeyEpoch, withheldKey{d.listExecutorsWithoutUpdateKey()})
		}
	}
}

// ListWithheldRotations is ordered by collection and key epoch.
func (d *Directory) ListWithheldRotations() (rotations []WithheldRotation) {
	for _, name := range slices.Sorted(maps.Keys(d.state.Collections)) {
		c := d.state.Collections[name]
		for _, approval := range c.Agreement.Approvals {
			change, err := ledger.ParseChange(approval.Change)
			if err != nil {
				continue // join reports it.
			}
			if key, isWithheld := c.WithheldKeys[change.KeyEpoch]; isWithheld {
				rotations = append(rotations, WithheldRotation{KeyRotation{name, change.KeyEpoch}, d.formatNodeNames(d.listAwaitedExecutors(change, key))})
			}
		}
	}
	return rotations
}

// listAwaitedExecutors returns none once, in each cluster, g+1 executors have confirmed their shares, and the directory
// has a copy of every other share. Each honest executor then has its share or gets it with its next update, even if g
// confirmations are false. With the copies, g dead or faulty executors cannot prevent a rotation.
func (d *Directory) listAwaitedExecutors(rotation *ledger.Change, key withheldKey) (awaited []ledger.NodeID) {
	parameters := d.company.Parameters
	for shard := range parameters.ShardCount {
		var unconfirmed []ledger.NodeID
		for index := range parameters.ExecutorCount() {
			executor := ledger.ClusterID{Company: d.company.GetID(), Shard: shard}.Executor(index)
			state, _ := d.findNodeState(executor)
			if !state.FindCollection(ledger.CollectionID(rotation.Collection)).HasKey(rotation.KeyEpoch, rotation.PublicKey) {
				unconfirmed = append(unconfirmed, executor)
			}
		}
		for _, executor := range unconfirmed {
			if len(unconfirmed) > parameters.ExecutorFaults || slices.Contains(key.ExecutorsWithoutCopy, executor) {
				awaited = append(awaited, executor)
			}
		}
	}
	return awaited
}

// releaseConfirmedKeys adds the approvals of the confirmed keys to every later configuration of an orderer.
func (d *Directory) releaseConfirmedKeys() {
	for _, rotation := range d.ListWithheldRotations() {
		if rotation.IsConfirmed() {
			delete(d.state.Collections[rotation.Collection].WithheldKeys, rotation.KeyEpoch)
		}
	}
}

// withholdEarlierAdditions lets dropUnconfirmedKeys drop the unissued approvals of the addition in plan, which a new
// key replaces. The log would order the earliest one, whose key the added member may lack.
func (d *Directory) withholdEarlierAdditions(plan MembershipPlan) {
	c := d.state.Collections[plan.collection.Name]
	for _, approval := range plan.collection.Approvals {
		secret := keyring.FindSecret(c.Agreement.RotatedSecrets, uint64(plan.collection.ID), approval.KeyEpoch)
		if plan.addition != nil && approval.GetAddition() != nil && approval.GetAddition().GetCompany() == plan.addition.GetCompany() && keyring.HasKey(secret) {
			secret.Secret = nil
			c.withholdKey(approval.KeyEpoch, withheldKey{})
		}
	}
}

func (c *collectionState) withholdKey(keyEpoch uint32, key withheldKey) {
	if c.WithheldKeys == nil {
		c.WithheldKeys = map[uint32]withheldKey{}
	}
	c.WithheldKeys[keyEpoch] = key
}

// dropUnconfirmedKeys deletes the withheld approvals of the named collection, which a later rotation supersedes.
// Updates still name their key epochs, as abandoned, since an executor takes an omission for a sign of an old directory.
func (d *Directory) dropUnconfirmedKeys(name string) {
	c := d.state.Collections[name]
	for keyEpoch := range c.WithheldKeys {
		keyring.FindSecret(c.Agreement.RotatedSecrets, uint64(d.company.Parameters.ComputeCollectionID(name)), keyEpoch).IsAbandoned = true
		c.Agreement.Approvals = slices.DeleteFunc(c.Agreement.Approvals, func(approval *wire.ChangeApproval) bool {
			change, err := ledger.ParseChange(approval.Change)
			return err == nil && change.KeyEpoch == keyEpoch
		})
		d.warnings = append(d.warnings, fmt.Sprintf("dropped key epoch %d of %q, which the executors have not confirmed", keyEpoch, name))
	}
	c.WithheldKeys = nil
}
