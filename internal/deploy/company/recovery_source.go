package company

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

type configFile struct {
	*wire.NodeConfig
	path string
}

func (d *Directory) readConfigFiles(paths []string, lostConfigs []*wire.NodeConfig) (files []configFile, _ error) {
	if err := d.checkConfigOrigins(lostConfigs); err != nil {
		return nil, err
	}
	for _, nodeConfig := range lostConfigs {
		files = append(files, configFile{nodeConfig, "the key backup of " + ledger.NodeID(nodeConfig.Node).FormatName(d.getName())})
	}
	for _, path := range paths {
		// A recovery uses only values that are signed, or on which over f nodes agree.
		nodeConfig, _, err := config.ReadUnverifiedNodeConfig(path)
		if err != nil {
			return nil, err
		}
		files = append(files, configFile{nodeConfig, path})
	}
	for _, file := range files {
		isOwnNode := ledger.NodeID(file.Node).Cluster().Company == d.company.GetID()
		if !isOwnNode || !slices.ContainsFunc(file.Directory.GetCompanies(), d.isOwnManifest) {
			return nil, fmt.Errorf("%s is not a configuration from this company directory", file.path)
		}
	}
	return files, nil
}

func selectRole(files []configFile, role ledger.Role) []configFile {
	return slices.DeleteFunc(slices.Clone(files), func(file configFile) bool { return ledger.NodeID(file.Node).Role() != role })
}

// selectRecoverySource is selectAgreedSource with the collections and approvals that only the other nodes in files have.
// One node suffices for those, because every member has signed a descriptor, and the company's authority an approval.
func (d *Directory) selectRecoverySource(files []configFile) (*wire.NodeConfig, error) {
	source, err := d.selectAgreedSource(files)
	if err != nil {
		return nil, err
	}
	d.adoptExecutorManifest(source, selectRole(files, ledger.RoleExecutor))
	d.adoptRefusedKey(source, files)
	d.adoptReleaseKeys(source, files)
	directory := source.Directory
	for _, file := range files {
		for _, point := range file.Directory.JoinPoints {
			// No member has signed a join point, so one node does not suffice.
			if !slices.ContainsFunc(directory.JoinPoints, func(held *wire.JoinPoint) bool { return proto.Equal(held, point) }) {
				return nil, fmt.Errorf("%s has joined a collection that the orderers lack; apply their updates first", file.path)
			}
		}
		for _, signed := range file.Directory.Collections {
			if !slices.ContainsFunc(directory.Collections, func(held *wire.SignedDescriptor) bool { return proto.Equal(held, signed) }) {
				directory.Collections = append(directory.Collections, signed)
			}
		}
		if err := d.adoptApprovals(directory, file.Directory.Approvals); err != nil {
			return nil, fmt.Errorf("%s: %w", file.path, err)
		}
		// Those of the orderers come first, and so take precedence.
		for _, delegation := range file.Directory.Delegations {
			if !slices.ContainsFunc(directory.Delegations, func(held *wire.KeyDelegation) bool { return proto.Equal(held, delegation) }) {
				directory.Delegations = append(directory.Delegations, delegation)
			}
		}
		// RecoverState verifies the descriptors again, with the peers' own manifests.
		for _, manifest := range file.Directory.Companies {
			if !slices.ContainsFunc(directory.Companies, func(held *wire.Company) bool { return held.Id == manifest.Id }) {
				directory.Companies = append(directory.Companies, manifest)
			}
		}
	}
	return source, nil
}

// adoptApprovals adds to directory each of the company's own approvals that it lacks and has not superseded, since an
// orderer refuses every update without those that it holds. RecoverState verifies the signatures.
func (d *Directory) adoptApprovals(directory *wire.Directory, approvals []*wire.ChangeApproval) error {
	for _, approval := range approvals {
		if approval.GetCompany() != d.company.Manifest.Id {
			continue
		}
		change, err := ledger.ParseChange(approval.Change)
		if err != nil {
			return err
		}
		if change.IsAuthorityChange() || !d.hasCurrentSignature(directory, change, approval.Signature) {
			continue
		}
		if index, held := findExclusiveChange(directory.Approvals, change); held == nil {
			directory.Approvals = append(directory.Approvals, approval)
		} else if change.Seat.GetRevision() > held.Seat.GetRevision() {
			directory.Approvals[index] = approval
		}
	}
	return nil
}

// hasCurrentSignature is false if the company in directory has replaced its authority key, and the last one has not signed change.
func (d *Directory) hasCurrentSignature(directory *wire.Directory, change *ledger.Change, signature []byte) bool {
	manifest := ledger.FindEncodedCompany(directory, d.company.GetID())
	return ledger.GetAuthorityEpoch(manifest) == 0 || slices.ContainsFunc(directory.Collections, func(signed *wire.SignedDescriptor) bool {
		var descriptor wire.Descriptor
		parameters := d.company.Parameters
		if descriptor.UnmarshalVT(signed.GetEncodedDescriptor()) != nil || uint64(parameters.ComputeCollectionID(descriptor.Name)) != change.Collection {
			return false
		}
		collection := ledger.Collection{GenesisHash: ledger.ComputeHash("genesis", parameters.FrameDescriptor(signed.EncodedDescriptor))}
		return d.isSignedBy(manifest, collection.FrameChange(change.Encoded), signature)
	})
}

// findExclusiveChange returns the change in approvals that concerns the same dependency, key epoch, seat, format or membership as change, or nil.
// A company has one approval of each.
func findExclusiveChange(approvals []*wire.ChangeApproval, change *ledger.Change) (int, *ledger.Change) {
	for index, approval := range approvals {
		held, err := ledger.ParseChange(approval.GetChange())
		if err == nil && !held.IsAuthorityChange() && held.Collection == change.Collection && held.KeyEpoch == change.KeyEpoch && held.AddedDependency == change.AddedDependency &&
			held.GetVersionRetention().GetRevision() == change.GetVersionRetention().GetRevision() &&
			(held.KeyEpoch != 0 || held.FormatVersion == change.FormatVersion && held.GetMembership().IsEqual(change.GetMembership())) {
			return index, held
		}
	}
	return -1, nil
}

// selectLatestAgreedConfig is selectAgreedConfig for the highest revision that over faultBound orderers of one cluster have.
func selectLatestAgreedConfig(orderers []configFile, faultBound int) (*wire.NodeConfig, error) {
	var latest []configFile
	for _, candidate := range orderers {
		group := slices.DeleteFunc(slices.Clone(orderers), func(other configFile) bool {
			return other.Revision != candidate.Revision || ledger.NodeID(other.Node).Cluster() != ledger.NodeID(candidate.Node).Cluster()
		})
		if len(group) > faultBound && (latest == nil || candidate.Revision > latest[0].Revision) {
			latest = group
		}
	}
	if latest == nil {
		latest = orderers // selectAgreedConfig then names the difference.
	}
	return selectAgreedConfig(latest, "orderers", faultBound)
}

// selectAgreedSource returns the configuration on which the orderers in files agree. If files also has filters with a
// later revision, as after a FinishReshare that has not reached the orderers, the result has their revision and manifest.
func (d *Directory) selectAgreedSource(files []configFile) (*wire.NodeConfig, error) {
	filters := selectRole(files, ledger.RoleFilter)
	source, err := selectLatestAgreedConfig(selectRole(files, ledger.RoleOrderer), d.company.Parameters.OrdererFaults)
	if err == nil && d.isBetweenOrderersAndLostUpdate(source, files) {
		source, err = d.buildOwnSource(ledger.NodeID(source.Node))
	}
	if err != nil {
		return nil, err
	}
	if d.adoptRetentions(source, files); len(filters) == 0 {
		return source, nil
	}
	filter, err := selectAgreedConfig(filters, "filters", d.company.Parameters.FilterFaults)
	if err != nil || filter.Revision <= source.Revision {
		return source, err
	}
	d.replaceOwnManifest(source, filter)
	return source, nil
}

// isBetweenOrderersAndLostUpdate reports whether the orderers with source have skipped this directory's last update, as in
// a key rotation, while another node has a later one. The directory must have issued the revision of each orderer that
// is not ahead of it. A node must have each new collection, since a recovery erases the key of one that it takes for issued.
func (d *Directory) isBetweenOrderersAndLostUpdate(source *wire.NodeConfig, files []configFile) bool {
	latestRevision := uint64(0)
	for _, revision := range d.state.LaterRevisions {
		latestRevision = max(latestRevision, revision)
	}
	for _, file := range files {
		node := ledger.NodeID(file.Node)
		if node.Role() == ledger.RoleOrderer && transport.HasOtherRevisionTag(file.Tls.GetCertificate(), node, file.Revision, d.state.RevisionTags) {
			return false
		}
		latestRevision = max(latestRevision, file.Revision)
	}
	return source.Revision < d.state.Revision && latestRevision > d.state.Revision+d.state.RevisionGap && !d.hasCollectionOnNoNode(files)
}

// hasCollectionOnNoNode reports whether the directory has the first key of an accepted collection that all of files lack.
func (d *Directory) hasCollectionOnNoNode(files []configFile) bool {
	for _, c := range d.state.Collections {
		hasKey := c.Agreement.Secret != nil || c.Agreement.JoinPoint != nil && slices.ContainsFunc(c.Agreement.RotatedSecrets, keyring.HasKey)
		isInFile := func(file configFile) bool { return slices.ContainsFunc(file.Directory.Collections, c.hasDescriptor) }
		if c.IsAccepted && hasKey && !slices.ContainsFunc(files, isInFile) {
			return true
		}
	}
	return false
}

// buildOwnSource returns the revision and directory that orderer would have after an update with this directory's state.
func (d *Directory) buildOwnSource(orderer ledger.NodeID) (*wire.NodeConfig, error) {
	d.withholdUnissuedKeys()
	member, err := d.join()
	if err != nil {
		return nil, err
	}
	nodeConfig, err := member.BuildNodeConfig(d.env, orderer, d.findOrdererAddress)
	if err != nil {
		return nil, err
	}
	return &wire.NodeConfig{Node: nodeConfig.Node, Revision: d.state.Revision, Directory: proto.CloneOf(nodeConfig.Directory)}, nil
}

// adoptExecutorManifest gives source a later revision with another manifest, if g+1 executors of one cluster agree on both.
// Executors apply a replacement first, and then refuse every update that lacks it.
func (d *Directory) adoptExecutorManifest(source *wire.NodeConfig, executors []configFile) {
	for _, candidate := range executors {
		manifest, agreeing := d.copyOwnManifest(candidate.NodeConfig), map[uint32]bool{}
		for _, other := range executors {
			if ledger.NodeID(other.Node).Cluster() == ledger.NodeID(candidate.Node).Cluster() && other.Revision == candidate.Revision &&
				proto.Equal(d.copyOwnManifest(other.NodeConfig), manifest) {
				agreeing[other.Node] = true
			}
		}
		isNewer := candidate.Revision > source.Revision && !proto.Equal(manifest, d.copyOwnManifest(source))
		if isNewer && len(agreeing) > d.company.Parameters.ExecutorFaults {
			d.replaceOwnManifest(source, candidate.NodeConfig)
		}
	}
}

// copyOwnManifest omits the share keys from before a resharing.
func (d *Directory) copyOwnManifest(nodeConfig *wire.NodeConfig) *wire.Company {
	companies := nodeConfig.Directory.Companies
	manifest := proto.CloneOf(companies[slices.IndexFunc(companies, d.isOwnManifest)])
	for _, keys := range manifest.Clusters {
		keys.PreviousShareKeys = nil
	}
	return manifest
}

func (d *Directory) replaceOwnManifest(source, later *wire.NodeConfig) {
	index := slices.IndexFunc(source.Directory.Companies, d.isOwnManifest)
	source.Revision, source.Directory.Companies[index] = later.Revision, d.copyOwnManifest(later)
	source.Directory.ReleaseKeys = later.Directory.ReleaseKeys
}

func (d *Directory) isOwnManifest(manifest *wire.Company) bool {
	return manifest.Id == d.company.Manifest.Id && bytes.Equal(manifest.AuthorityKey, d.company.Manifest.AuthorityKey)
}

// selectAgreedConfig returns one of the configurations of over faultBound nodes of one cluster, which include an honest one.
func selectAgreedConfig(files []configFile, roleName string, faultBound int) (*wire.NodeConfig, error) {
	nodes := map[uint32]bool{}
	for _, file := range files {
		first := files[0]
		if ledger.NodeID(file.Node).Cluster() != ledger.NodeID(first.Node).Cluster() {
			return nil, fmt.Errorf("%s and %s are of different shards", first.path, file.path)
		}
		if file.Revision != first.Revision || !proto.Equal(file.Directory, first.Directory) {
			return nil, fmt.Errorf("%s and %s differ in their revision, collections or keys", first.path, file.path)
		}
		nodes[file.Node] = true
	}
	if len(nodes) <= faultBound {
		return nil, fmt.Errorf("got the configurations of %d %s, expected at least %d", len(nodes), roleName, faultBound+1)
	}
	return files[0].NodeConfig, nil
}
