package local

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/genesis"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Limits of a local deployment.
const (
	MaxNodeCount         = 4096
	MaxClientsPerCompany = 100_000
)

// writerCount is the number of nodes or clients written at once. They mostly wait for fsync.
const writerCount = 64

// Options are the optional inputs of Prepare.
type Options struct {
	// ClientsPerCompany is the number of unscoped client profiles. Zero means one.
	ClientsPerCompany int
	// RestrictedClients holds more profiles, by company name. Their indexes follow the unscoped ones.
	RestrictedClients map[string][]provision.ClientSpec
	// Sources holds initial records, by collection name. Other collections start empty.
	Sources    map[string]genesis.Source
	OnProgress ProgressFunc

	// consortiumID is that of an existing consortium, or nil. If it is set, the companies know no peer.
	consortiumID []byte
}

// Prepare provisions spec into directory, which it creates if necessary and which
// must not hold a deployment. If it fails, it removes what it wrote.
func Prepare(ctx context.Context, directory string, spec provision.Spec, options Options) (*Deployment, error) {
	if err := validateInputs(spec, options); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	p := &preparation{
		deployment: newDeployment(directory, spec),
		spec:       spec,
		options:    options,
		clientKeys: map[string][][]byte{},
		env:        provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: crypto.NewSuite()},
	}
	if err = p.createDirectories(); err == nil {
		err = p.writeDeployment(ctx)
	}
	if err != nil {
		for _, path := range p.createdPaths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return nil, err
	}
	return p.deployment, nil
}

func validateInputs(spec provision.Spec, options Options) error {
	if err := spec.Validate(); err != nil {
		return err
	}
	if nodeCount := len(spec.Companies) * len(spec.GetParameters(nil).ListCompanyNodes(1)); nodeCount > MaxNodeCount {
		return fmt.Errorf("the consortium has %d nodes, but one machine runs at most %d", nodeCount, MaxNodeCount)
	}
	if options.ClientsPerCompany < 0 || options.ClientsPerCompany > MaxClientsPerCompany {
		return fmt.Errorf("%d clients per company, expected at most %d", options.ClientsPerCompany, MaxClientsPerCompany)
	}
	for name := range options.Sources {
		if !slices.ContainsFunc(spec.Collections, func(c provision.Collection) bool { return c.Name == name }) {
			return fmt.Errorf("records were given for unknown collection %q", name)
		}
	}
	return nil
}

// preparation is the state of one Prepare call.
type preparation struct {
	deployment   *Deployment
	spec         provision.Spec
	options      Options
	env          provision.Environment
	createdPaths []string
	addresses    map[ledger.NodeID]string

	clientKeysMutex sync.Mutex
	// clientKeys has the public keys of the written profiles, by company.
	clientKeys map[string][][]byte
}

// createDirectories also excludes a concurrent Prepare, since only one Mkdir succeeds.
func (p *preparation) createDirectories() error {
	if err := os.MkdirAll(p.deployment.Directory, 0o700); err != nil {
		return fmt.Errorf("create the deployment directory: %w", err)
	}
	for _, name := range []string{nodesDirectoryName, clientsDirectoryName, companiesDirectoryName} {
		path := filepath.Join(p.deployment.Directory, name)
		if err := os.Mkdir(path, 0o700); errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s already exists; choose another directory, or stop that deployment and delete it", path)
		} else if err != nil {
			return fmt.Errorf("create the deployment directory: %w", err)
		}
		p.createdPaths = append(p.createdPaths, path)
	}
	return nil
}

func (p *preparation) writeDeployment(ctx context.Context) error {
	consortiumID, err := provision.GenerateConsortiumID(p.env.Random)
	if err != nil {
		return err
	}
	if p.options.consortiumID != nil {
		consortiumID = p.options.consortiumID
	}
	parameters := p.spec.GetParameters(consortiumID)
	genesisDirectory := filepath.Join(p.deployment.Directory, nodesDirectoryName, ".genesis")
	artifacts, err := buildGenesis(ctx, genesisDirectory, p.spec, parameters, p.options)
	if err != nil {
		return err
	}
	roots := map[string][]ledger.Hash{}
	for _, collection := range p.spec.Collections {
		for _, artifact := range artifacts[parameters.ComputeCollectionID(collection.Name)] {
			roots[collection.Name] = append(roots[collection.Name], artifact.Root)
		}
	}
	if err := p.assignAddresses(ctx); err != nil {
		return err
	}
	consortium, err := provision.ProvisionConsortium(p.env, p.spec,
		provision.Options{ConsortiumID: consortiumID, GenesisRoots: roots, GetAddress: p.getAddress})
	if err != nil {
		return err
	}
	if err := p.runStage(ctx, "Writing nodes", len(consortium.Nodes), func(index int) error {
		node := p.deployment.Nodes[index]
		if err := company.GenerateUpdateSecret(p.env.Random, consortium.Nodes[index]); err != nil {
			return err
		}
		consortium.Nodes[index].SigningSeed = envelope.GetSeed(consortium.Nodes[index])
		return p.writeNode(node, consortium.Nodes[index], consortium.GetMember(node.ID.Cluster().Company).Directory, artifacts)
	}); err != nil {
		return err
	}
	companyCount := len(consortium.Members)
	if err := p.runStage(ctx, "Writing clients", companyCount*cmp.Or(p.options.ClientsPerCompany, 1), func(index int) error {
		member := consortium.Members[index%companyCount]
		return p.writeClient(member, index/companyCount, provision.ClientSpec{
			Name: member.Manifest.Name + "/" + strconv.Itoa(index/companyCount), AdministersContracts: index < companyCount,
		})
	}); err != nil {
		return err
	}
	for _, member := range consortium.Members {
		for index, client := range p.options.RestrictedClients[member.Manifest.Name] {
			if err := p.writeClient(member, cmp.Or(p.options.ClientsPerCompany, 1)+index, client); err != nil {
				return err
			}
		}
	}
	if err := company.SaveConsortium(filepath.Join(p.deployment.Directory, companiesDirectoryName), p.spec, consortium, p.getAddress, p.options.consortiumID == nil); err != nil {
		return err
	}
	for name, keys := range p.clientKeys {
		if err := company.SaveUnlistedClientKeys(p.deployment.GetCompanyDirectory(name), keys); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(genesisDirectory); err != nil {
		return err
	}
	return p.deployment.saveManifest()
}

func (p *preparation) assignAddresses(ctx context.Context) error {
	addresses, err := AllocateAddresses(ctx, len(p.deployment.Nodes))
	p.addresses = make(map[ledger.NodeID]string, len(addresses))
	for index, address := range addresses {
		p.addresses[p.deployment.Nodes[index].ID] = address
	}
	return err
}

func (p *preparation) getAddress(_, to ledger.NodeID) string { return p.addresses[to] }

// runStage calls write concurrently for each index below count.
func (p *preparation) runStage(ctx context.Context, stage string, count int, write func(index int) error) error {
	counter := startStage(p.options.OnProgress, stage, int64(count))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(writerCount)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			defer counter.addDone(1)
			return write(index)
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func (p *preparation) writeNode(node Node, nodeConfig *wire.NodeConfig, directory *ledger.Directory, artifacts genesisArtifacts) error {
	nodeConfig.NodesOnMachine, nodeConfig.DevelopmentMode = uint32(len(p.deployment.Nodes)), true
	if err := config.SaveNodeConfig(node.GetConfigPath(), nodeConfig); err != nil {
		return err
	}
	if err := initializeDataDirectory(node, nodeConfig, directory, artifacts); err != nil {
		return fmt.Errorf("initialize the store of %s: %w", node.Name, err)
	}
	return nil
}

func (p *preparation) writeClient(member *provision.Member, index int, client provision.ClientSpec) error {
	profile, err := member.BuildClientProfile(p.env, client, p.getAddress)
	if err != nil {
		return err
	}
	publicKey, err := crypto.DerivePublicKey(profile.SigningSeed)
	if err != nil {
		return err
	}
	p.clientKeysMutex.Lock()
	p.clientKeys[member.Manifest.Name] = append(p.clientKeys[member.Manifest.Name], publicKey)
	p.clientKeysMutex.Unlock()
	return config.SaveClientProfile(p.deployment.GetClientProfilePath(member.Manifest.Name, index), profile)
}
