package local

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/executor/export"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
)

// ChangeMembers runs every operator's steps of options on the running deployment, and returns the
// resulting members. A repetition finishes an interrupted call.
func (d *Deployment) ChangeMembers(ctx context.Context, options company.MembershipOptions) (members []string, _ error) {
	if d.IsIsolated() {
		return nil, errIsolatedUpdate
	}
	changeDigest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q", options.Collection, options.AddedMember, options.OmittedMembers))
	workDirectory := filepath.Join(d.Directory, fmt.Sprintf("members-%.4x", changeDigest))
	options.ExchangeDirectory = filepath.Join(workDirectory, "exchange")
	if err := d.exchangeManifests(options.ExchangeDirectory); err != nil {
		return nil, err
	}
	members, err := d.approveMembers(options)
	if err != nil {
		return nil, err
	}
	updateMember := func(ctx context.Context, name string) error {
		return d.updateCompany(ctx, name, filepath.Join(workDirectory, "updates-"+name))
	}
	last := members[len(members)-1]
	for _, name := range members[:len(members)-1] {
		if err := updateMember(ctx, name); err != nil {
			return nil, err
		}
	}
	if options.AddedMember != "" {
		// After the join block, an orderer may need the added member to become ready, so the last update is interrupted there.
		untilJoinBlock, interruptUpdate := context.WithCancel(ctx)
		var updater sync.WaitGroup
		var updateErr error
		updater.Go(func() { updateErr = updateMember(untilJoinBlock, last) })
		_, err := d.exportState(ctx, options, members[0], workDirectory)
		interruptUpdate()
		if updater.Wait(); err != nil {
			return nil, errors.Join(updateErr, err)
		}
		if err := d.joinCollection(ctx, options, members, workDirectory); err != nil {
			return nil, err
		}
		members = append(members, options.AddedMember)
	}
	if err := updateMember(ctx, last); err != nil {
		return nil, err
	}
	if err := d.waitForRemoval(ctx, options, members); err != nil {
		return nil, err
	}
	return members, os.RemoveAll(workDirectory)
}

// waitForRemoval returns once an orderer of one of members reports that the log has removed the omitted members of change.
func (d *Deployment) waitForRemoval(ctx context.Context, change company.MembershipOptions, members []string) error {
	hasRemoval := func(status node.CollectionStatus) bool {
		return status.Name == change.Collection &&
			!slices.ContainsFunc(change.OmittedMembers, func(name string) bool { return !slices.Contains(status.RemovedMembers, name) })
	}
	for ; len(change.OmittedMembers) > 0; time.Sleep(readinessPollInterval) {
		for _, orderer := range d.Nodes {
			if orderer.ID.Role() != ledger.RoleOrderer || !slices.Contains(members, orderer.Company) {
				continue
			}
			if status, err := host.FetchStatus(ctx, orderer.GetAdminSocketPath()); err == nil && slices.ContainsFunc(status.Collections, hasRemoval) {
				return nil
			}
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%s has not ordered the removal yet; see \"cordon status\", and repeat this command: %w", change.Collection, ctx.Err())
		}
	}
	return nil
}

// exchangeManifests makes all companies peers of each other.
func (d *Deployment) exchangeManifests(exchangeDirectory string) (err error) {
	fingerprints := map[string]string{}
	for _, name := range d.Spec.Companies {
		err = errors.Join(err, d.useCompany(name, func(directory *company.Directory) (err error) {
			fingerprints[name], err = directory.WriteManifest(nil, exchangeDirectory)
			return err
		}))
	}
	for _, name := range d.Spec.Companies {
		err = errors.Join(err, d.useCompany(name, func(directory *company.Directory) error {
			err := directory.ReplaceCollections(d.Spec)
			for _, peer := range d.Spec.Companies {
				if err == nil && peer != name {
					_, err = directory.AddPeer(company.GetManifestPath(exchangeDirectory, peer), fingerprints[peer])
				}
			}
			return err
		}))
	}
	return err
}

// approveMembers lets the first company that can approve options send the key, and returns all approvers.
func (d *Deployment) approveMembers(options company.MembershipOptions) (approvers []string, refusals error) {
	var plan company.MembershipPlan
	approveChange := func(directory *company.Directory) (err error) {
		plan, err = directory.ChangeMembers(options)
		return err
	}
	// A removed company still counts itself as a member, but the others do not.
	options.IsCheckOnly = true
	approversByCompany := map[string][]string{}
	for _, name := range d.Spec.Companies {
		err := d.useCompany(name, approveChange)
		if refusals = errors.Join(refusals, err); err == nil {
			approversByCompany[name] = slices.Sorted(slices.Values(append(plan.OtherApprovers, name)))
		}
	}
	index := slices.IndexFunc(d.Spec.Companies, func(name string) bool {
		approvers = approversByCompany[name]
		return approvers != nil && !slices.ContainsFunc(approvers, func(other string) bool { return !slices.Equal(approversByCompany[other], approvers) })
	})
	if index < 0 {
		return nil, cmp.Or(refusals, errors.New("the companies disagree on the collection's members"))
	}
	options.IsCheckOnly = false
	for _, name := range approvers {
		if err := d.useCompany(name, approveChange); err != nil {
			return nil, err
		}
		options.Sender = approvers[0]
	}
	return approvers, nil
}

func (d *Deployment) joinCollection(ctx context.Context, change company.MembershipOptions, approvers []string, workDirectory string) (err error) {
	options := company.JoinOptions{Collection: change.Collection, ExchangeDirectory: change.ExchangeDirectory}
	for _, name := range approvers {
		if options.ExportPaths, err = d.exportState(ctx, change, name, workDirectory); err != nil {
			return err
		}
		if err := d.useCompany(name, func(directory *company.Directory) error {
			_, err := directory.InviteMember(options)
			return err
		}); err != nil {
			return err
		}
	}
	if err := d.useCompany(change.AddedMember, func(directory *company.Directory) error { return directory.JoinCollection(options, approvers) }); err != nil {
		return err
	}
	if err := d.updateCompany(ctx, change.AddedMember, filepath.Join(workDirectory, "updates")); err != nil {
		return err
	}
	// A profile has the partners' keys, and the dependencies that its client may read.
	for _, name := range append(slices.Clip(approvers), change.AddedMember) {
		err = errors.Join(err, d.replaceFirstProfile(name, filepath.Join(workDirectory, "profile.json")))
	}
	return err
}

// exportState waits for the join block at g+1 executors of each shard of the named company, and returns their exports.
func (d *Deployment) exportState(ctx context.Context, change company.MembershipOptions, name, workDirectory string) (paths []string, _ error) {
	for _, node := range d.Nodes {
		if node.Company != name || node.ID.Role() != ledger.RoleExecutor || node.ID.Index() > d.Spec.ExecutorFaults {
			continue
		}
		path := filepath.Join(workDirectory, "export-"+node.Name)
		for {
			_, err := nodestate.WriteExport(ctx, node.GetConfigPath(), change.Collection, change.AddedMember, path)
			if err == nil {
				break
			}
			if !errors.Is(err, export.ErrNotAdded) || ctx.Err() != nil {
				return nil, fmt.Errorf("%s: %w", node.Name, err)
			}
			time.Sleep(100 * time.Millisecond)
		}
		paths = append(paths, path)
	}
	return paths, nil
}
