package provision

import (
	"fmt"
	"io"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// Environment holds what provisioning takes from the outside world.
type Environment struct {
	Random io.Reader
	// Now starts the validity of certificates and credentials.
	Now time.Time
	// Suite signs and verifies descriptors and credentials.
	Suite crypto.Suite
}

// Company is one company's key material. All of it but Manifest, Parameters and ReleaseKeys is secret.
type Company struct {
	Parameters    ledger.Parameters
	Manifest      *wire.Company
	TLSAuthority  *transport.Authority
	AuthoritySeed []byte
	// AuthorityPin is wire.NodeConfig.AuthorityPin.
	AuthorityPin []byte
	// Clusters has one entry per shard.
	Clusters []ClusterSecrets
	// RefusedKeyCount is the number of the manifest's first retired keys whose attestations the nodes refuse, from format 3 on.
	RefusedKeyCount uint32
	// ReleaseKeys is wire.Directory.ReleaseKeys.
	ReleaseKeys []*wire.ReleaseKeyCertificate
	// AddingCollections names the collections whose members have started to add the company.
	AddingCollections []string
}

// ClusterSecrets are the private counterparts of a wire.ClusterKeys.
type ClusterSecrets struct {
	OrdererSeeds, ReleaseShares [][]byte
}

// GenerateCompany generates a company's CA, authority key, orderer keys and threshold shares.
func GenerateCompany(env Environment, parameters ledger.Parameters, id ledger.CompanyID, name string) (*Company, error) {
	tlsAuthority, err := transport.NewAuthority(env.Random, name, env.Now)
	if err != nil {
		return nil, err
	}
	authoritySeed, authorityKey, err := crypto.GenerateSigningKey(env.Random)
	if err != nil {
		return nil, fmt.Errorf("generate authority key of %q: %w", name, err)
	}
	company := &Company{
		Parameters:    parameters,
		Manifest:      &wire.Company{Id: uint32(id), Name: name, TlsAuthority: tlsAuthority.Certificate, AuthorityKey: authorityKey},
		TLSAuthority:  tlsAuthority,
		AuthoritySeed: authoritySeed,
	}
	for shard := range parameters.ShardCount {
		if err := company.generateCluster(env.Random); err != nil {
			return nil, fmt.Errorf("generate keys of shard %d of %q: %w", shard, name, err)
		}
	}
	return company, nil
}

// GetID returns the company's ID.
func (c *Company) GetID() ledger.CompanyID { return ledger.CompanyID(c.Manifest.Id) }

func (c *Company) generateCluster(random io.Reader) error {
	threshold, err := crypto.GenerateThresholdKeys(random, c.Parameters.ExecutorFaults+1, c.Parameters.ExecutorCount())
	if err != nil {
		return err
	}
	keys := &wire.ClusterKeys{ReleaseKey: threshold.GroupKey, ShareKeys: threshold.ShareKeys}
	secrets := ClusterSecrets{ReleaseShares: threshold.Shares}
	for range c.Parameters.OrdererCount() {
		seed, publicKey, err := crypto.GenerateSigningKey(random)
		if err != nil {
			return err
		}
		secrets.OrdererSeeds, keys.OrdererKeys = append(secrets.OrdererSeeds, seed), append(keys.OrdererKeys, publicKey)
	}
	c.Manifest.Clusters, c.Clusters = append(c.Manifest.Clusters, keys), append(c.Clusters, secrets)
	return nil
}
