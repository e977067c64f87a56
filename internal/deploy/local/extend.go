package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/storage/durable"
)

// extensionDirectoryName holds the files of a call of ExtendConsortium until it is complete.
const extensionDirectoryName = "extension"

// ExtendConsortium adds the further companies and collections of spec, by the operators' own steps, and starts
// the nodes of every company that takes part. A repetition finishes an interrupted call.
func (d *Deployment) ExtendConsortium(ctx context.Context, spec provision.Spec, options StartOptions) error {
	if err := d.checkExtension(spec); err != nil {
		return err
	}
	workDirectory := filepath.Join(d.Directory, extensionDirectoryName)
	if err := d.addCompanies(ctx, spec, filepath.Join(workDirectory, "founding")); err != nil {
		return err
	}
	members := slices.DeleteFunc(slices.Clone(spec.Companies), func(name string) bool {
		return len(spec.ListCollections(name)) == len(d.Spec.ListCollections(name))
	})
	nodes := slices.DeleteFunc(slices.Clone(d.Nodes), func(node Node) bool {
		return !slices.Contains(members, node.Company) && !durable.IsAbsent(node.GetLogPath())
	})
	if err := d.agreeOnCollections(spec, members, filepath.Join(workDirectory, "exchange")); err != nil {
		return err
	}
	for _, name := range members {
		// An interrupted call with fewer collections has left other directories.
		updateDirectory := filepath.Join(workDirectory, fmt.Sprintf("updates-%d-%s", len(spec.Collections), name))
		if err := d.updateCompany(ctx, name, updateDirectory); err != nil {
			return err
		}
		if err := d.replaceFirstProfile(name, filepath.Join(workDirectory, "profile.json")); err != nil {
			return err
		}
	}
	if err := StartNodes(ctx, options, nodes...); err != nil {
		return err
	}
	d.Spec = spec
	if err := d.saveManifest(); err != nil {
		return err
	}
	return os.RemoveAll(workDirectory)
}

// replaceFirstProfile issues one with the same client name, since a profile never gains a collection.
func (d *Deployment) replaceFirstProfile(name, stagingPath string) error {
	return d.useCompany(name, func(directory *company.Directory) error {
		client := provision.ClientSpec{Name: name + "/0", AdministersContracts: true, Lifetime: provision.DefaultCredentialLifetime}
		if err := errors.Join(os.RemoveAll(stagingPath), directory.IssueClient(client, stagingPath)); err != nil {
			return err
		}
		return os.Rename(stagingPath, d.GetClientProfilePath(name, 0))
	})
}

func (d *Deployment) checkExtension(spec provision.Spec) error {
	if d.IsIsolated() {
		return errIsolatedUpdate
	}
	earlier := spec
	earlier.Companies = spec.Companies[:min(len(spec.Companies), len(d.Spec.Companies))]
	earlier.Collections = slices.DeleteFunc(slices.Clone(spec.Collections), func(c provision.Collection) bool {
		return !slices.ContainsFunc(d.Spec.Collections, c.IsEquivalent)
	})
	if !slices.Equal(earlier.Companies, d.Spec.Companies) || !earlier.IsEquivalent(d.Spec) {
		return fmt.Errorf("the consortium file may only add collections, and companies after %q", d.Spec.Companies)
	}
	return validateInputs(spec, Options{})
}

// addCompanies provisions the further companies of spec with only their private collections.
func (d *Deployment) addCompanies(ctx context.Context, spec provision.Spec, stagingDirectory string) error {
	newNames := spec.Companies[len(d.Spec.Companies):]
	if err := os.RemoveAll(stagingDirectory); err != nil || len(newNames) == 0 {
		return err
	}
	nodeConfig, err := config.ReadNodeConfig(d.Nodes[0].GetConfigPath())
	if err != nil {
		return err
	}
	spec.Collections = slices.DeleteFunc(slices.Clone(spec.Collections), func(c provision.Collection) bool { return len(c.Members) > 1 })
	staged, err := Prepare(ctx, stagingDirectory, spec, Options{consortiumID: nodeConfig.Directory.GetParameters().GetConsortiumId()})
	if err != nil {
		return err
	}
	var paths []string
	spec.Collections = slices.Clone(d.Spec.Collections)
	for _, name := range newNames {
		spec.Collections = append(spec.Collections, staged.Spec.ListCollections(name)...)
		paths = append(paths, filepath.Join(companiesDirectoryName, name), filepath.Join(clientsDirectoryName, name))
	}
	for _, node := range staged.Nodes[len(d.Nodes):] {
		paths = append(paths, filepath.Join(nodesDirectoryName, node.Name))
	}
	// The marker distinguishes the remains of an interrupted call from a company that the operator has initialized.
	markerPath := stagingDirectory + "-started"
	for _, path := range paths {
		if err := durable.CheckAbsent(filepath.Join(d.Directory, path)); err != nil && durable.IsAbsent(markerPath) {
			return err
		}
	}
	if err := durable.ReplaceFile(markerPath, nil, 0o600); err != nil {
		return err
	}
	for _, path := range paths {
		target := filepath.Join(d.Directory, path)
		if err := errors.Join(os.RemoveAll(target), os.Rename(filepath.Join(stagingDirectory, path), target)); err != nil {
			return err
		}
	}
	*d = *newDeployment(d.Directory, spec)
	return d.saveManifest()
}

func (d *Deployment) agreeOnCollections(spec provision.Spec, members []string, exchangeDirectory string) error {
	fingerprints := map[string]string{}
	for _, runStep := range []func(string, *company.Directory) error{
		func(name string, directory *company.Directory) (err error) {
			fingerprints[name], err = directory.WriteManifest(nil, exchangeDirectory)
			return err
		},
		func(name string, directory *company.Directory) error {
			err := directory.ReplaceCollections(spec)
			for _, peer := range members {
				isPartner := slices.ContainsFunc(spec.ListCollections(name), func(c provision.Collection) bool { return c.HasMember(peer) })
				if err == nil && peer != name && isPartner {
					_, err = directory.AddPeer(company.GetManifestPath(exchangeDirectory, peer), fingerprints[peer])
				}
			}
			if err != nil {
				return err
			}
			return directory.Propose(exchangeDirectory)
		},
		func(_ string, directory *company.Directory) error { return directory.Sign(exchangeDirectory) },
		func(_ string, directory *company.Directory) error {
			_, err := directory.Accept(exchangeDirectory)
			return err
		},
	} {
		for _, name := range members {
			err := d.useCompany(name, func(directory *company.Directory) error { return runStep(name, directory) })
			if err != nil && !errors.Is(err, company.ErrAccepted) {
				return err
			}
		}
	}
	return nil
}
