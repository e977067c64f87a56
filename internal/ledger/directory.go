package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/wire"
)

// Directory is the verified public knowledge of one company: its collections
// and their members.
type Directory struct {
	Parameters
	Suite crypto.Suite
	// Companies and Collections are in ascending order of ID.
	Companies   []*Company
	Collections []*Collection

	// verifierByKey holds the lazyVerifier of each orderer key.
	verifierByKey *sync.Map
	// trustsRetiredKeys is set in the result of TrustRetiredKeys.
	trustsRetiredKeys bool
}

// Company is a member's manifest.
type Company struct {
	ID   CompanyID
	Name string
	// Authority is the last authority key. TLSAuthorities has the DER certificates of the epochs from FirstTrustedEpoch on.
	Authority         crypto.Verifier
	TLSAuthorities    [][]byte
	FirstTrustedEpoch uint32
	// earlierAuthorities is indexed by authority epoch.
	earlierAuthorities []earlierAuthority
	clusters           []clusterKeys
	// retiredKeys has, at index n, the key that attests only generations through n.
	retiredKeys []retiredKey
	// refusedKeyCount is the length of the prefix of retiredKeys that attests no block or checkpoint of any generation.
	refusedKeyCount uint32
	// CertificateGenerations has an entry for each node that was replaced.
	CertificateGenerations []*wire.CertificateGeneration
}

// OperatorCertificateID is no node's ID. Its entry in CertificateGenerations applies to all of a company's operators.
const OperatorCertificateID NodeID = 0

// FindCertificateGeneration returns the lowest generation of the TLS certificates of node that entries have not retired.
func FindCertificateGeneration(entries []*wire.CertificateGeneration, node NodeID) uint32 {
	for _, entry := range entries {
		if NodeID(entry.GetNode()) == node {
			return entry.GetGeneration()
		}
	}
	return 0
}

// ListOwnGenerations returns the certificate generations in manifest that concern its own company. Version 0.3.0 also stored a partner's other entries.
func ListOwnGenerations(manifest *wire.Company) []*wire.CertificateGeneration {
	return slices.DeleteFunc(slices.Clone(manifest.CertificateGenerations), func(entry *wire.CertificateGeneration) bool {
		node := NodeID(entry.GetNode())
		return entry == nil || node != OperatorCertificateID && node.Cluster().Company != CompanyID(manifest.Id)
	})
}

// GetGeneration returns the number of orderers that the company has replaced.
func (c *Company) GetGeneration() uint32 { return uint32(len(c.retiredKeys)) }

// GetKeyGeneration returns the first generation in which orderer has its current key.
func (c *Company) GetKeyGeneration(orderer NodeID) uint32 {
	for index, key := range slices.Backward(c.retiredKeys) {
		if key.orderer == orderer {
			return uint32(index) + 1
		}
	}
	return 0
}

type retiredKey struct {
	orderer     NodeID
	publicKey   []byte
	getVerifier lazyVerifier
}

// clusterKeys parses each key on first use, since a node uses few of them.
type clusterKeys struct {
	orderers []lazyVerifier
	// release is the current key, which is firstRelease unless the directory has a certificate.
	release, firstRelease func() (*ReleaseKey, error)
}

// NewDirectory verifies encoded, including every member's signature on every descriptor.
func NewDirectory(encoded *wire.Directory, suite crypto.Suite) (*Directory, error) {
	parameters, err := ParseParameters(encoded.GetParameters())
	if err != nil {
		return nil, err
	}
	d := &Directory{Parameters: parameters, Suite: suite, verifierByKey: &sync.Map{}}
	for _, manifest := range encoded.Companies {
		if err := d.addCompany(manifest); err != nil {
			return nil, fmt.Errorf("manifest of company %q: %w", manifest.GetName(), err)
		}
	}
	d.RefuseKeys(encoded.LastRefusedKey)
	for _, signed := range encoded.Collections {
		collection, err := d.verifyDescriptor(signed, encoded.LaterMembers)
		if err != nil {
			return nil, err
		}
		index, isDuplicate := slices.BinarySearchFunc(d.Collections, collection.ID, compareCollectionID)
		if isDuplicate {
			return nil, fmt.Errorf("collection %q is listed twice", collection.Name)
		}
		collection.IsAbandoned = slices.Contains(encoded.AbandonedCollections, collection.Name)
		d.Collections = slices.Insert(d.Collections, index, collection)
	}
	// The supersets follow from the join blocks and the removals, and the approval of a dependency needs them.
	dependencyApprovals, otherApprovals := splitDependencyApprovals(encoded.Approvals)
	if err := cmp.Or(d.addJoinPoints(encoded.JoinPoints), d.addApprovals(otherApprovals)); err != nil {
		return nil, err
	}
	for _, collection := range d.Collections {
		if err := d.resolveSupersets(collection); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(d.addApprovals(dependencyApprovals), d.addDelegations(encoded.Delegations), d.addReleaseKeys(encoded),
		d.addRestarts(encoded.Restarts), d.addLogRetentions(encoded.LogRetentions)); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *Directory) addCompany(manifest *wire.Company) error {
	id := CompanyID(manifest.GetId())
	index, isDuplicate := slices.BinarySearchFunc(d.Companies, id, compareCompanyID)
	if id < 1 || id > MaxCompanyID || isDuplicate {
		return fmt.Errorf("ID %d is outside 1..%d or used twice", id, MaxCompanyID)
	}
	if len(manifest.Clusters) != 0 && len(manifest.Clusters) != d.ShardCount {
		return fmt.Errorf("%d clusters, expected %d", len(manifest.Clusters), d.ShardCount)
	}
	authority, err := d.Suite.NewVerifier(manifest.AuthorityKey)
	if err != nil {
		return fmt.Errorf("authority key: %w", err)
	}
	company := &Company{ID: id, Name: manifest.Name, Authority: authority}
	if err := d.addAuthorities(company, manifest); err != nil {
		return err
	}
	company.CertificateGenerations = manifest.CertificateGenerations
	for shard, cluster := range manifest.Clusters {
		if len(cluster.OrdererKeys) != d.OrdererCount() {
			return fmt.Errorf("shard %d has %d orderer keys, expected %d", shard, len(cluster.OrdererKeys), d.OrdererCount())
		}
		keys := clusterKeys{release: sync.OnceValues(func() (*ReleaseKey, error) {
			verifier, err := d.Suite.NewThresholdVerifier(cluster.ReleaseKey, cluster.ShareKeys)
			return &ReleaseKey{ThresholdVerifier: verifier}, err
		})}
		keys.firstRelease = keys.release
		for _, key := range cluster.OrdererKeys {
			keys.orderers = append(keys.orderers, d.getLazyVerifier(key))
		}
		company.clusters = append(company.clusters, keys)
	}
	for _, retired := range manifest.RetiredKeys {
		company.retiredKeys = append(company.retiredKeys, retiredKey{NodeID(retired.GetOrderer()), retired.GetKey(), d.getLazyVerifier(retired.GetKey())})
	}
	d.Companies = slices.Insert(d.Companies, index, company)
	return nil
}

func compareCompanyID(company *Company, id CompanyID) int { return cmp.Compare(company.ID, id) }

func compareCollectionID(collection *Collection, id CollectionID) int {
	return cmp.Compare(collection.ID, id)
}

// FindCompany returns the company with the given ID, or nil.
func (d *Directory) FindCompany(id CompanyID) *Company {
	if index, found := slices.BinarySearchFunc(d.Companies, id, compareCompanyID); found {
		return d.Companies[index]
	}
	return nil
}

// FindCollection returns the collection with the given ID, or nil.
func (d *Directory) FindCollection(id CollectionID) *Collection {
	if index, found := slices.BinarySearchFunc(d.Collections, id, compareCollectionID); found {
		return d.Collections[index]
	}
	return nil
}

// FormatCompanyName also accepts a member that a log has added before this directory got its manifest.
func (d *Directory) FormatCompanyName(id CompanyID) string {
	if company := d.FindCompany(id); company != nil {
		return company.Name
	}
	return fmt.Sprintf("company %d", id)
}

// FormatNodeName returns the name by which operators know node.
func (d *Directory) FormatNodeName(node NodeID) string {
	if company := d.FindCompany(node.Cluster().Company); company != nil {
		return node.FormatName(company.Name)
	}
	return node.String()
}

func (d *Directory) findClusterKeys(cluster ClusterID) (*clusterKeys, error) {
	company := d.FindCompany(cluster.Company)
	if company == nil || cluster.Shard >= len(company.clusters) {
		return nil, fmt.Errorf("no keys for shard %d of company %d", cluster.Shard, cluster.Company)
	}
	return &company.clusters[cluster.Shard], nil
}

// GetOrdererVerifier returns the verifier of an orderer's current key.
func (d *Directory) GetOrdererVerifier(orderer NodeID) (crypto.Verifier, error) {
	keys, err := d.findClusterKeys(orderer.Cluster())
	if err != nil {
		return nil, err
	}
	if orderer.Index() >= len(keys.orderers) || orderer != orderer.Cluster().Orderer(orderer.Index()) {
		return nil, fmt.Errorf("%s is not an orderer", orderer)
	}
	return keys.orderers[orderer.Index()]()
}

// GetReleaseVerifier returns the latest release key of cluster that the directory has.
func (d *Directory) GetReleaseVerifier(cluster ClusterID) (*ReleaseKey, error) {
	keys, err := d.findClusterKeys(cluster)
	if err != nil {
		return nil, err
	}
	return keys.release()
}

// VerifyOrdererSignatures checks that each of signatures is an orderer's attestation of message, with
// its current key or one that was retired after generation. A Committee verifies votes.
func (d *Directory) VerifyOrdererSignatures(generation uint32, message []byte, signatures []*wire.Signature) error {
	return d.VerifyOrdererMessages(generation, signatures, func(int) []byte { return message })
}

// VerifyOrdererMessages is VerifyOrdererSignatures with a message of its own for each signature.
func (d *Directory) VerifyOrdererMessages(generation uint32, signatures []*wire.Signature, getMessage func(index int) []byte) error {
	items := make([]crypto.SignedMessage, len(signatures))
	for index, signature := range signatures {
		verifier, err := d.GetOrdererVerifier(NodeID(signature.GetSigner()))
		if err != nil {
			return err
		}
		items[index] = crypto.SignedMessage{Verifier: verifier, Message: getMessage(index), Signature: signature.Signature}
	}
	for index, isValid := range d.Suite.VerifyBatch(items) {
		if !isValid && !d.verifyWithRetiredKey(generation, items[index].Message, signatures[index]) {
			return fmt.Errorf("invalid signature of %s", NodeID(signatures[index].Signer))
		}
	}
	return nil
}

func (d *Directory) verifyWithRetiredKey(generation uint32, message []byte, signature *wire.Signature) bool {
	signer := NodeID(signature.Signer)
	company := d.FindCompany(signer.Cluster().Company)
	return slices.ContainsFunc(company.retiredKeys[min(generation, company.GetGeneration()):], func(key retiredKey) bool {
		if key.orderer != signer {
			return false
		}
		verifier, err := key.getVerifier()
		return err == nil && verifier.Verify(message, signature.Signature)
	})
}
