package company

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// maxManifestBytes leaves room for the largest topology, and for thousands of replaced orderers.
const maxManifestBytes = 2 << 20

var errUnpublishedInventory = errors.New("the inventory's orderer addresses are not those of the manifest; publish a new one with \"cordon company manifest\"")

// Manifest is all that a company publishes. It names no collection.
type Manifest struct {
	FormatVersion int              `json:"format_version"`
	Parameters    *wire.Parameters `json:"parameters"`
	Company       *wire.Company    `json:"company"`
	// MessageEncryptionKey serves Propose and Sign, until the company's next Accept.
	MessageEncryptionKey []byte `json:"message_encryption_key"`
	// Orderers has the orderers' addresses on the consortium segment.
	Orderers []*wire.Endpoint `json:"orderers"`
	// IssuedAtNs orders a company's manifests. Signature, by its authority, lets a
	// peer that trusts one of them take a later one.
	IssuedAtNs int64  `json:"issued_at_ns"`
	Signature  []byte `json:"signature"`
	// Format has its own signature, because v0.3.0 drops it before it verifies the other one.
	Format *formatStatement `json:"format,omitempty"`
}

// frame returns the bytes that the manifest's signature covers.
func (m Manifest) frame() []byte {
	m.Signature, m.Format = nil, nil
	content, _ := json.Marshal(m) // Every field is encodable.
	return ledger.FrameMessage("manifest", content)
}

// computeFingerprint changes only with a rotation of the authority key.
func (m Manifest) computeFingerprint() string { return ledger.ComputeAuthorityFingerprint(m.Company) }

// GetManifestPath returns the path of the manifest of company in an exchange directory.
func GetManifestPath(directory, company string) string {
	return filepath.Join(directory, company+".manifest.json")
}

func (m Manifest) getWiringCompany() wiring.Company {
	return wiring.Company{ID: ledger.CompanyID(m.Company.Id), Name: m.Company.Name}
}

// WriteManifest writes the manifest to outputDirectory/NAME.manifest.json, and returns its
// fingerprint. It has the orderer addresses of inventory or, if that is nil, the earlier ones.
func (d *Directory) WriteManifest(inventory *wiring.Inventory, outputDirectory string) (fingerprint string, err error) {
	if inventory != nil {
		plan, err := d.BuildPlan(inventory)
		if err != nil {
			return "", err
		}
		orderers := plan.ListPublishedOrderers(d.company.GetID())
		d.recordOrdererMoves(orderers)
		d.state.Manifest.Orderers = orderers
	} else if len(d.state.Manifest.Orderers) == 0 {
		return "", errors.New("the first manifest needs --inventory")
	}
	return d.state.Manifest.computeFingerprint(), d.PublishManifest(outputDirectory)
}

func (d *Directory) signManifest() (err error) {
	manifest := &d.state.Manifest
	manifest.IssuedAtNs = max(d.env.Now.UnixNano(), manifest.IssuedAtNs+1)
	manifest.Signature, err = d.signAsAuthority(manifest.frame())
	return err
}

// PublishManifest writes the company's current manifest to outputDirectory.
// It saves the state first, so that no published key lacks its secret.
func (d *Directory) PublishManifest(outputDirectory string) error {
	if err := errors.Join(d.signManifest(), d.refreshFormatStatement(), os.MkdirAll(outputDirectory, 0o755)); err != nil {
		return err
	}
	if err := d.saveState(); err != nil {
		return err
	}
	return writeJSON(GetManifestPath(outputDirectory, d.getName()), d.state.Manifest, 0o644)
}

// refreshPeers takes each known peer's manifest from exchangeDirectory, if that one is newer.
func (d *Directory) refreshPeers(exchangeDirectory string) error {
	for _, name := range d.listPeerNames() {
		manifest, isNewer, err := d.readPeerManifest(exchangeDirectory, name)
		if err != nil {
			return err
		}
		if isNewer {
			d.storePeer(manifest)
		}
	}
	return d.setExchangeDirectory(exchangeDirectory)
}

func (d *Directory) setExchangeDirectory(path string) (err error) {
	d.state.ExchangeDirectory, err = filepath.Abs(path)
	return err
}

// refreshPeerAddresses takes the manifests with new addresses or a retired authority from the last exchange directory. The operator has not
// asked for them, so one that is invalid, or that the nodes would refuse, causes only a warning.
func (d *Directory) refreshPeerAddresses() {
	if d.state.ExchangeDirectory == "" {
		return
	}
	for _, name := range d.listPeerNames() {
		known := d.state.Peers[name]
		manifest, isNewer, err := d.readPeerManifest(d.state.ExchangeDirectory, name)
		switch recovered := d.state.RecoveredOrderers[name]; {
		case !isNewer:
		case recovered != nil && manifest.IssuedAtNs < d.state.RecoveryTimeNs && !areAddressesEqual(manifest.Orderers, recovered):
			err = errors.New("it predates the recovery, and the orderers use other addresses; if it is current, pass --exchange")
		case recovered != nil || !areAddressesEqual(manifest.Orderers, known.Orderers), manifest.Company.FirstTrustedEpoch > known.Company.FirstTrustedEpoch:
			if err = update.CheckCompaniesKept([]*wire.Company{known.Company}, []*wire.Company{manifest.Company}); err == nil {
				d.storePeer(manifest)
			}
		}
		if err != nil {
			d.warnings = append(d.warnings, fmt.Sprintf("ignored the manifest of %q in %s: %v", name, d.state.ExchangeDirectory, err))
		}
	}
}

func areAddressesEqual(a, b []*wire.Endpoint) bool {
	return slices.EqualFunc(a, b, func(first, second *wire.Endpoint) bool { return first.GetAddress() == second.GetAddress() })
}

// readPeerManifest verifies the manifest of a known peer in exchangeDirectory, if that exists and is newer than the stored one.
func (d *Directory) readPeerManifest(exchangeDirectory, name string) (manifest Manifest, isNewer bool, err error) {
	path := GetManifestPath(exchangeDirectory, name)
	err = readJSON(path, &manifest, &manifest.FormatVersion)
	if errors.Is(err, fs.ErrNotExist) || err == nil && manifest.IssuedAtNs <= d.state.Peers[name].IssuedAtNs {
		return manifest, false, nil
	}
	if err == nil && manifest.computeFingerprint() != d.state.Peers[name].computeFingerprint() {
		err = errors.New("it has another fingerprint than the manifest that was added")
		// Anyone can write such a file, so it must not stop the command.
		if ledger.ExtendsAuthorities(manifest.Company, d.state.Peers[name].Company) {
			d.warnings = append(d.warnings, fmt.Sprintf(`ignored %s, which has a new authority key; ask %q for its fingerprint, and pass that to `+
				`"cordon company add-peer --replace-keys"`, path, name))
			return manifest, false, nil
		}
	}
	if err == nil {
		err = d.checkPeer(manifest)
	}
	if err != nil {
		return manifest, false, fmt.Errorf("%s: %w", path, err)
	}
	return manifest, true, nil
}

// AddPeer trusts the manifest at path, whose fingerprint must come from its company
// over an authentic channel, and returns that company's name. After Propose, a
// peer's new manifest must have the same fingerprint.
func (d *Directory) AddPeer(path, fingerprint string) (name string, err error) {
	manifest, err := readConfirmedManifest(path, fingerprint)
	if err != nil {
		return "", err
	}
	if err := d.checkPeer(manifest); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	d.storePeer(manifest)
	return manifest.Company.Name, d.saveState()
}

// ReplacePeerKeys is AddPeer for a peer that has replaced its authority key. A thief of the earlier key may have
// written the stored manifest, so only the authority keys of that one bind the new one.
func (d *Directory) ReplacePeerKeys(path, fingerprint string) (name string, err error) {
	manifest, err := readConfirmedManifest(path, fingerprint)
	if err != nil {
		return "", err
	}
	name = manifest.Company.GetName()
	known, isKnown := d.state.Peers[name]
	switch {
	case !isKnown || !ledger.ExtendsAuthorities(manifest.Company, known.Company):
		return "", fmt.Errorf("%s lacks an authority key that this directory has accepted from %.80q, or that company is no peer", path, name)
	case manifest.computeFingerprint() == known.computeFingerprint():
		return d.AddPeer(path, fingerprint)
	}
	known.Company, known.IssuedAtNs = manifest.Company, 0
	d.state.Peers[name] = known
	if err := d.checkPeer(manifest); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	d.storePeer(manifest)
	return name, d.saveState()
}

func readConfirmedManifest(path, fingerprint string) (manifest Manifest, _ error) {
	if err := readJSON(path, &manifest, &manifest.FormatVersion); err != nil {
		return manifest, err
	}
	// The error omits the actual fingerprint, which would invite copying it from there.
	if !strings.EqualFold(strings.TrimSpace(fingerprint), manifest.computeFingerprint()) {
		return manifest, fmt.Errorf("%s does not have the fingerprint %.80q; ask its company for both again", path, fingerprint)
	}
	return manifest, nil
}

// storePeer keeps the addresses that manifest replaces, until BuildPlan finds the new ones usable.
func (d *Directory) storePeer(manifest Manifest) {
	name := manifest.Company.Name
	manifest.Company = d.keepKnownKeys(manifest)
	if _, isKnown := d.state.Peers[name]; isKnown && d.state.PreviousOrderers[name] == nil {
		if d.state.PreviousOrderers == nil {
			d.state.PreviousOrderers = map[string][]*wire.Endpoint{}
		}
		d.state.PreviousOrderers[name] = d.getPeerOrderers(name)
	}
	delete(d.state.RecoveredOrderers, name)
	d.state.Peers[name] = manifest
}

// keepKnownKeys returns the company of manifest, unless that undoes a key or a replacement that the nodes may have.
// It then returns the stored one, with the certificates that manifest retires.
func (d *Directory) keepKnownKeys(manifest Manifest) *wire.Company {
	known, isKnown := d.state.Peers[manifest.Company.Name]
	// Before the first proposal, no node has the peer's keys.
	if !isKnown || len(d.state.Collections) == 0 {
		return manifest.Company
	}
	err := update.CheckCompaniesKept([]*wire.Company{adoptRepeatedReplacements(known.Company, manifest.Company)}, []*wire.Company{manifest.Company})
	if err == nil {
		return manifest.Company
	}
	d.warnings = append(d.warnings, fmt.Sprintf(`kept the earlier keys of %q, whose new manifest contradicts them: %v; that company must run "cordon company recover", `+
		"or else repeat the replacement",
		manifest.Company.Name, err))
	kept := proto.CloneOf(known.Company)
	for _, entry := range manifest.Company.CertificateGenerations {
		if entry.GetGeneration() > ledger.FindCertificateGeneration(kept.CertificateGenerations, ledger.NodeID(entry.GetNode())) {
			isSameNode := func(held *wire.CertificateGeneration) bool { return held.GetNode() == entry.GetNode() }
			kept.CertificateGenerations = append(slices.DeleteFunc(kept.CertificateGenerations, isSameNode), entry)
		}
	}
	return kept
}

// adoptRepeatedReplacements returns known with the replacements of orderers in later, if that trusts none of the keys that known retires.
// A company that has lost a replacement with its directory can only repeat it, with another new key.
func adoptRepeatedReplacements(known, later *wire.Company) *wire.Company {
	adopted := proto.CloneOf(known)
	for _, retired := range known.RetiredKeys {
		orderer := ledger.NodeID(retired.GetOrderer())
		shard, index := orderer.Cluster().Shard, orderer.Index()
		if len(later.RetiredKeys) < len(known.RetiredKeys) || shard >= len(later.Clusters) || index >= len(later.Clusters[shard].OrdererKeys) ||
			bytes.Equal(later.Clusters[shard].OrdererKeys[index], retired.GetKey()) {
			return known
		}
		adopted.Clusters[shard].OrdererKeys[index] = later.Clusters[shard].OrdererKeys[index]
	}
	adopted.RetiredKeys = later.RetiredKeys
	return adopted
}

func (d *Directory) checkPeer(manifest Manifest) error {
	name := manifest.Company.GetName()
	switch id := d.state.Spec.GetCompanyID(name); {
	case !d.isSignedBy(manifest.Company, manifest.frame(), manifest.Signature):
		return errors.New("the manifest was altered after its company signed it")
	case id == 0 || id == d.company.GetID():
		return fmt.Errorf("%.80q is not one of the other companies of %s; pass a consortium file that lists it as --config", name, strings.Join(d.state.Spec.Companies, ", "))
	case uint32(id) != manifest.Company.Id:
		return fmt.Errorf("%q is company %d in its list and %d in ours; all must list the companies in the same order", name, manifest.Company.Id, id)
	case !proto.Equal(manifest.Parameters, d.state.Manifest.Parameters):
		return fmt.Errorf("%q has another consortium name, shard count, fault bound or checkpoint interval: {%.400s}, expected {%s}",
			name, manifest.Parameters, d.state.Manifest.Parameters)
	case len(manifest.Company.Clusters) != d.company.Parameters.ShardCount || slices.Contains(manifest.Company.Clusters, nil):
		return fmt.Errorf("%q does not have the keys of %d clusters", name, d.company.Parameters.ShardCount)
	}
	if err := manifest.checkBounds(d.company.Parameters); err != nil {
		return fmt.Errorf("the manifest of %q %w", name, err)
	}
	if known, isKnown := d.state.Peers[name]; isKnown && known.computeFingerprint() == manifest.computeFingerprint() {
		if manifest.IssuedAtNs < known.IssuedAtNs {
			return fmt.Errorf("a newer manifest of %q was already added", name)
		}
	} else if isKnown && ledger.ExtendsAuthorities(manifest.Company, known.Company) {
		return fmt.Errorf("%q has replaced its authority key; if that company itself has told you this fingerprint, pass --replace-keys", name)
	} else if isKnown && len(d.state.Collections) > 0 {
		return fmt.Errorf("the keys of %q differ from those with which collections were proposed", name)
	}
	_, err := ledger.NewDirectory(&wire.Directory{Parameters: manifest.Parameters, Companies: []*wire.Company{manifest.Company}}, d.env.Suite)
	return err
}

// checkBounds keeps a partner from filling the company directory, and from making statements about other companies' nodes.
func (m Manifest) checkBounds(parameters ledger.Parameters) error {
	if content, _ := json.MarshalIndent(m, "", "  "); len(content) > maxManifestBytes { // Every field is encodable.
		return fmt.Errorf("has %d bytes, which exceeds %d", len(content), maxManifestBytes)
	}
	isUnused := map[ledger.NodeID]bool{ledger.OperatorCertificateID: true}
	for _, node := range parameters.ListCompanyNodes(ledger.CompanyID(m.Company.Id)) {
		isUnused[node] = true
	}
	for index, entry := range m.Company.CertificateGenerations {
		if entry == nil || !isUnused[ledger.NodeID(entry.Node)] {
			return fmt.Errorf("has a certificate generation at index %d that is null, repeats a node, or names none of its own", index)
		}
		delete(isUnused, ledger.NodeID(entry.Node))
	}
	if slices.Contains(m.Company.RetiredKeys, nil) || slices.Contains(m.Orderers, nil) {
		return errors.New("has a null among its retired keys or its orderers")
	}
	return nil
}

func (d *Directory) listPeerNames() []string { return slices.Sorted(maps.Keys(d.state.Peers)) }

// buildPublishedPlan is BuildPlan for an inventory that must agree with the company's manifest.
func (d *Directory) buildPublishedPlan(inventory *wiring.Inventory) (*wiring.Plan, error) {
	plan, err := d.BuildPlan(inventory)
	if err == nil && !areAddressesEqual(plan.ListPublishedOrderers(d.company.GetID()), d.state.Manifest.Orderers) {
		err = errUnpublishedInventory
	}
	return plan, err
}
