package company

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// A rotation takes three updates, so that any two nodes can talk throughout:
//
//  1. After RotateAuthority, nodes trust both TLS authorities and keep their certificates. The logs adopt the new key.
//  2. After RetireAuthority, nodes get certificates of the new one. The logs refuse the earlier keys' credentials.
//  3. After FinishRotation or another RetireAuthority, nodes trust only the new one.

var errNoAuthorityKey = errors.New(`this copy of the directory predates the company's current authority key; restore a later backup, or run "cordon company rotate-authority"`)

// authorityRotation is the progress of the company's last rotation.
type authorityRotation struct {
	// Revision is that of the first update of the current step.
	Revision uint64 `json:"revision,omitempty"`
	// SwitchedEpoch is the last authority epoch that has reached step 2.
	SwitchedEpoch uint32 `json:"switched_epoch,omitempty"`
	// IsAfterTheft is RotationOptions.IsAfterTheft.
	IsAfterTheft bool `json:"is_after_theft,omitempty"`
}

// RotationOptions are the inputs of RotateAuthority.
type RotationOptions struct {
	// RecoveryKeyPath names the pinned recovery key. NextRecoveryKeyPath is empty, or names the one to pin from now on.
	RecoveryKeyPath, NextRecoveryKeyPath string
	// ExchangeDirectory receives the new manifest.
	ExchangeDirectory string
	// IsAfterTheft makes the nodes discard the updates that they have and this directory lacks.
	IsAfterTheft bool
	// IsUnpinned continues although some nodes do not pin the recovery key.
	IsUnpinned bool
}

func (d *Directory) getAuthorityEpoch() uint32 { return ledger.GetAuthorityEpoch(d.company.Manifest) }

// hasAuthorityKey is false after RecoverState from a backup that predates a rotation.
func (d *Directory) hasAuthorityKey() bool {
	publicKey, err := crypto.DerivePublicKey(d.state.AuthoritySeed)
	return err == nil && bytes.Equal(publicKey, ledger.GetAuthorityKey(d.company.Manifest))
}

func (d *Directory) newAuthoritySigner() (crypto.Signer, error) {
	if !d.hasAuthorityKey() {
		return nil, errNoAuthorityKey
	}
	return d.env.Suite.NewSigner(d.state.AuthoritySeed)
}

// getSwitchedEpoch returns the last epoch whose certificates the updates have given the nodes.
func (d *Directory) getSwitchedEpoch() uint32 {
	return max(d.state.Rotation.SwitchedEpoch, d.company.Manifest.FirstTrustedEpoch)
}

// isInOverlap reports whether the profiles of a replaced authority key are still in use.
func (d *Directory) isInOverlap() bool { return d.getSwitchedEpoch() < d.getAuthorityEpoch() }

// RotateAuthority generates a new authority key and TLS authority, erases the earlier ones, and returns the new fingerprint. It signs nothing with those.
func (d *Directory) RotateAuthority(options RotationOptions) (fingerprint string, _ error) {
	pinnedKey, pin, err := d.loadPinnedKey(options.RecoveryKeyPath)
	if err != nil {
		return "", err
	}
	authority := &wire.Authority{}
	if _, authority.NextPin, err = d.loadPinnedKey(cmp.Or(options.NextRecoveryKeyPath, options.RecoveryKeyPath)); err != nil {
		return "", err
	}
	if err := d.checkRecoveryKeyChange(options); err != nil {
		return "", err
	}
	if options.IsAfterTheft {
		d.state.LaterRevisions = nil
	}
	member, err := d.checkRotation(options, pin)
	if err != nil {
		return "", err
	}
	if authority.KeptDigests, err = d.listKeptDigests(member); err != nil {
		return "", err
	}
	manifest, epoch := d.company.Manifest, d.getAuthorityEpoch()+1
	tlsAuthority, err := transport.NewAuthority(d.env.Random, fmt.Sprintf("%s %d", d.getName(), epoch), d.env.Now)
	if err != nil {
		return "", err
	}
	if d.state.AuthoritySeed, authority.AuthorityKey, err = crypto.GenerateSigningKey(d.env.Random); err != nil {
		return "", err
	}
	if d.state.TLSAuthority, err = tlsAuthority.Export(); err != nil {
		return "", err
	}
	authority.TlsAuthority = tlsAuthority.Certificate
	authority.Signature = pinnedKey.Sign(ledger.FrameAuthority(manifest, epoch, authority))
	manifest.LaterAuthorities = append(manifest.LaterAuthorities, authority)
	d.state.Rotation = authorityRotation{Revision: d.computeNextRevision(), SwitchedEpoch: d.getSwitchedEpoch(), IsAfterTheft: options.IsAfterTheft}
	if err := errors.Join(d.loadCompany(), d.signApprovalsAgain(member), d.generateMessageKey()); err != nil {
		return "", err
	}
	return d.state.Manifest.computeFingerprint(), cmp.Or(d.setExchangeDirectory(options.ExchangeDirectory), d.PublishManifest(options.ExchangeDirectory))
}

func (d *Directory) checkRotation(options RotationOptions, pin []byte) (*provision.Member, error) {
	if err := d.adoptPublishedAuthorities(options.ExchangeDirectory); err != nil {
		return nil, err
	}
	member, err := d.join()
	switch {
	case err != nil:
		return nil, err
	case d.getAuthorityEpoch() >= ledger.MaxAuthorityEpoch:
		return nil, fmt.Errorf("the company has reached the limit of %d rotations", ledger.MaxAuthorityEpoch)
	case d.hasAuthorityKey() && d.state.Revision < d.state.Rotation.Revision && d.isInOverlap() && !options.IsAfterTheft:
		return nil, errors.New(`the authority key is already replaced, so update the nodes; "cordon company manifest" prints the fingerprint again`)
	}
	if err := cmp.Or(d.checkLaterRevisions(), d.checkNoReplacement(), d.requireShareSwitch(0)); err != nil {
		return nil, err
	}
	// The states serve only these checks, so one that the directory refuses is no obstacle.
	_ = d.requireConfirmation(func() error { return cmp.Or(d.checkRotationFormats(member), d.checkPin(pin)) })
	if err := d.checkRotationFormats(member); err != nil || options.IsUnpinned {
		return member, err
	}
	return member, d.checkPin(pin)
}

// adoptPublishedAuthorities takes the later keys in the company's own manifest, which partners may have accepted from a lost directory.
func (d *Directory) adoptPublishedAuthorities(exchangeDirectory string) error {
	var published Manifest
	err := readJSON(GetManifestPath(exchangeDirectory, d.getName()), &published, &published.FormatVersion)
	if err == nil && d.isPinnedExtension(published.Company) {
		d.company.Manifest.LaterAuthorities = published.Company.LaterAuthorities
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// isPinnedExtension reports whether manifest has the company's authority keys, and the pinned keys have signed its further ones.
func (d *Directory) isPinnedExtension(manifest *wire.Company) bool {
	return ledger.ExtendsAuthorities(manifest, d.company.Manifest) && ledger.VerifyAuthorityChain(d.env.Suite, manifest, d.company.Manifest, d.state.AuthorityPin) == nil
}

// checkRotationFormats requires format 5 in every log, since an earlier one would trust the replaced key for ever.
func (d *Directory) checkRotationFormats(member *provision.Member) error {
	if d.getAuthorityEpoch() > 0 {
		return nil
	}
	// The members of an unfinished addition or agreement may be in any format.
	names := slices.Sorted(maps.Keys(d.state.JoinKeys))
	for _, name := range slices.Sorted(maps.Keys(d.state.Collections)) {
		if c := d.state.Collections[name]; !c.IsAccepted && c.isSigned() && !slices.Contains(d.listAbandonedNames(), name) {
			if descriptor, err := c.decodeDescriptor(); err != nil || ledger.DecodeDescriptorFormat(descriptor) < ledger.Format5 {
				names = append(names, name)
			}
		}
	}
	for _, collection := range member.Directory.Collections {
		hasFormat := ledger.NewGenesisHeader(collection).GetRules().RotatesAuthorities || collection.IsAbandoned && !d.mayHaveStarted(collection.Name)
		hasFormat = hasFormat || d.isConfirmedByOrderers(collection.ID, func(state nodestate.Collection) bool { return state.Format >= ledger.Format5 })
		if !hasFormat || member.GetApprovedFormat() < ledger.Format5 {
			names = append(names, collection.Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("nothing was changed, because the collections %q would keep trusting the old key: the orderers' confirmed states do not show them in format %d; "+
			"finish or abandon an agreement or an addition, follow docs/upgrade.md, and remove a member that does not upgrade", names, ledger.Format5)
	}
	return nil
}

// isConfirmedByOrderers reports whether the states of f+1 orderers of one cluster, and so of an honest one, satisfy isExpected in collection id.
func (d *Directory) isConfirmedByOrderers(id ledger.CollectionID, isExpected func(nodestate.Collection) bool) bool {
	counts := make([]int, d.company.Parameters.ShardCount)
	for _, node := range d.company.Parameters.ListCompanyNodes(d.company.GetID()) {
		if state, found := d.findNodeState(node); found && node.Role() == ledger.RoleOrderer && isExpected(state.FindCollection(id)) {
			counts[node.Cluster().Shard]++
		}
	}
	return slices.Max(counts) > d.company.Parameters.OrdererFaults
}

// listKeptDigests returns the digests of the release key certificates and the restarts that the directory knows.
func (d *Directory) listKeptDigests(member *provision.Member) (digests [][]byte, _ error) {
	certificates := slices.Clone(d.state.ReleaseKeys)
	for shard, keys := range d.company.Manifest.Clusters {
		for generation := uint32(1); generation < keys.ShareGeneration; generation++ {
			encoded, err := config.LoadReshareTranscript(d.getTranscriptPath(shard, generation))
			if errors.Is(err, fs.ErrNotExist) {
				continue
			} else if err != nil {
				return nil, err
			}
			transcript, err := reshare.VerifyFinished(member.Directory, member.GetID(), encoded)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", d.getTranscriptPath(shard, generation), err)
			}
			if transcript.Request.ReplacesReleaseKey && transcript.NextKeys != nil {
				certificates = append(certificates, ledger.DescribeReleaseKey(transcript.Cluster, transcript.NextKeys))
			}
		}
	}
	for _, certificate := range certificates {
		digests = append(digests, new(ledger.ComputeReleaseKeyDigest(certificate))[:])
	}
	for _, collection := range member.Directory.Collections {
		for _, restart := range collection.Restarts {
			digests = append(digests, new(ledger.ComputeRestartDigest(restart))[:])
		}
	}
	return digests, nil
}

// signApprovalsAgain signs the company's approvals with the new key, since voters ignore offers of the earlier one.
func (d *Directory) signApprovalsAgain(member *provision.Member) (err error) {
	for _, collection := range member.Directory.Collections {
		for _, approval := range d.state.Collections[collection.Name].Agreement.Approvals {
			if approval.Signature, err = d.signAsAuthority(collection.FrameChange(approval.Change)); err != nil {
				return err
			}
		}
	}
	return nil
}

// approveAuthorityChanges replaces the company's adoptions and retirements with those that follow from the manifests.
func (d *Directory) approveAuthorityChanges() error {
	for _, c := range d.state.Collections {
		c.Agreement.Approvals = slices.DeleteFunc(c.Agreement.Approvals, func(approval *wire.ChangeApproval) bool {
			change, _ := ledger.ParseChange(approval.Change) // join reports an error.
			return change.IsAuthorityChange()
		})
	}
	if !slices.ContainsFunc(append(d.listPeerNames(), d.getName()), func(name string) bool { return ledger.GetAuthorityEpoch(d.getManifest(name).Company) > 0 }) {
		return nil
	}
	member, err := d.join()
	if err != nil {
		return err
	}
	return d.ApproveChanges(member.ListAuthorityChanges(d.getSwitchedEpoch())...)
}

// RetireAuthority starts the next step of a rotation, and reports whether that is the last. Unless skipsChecks is set, the nodes must have finished the current one.
func (d *Directory) RetireAuthority(skipsChecks bool) (isLast bool, _ error) {
	epoch := d.getAuthorityEpoch()
	if d.company.Manifest.FirstTrustedEpoch == epoch {
		return false, errors.New(`no earlier authority key is trusted; a rotation starts with "cordon company rotate-authority"`)
	}
	if err := d.checkCurrent(); err != nil {
		return false, err
	}
	if !skipsChecks {
		if err := d.requireConfirmation(d.checkRotationStep); err != nil {
			return false, fmt.Errorf("%w; --skip-checks continues without that, and stops what has not followed until it does", err)
		}
	}
	if isLast = d.getSwitchedEpoch() == epoch; isLast {
		d.company.Manifest.FirstTrustedEpoch = epoch
	}
	d.state.Rotation.SwitchedEpoch, d.state.Rotation.Revision = epoch, d.computeNextRevision()
	if err := cmp.Or(d.approveAuthorityChanges(), d.signManifest()); err != nil {
		return false, err
	}
	return isLast, d.saveState()
}

// checkRotationStep requires the current step's update on every node, and the new key in every log.
func (d *Directory) checkRotationStep() error {
	member, err := d.join()
	if err != nil {
		return err
	}
	if behind := d.listUnconfirmedNodes(member.Parameters.ListCompanyNodes(member.GetID()), d.state.Rotation.Revision); len(behind) > 0 {
		err = fmt.Errorf("update %s, and confirm their states", d.formatNodeNames(behind))
	}
	return errors.Join(err, d.checkAdoptions(member.Directory.Collections))
}

// checkAdoptions requires confirmed states in which the logs of collections have adopted the current authority key.
func (d *Directory) checkAdoptions(collections []*ledger.Collection) error {
	var names []string
	for _, collection := range collections {
		hasAdopted := func(state nodestate.Collection) bool { return state.AuthorityEpoch >= d.getAuthorityEpoch() }
		if (!collection.IsAbandoned || d.mayHaveStarted(collection.Name)) && !d.isConfirmedByOrderers(collection.ID, hasAdopted) {
			names = append(names, collection.Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf(`no confirmed state shows the new key in %q; once their other members have run "cordon company add-peer --replace-keys" and updated their nodes, `+
			`run "cordon fleet states" on the orderers' operator host, and "cordon company confirm"`, names)
	}
	return nil
}

// checkProfileAdoptions refuses profile, which has the current authority key, while one of its collections would refuse that.
func (d *Directory) checkProfileAdoptions(member *provision.Member, profile *wire.ClientProfile) error {
	if !d.isInOverlap() {
		return nil
	}
	credentials, err := member.VerifyCredentials(profile)
	if err != nil {
		return err
	}
	var collections []*ledger.Collection
	for _, credential := range credentials {
		collections = append(collections, member.Directory.FindCollection(ledger.CollectionID(credential.Collection)))
	}
	return d.requireConfirmation(func() error { return d.checkAdoptions(collections) })
}

// canFinishRotation reports whether every node has confirmed a certificate of the current TLS authority, and still trusts an earlier one.
func (d *Directory) canFinishRotation() bool {
	return d.company.Manifest.FirstTrustedEpoch < d.getAuthorityEpoch() && !d.isInOverlap() && d.checkCurrent() == nil && d.checkRotationStep() == nil
}

// FinishRotation starts the last step of a rotation if the nodes are ready for it, and reports whether the next update has that step.
// It then writes the manifest without the earlier TLS authority to exchangeDirectory or, if that is empty, to the last one.
func (d *Directory) FinishRotation(exchangeDirectory string) (isFinished bool, _ error) {
	if d.canFinishRotation() {
		if _, err := d.RetireAuthority(false); err != nil {
			return false, err
		}
	}
	if d.company.Manifest.FirstTrustedEpoch < d.getAuthorityEpoch() || d.state.Revision >= d.state.Rotation.Revision {
		return false, nil
	}
	if err := d.PublishManifest(cmp.Or(exchangeDirectory, d.state.ExchangeDirectory)); err != nil {
		d.warnings = append(d.warnings, fmt.Sprintf(`wrote no new manifest, so run "cordon company manifest": %v`, err))
	}
	return true, nil
}

// describeRotationStep returns the next step of an unfinished rotation, or "" if that is an update, which ListNextSteps names.
func (d *Directory) describeRotationStep() string {
	if d.company.Manifest.FirstTrustedEpoch == d.getAuthorityEpoch() {
		return ""
	}
	const prefix = "to continue the rotation of the authority key, "
	switch err := d.checkRotationStep(); {
	case len(d.listUnconfirmedNodes(d.company.Parameters.ListCompanyNodes(d.company.GetID()), d.state.Rotation.Revision)) > 0:
		return ""
	case err != nil:
		return prefix + "wait for the partners: " + err.Error()
	case d.isInOverlap():
		return prefix + `run "cordon client reissue" for every profile and "cordon operator issue", hand out those files, and then run "cordon company retire-authority"`
	default:
		return prefix + `run "cordon company update", after which the nodes refuse the earlier certificates`
	}
}

// hasEarlierIssuer reports whether a replaced TLS authority, whose key may be stolen, has issued the DER certificate of a node.
func (d *Directory) hasEarlierIssuer(certificate []byte) bool {
	_, _, isCurrent := d.company.TLSAuthority.DescribeNodeCertificate(certificate)
	return d.getAuthorityEpoch() > 0 && d.hasAuthorityKey() && !isCurrent
}

// mayBeFromThief reports whether the revision in the DER certificate of a node says nothing about the copies of this directory.
func (d *Directory) mayBeFromThief(certificate []byte) bool {
	return d.state.Rotation.IsAfterTheft && d.hasEarlierIssuer(certificate)
}
