package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
)

// upgradeDirectoryName holds the messages and updates of a format change, and exists until that is complete.
const upgradeDirectoryName = "upgrade"

// UpgradeFormat does for every company what docs/upgrade-v0.1.0.md asks of its operator, if a collection has
// format 1. The orderers then commit the format change. A call after an interruption continues with the remaining steps.
func (d *Deployment) UpgradeFormat(ctx context.Context) (isUpgraded bool, err error) {
	if isUpgraded, err = d.upgradeNodes(ctx); err != nil {
		return false, err
	}
	for _, name := range d.Spec.Companies {
		err = errors.Join(err, d.reissueFormat1Profiles(name))
	}
	return isUpgraded, err
}

func (d *Deployment) upgradeNodes(ctx context.Context) (isUpgraded bool, err error) {
	workDirectory := filepath.Join(d.Directory, upgradeDirectoryName)
	unapproved, err := d.listUnapprovedCollections(ledger.Format2)
	if err != nil || len(unapproved) == 0 && durable.IsAbsent(workDirectory) {
		return false, err
	}
	// A company replaces its message key in each agreement, so its partners' copies of its manifest may be stale.
	exchangeDirectory := filepath.Join(workDirectory, "exchange")
	for _, name := range d.Spec.Companies {
		if err := d.useCompany(name, func(directory *company.Directory) error {
			return directory.PublishManifest(exchangeDirectory)
		}); err != nil {
			return false, err
		}
	}
	for _, sender := range d.Spec.Companies {
		if err := d.exchangeKeys(exchangeDirectory, sender); err != nil {
			return false, fmt.Errorf("approve the format change: %w", err)
		}
	}
	var ids []ledger.CollectionID
	for _, collection := range unapproved {
		ids = append(ids, collection.ID)
	}
	// An earlier call may have consumed a message with a key that its recipient refused.
	for _, name := range d.Spec.Companies {
		if err := d.useCompany(name, func(directory *company.Directory) error { return directory.CheckFormatApproved(ids...) }); err != nil {
			return false, fmt.Errorf("approve the format change: %w", err)
		}
	}
	for _, name := range d.Spec.Companies {
		if err := d.updateCompany(ctx, name, filepath.Join(workDirectory, "updates-"+name)); err != nil {
			return false, fmt.Errorf("update the nodes for the format change: %w", err)
		}
	}
	return true, os.RemoveAll(workDirectory)
}

// listUnapprovedCollections returns the collections whose approval of format a member's nodes lack. It reads the
// configuration of one node of each company, and omits a collection that a member has never started.
func (d *Deployment) listUnapprovedCollections(format ledger.Format) (unapproved []*ledger.Collection, err error) {
	memberCounts, isUnapproved := map[ledger.CollectionID]int{}, map[ledger.CollectionID]bool{}
	for _, node := range slices.CompactFunc(slices.Clone(d.Nodes), func(a, b Node) bool { return a.Company == b.Company }) {
		nodeConfig, _, err := config.ReadUnverifiedNodeConfig(node.GetConfigPath())
		if err != nil {
			return nil, err
		}
		directory, err := ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", node.GetConfigPath(), err)
		}
		for _, c := range directory.Collections {
			memberCounts[c.ID]++
			isUnapproved[c.ID] = isUnapproved[c.ID] || c.GetApprovedFormat() < format
			if isUnapproved[c.ID] && memberCounts[c.ID] == len(c.Committee) {
				unapproved = append(unapproved, c)
			}
		}
	}
	return unapproved, nil
}

// exchangeKeys makes sender propose its new keys, and every recipient accept them.
func (d *Deployment) exchangeKeys(exchangeDirectory, sender string) error {
	err := d.useCompany(sender, func(directory *company.Directory) error {
		_, err := directory.UpgradeCollections(exchangeDirectory)
		return err
	})
	for _, recipient := range d.Spec.Companies {
		if err != nil {
			break
		}
		err = d.useCompany(recipient, func(directory *company.Directory) (err error) {
			if directory.HasKeyMessage(exchangeDirectory, sender) {
				_, err = directory.AcceptKeys(exchangeDirectory, sender)
			}
			if errors.Is(err, company.ErrNoSharedKey) {
				return nil
			}
			return err
		})
	}
	return err
}

func (d *Deployment) updateCompany(ctx context.Context, name, updateDirectory string) error {
	// Opening the company's directory completes the updates of an interrupted call.
	if err := d.useCompany(name, func(directory *company.Directory) (err error) {
		if durable.IsAbsent(updateDirectory) {
			_, err = directory.WriteUpdates(company.UpdateOptions{OutputDirectory: updateDirectory, IsFormatChangeChecked: true})
		}
		return err
	}); err != nil {
		return err
	}
	if _, err := d.ApplyUpdates(ctx, updateDirectory); !errors.Is(err, errNoUpdate) {
		return err
	}
	return nil
}

// useCompany calls use with the locked directory of the named company.
func (d *Deployment) useCompany(name string, use func(*company.Directory) error) error {
	directory, err := company.Open(d.GetCompanyDirectory(name))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := use(directory); err != nil {
		return fmt.Errorf("company %s: %w", name, err)
	}
	return nil
}
