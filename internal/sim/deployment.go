package sim

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/orderer"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// The genesis of every collection is RecordCount balances of InitialBalance.
const (
	RecordCount    = 16
	InitialBalance = 20
)

// ClientsPerCompany is the number of clients of each company.
const ClientsPerCompany = 2

// deployment is a provisioned topology. It is immutable, and shared by concurrent worlds.
type deployment struct {
	consortium *provision.Consortium
	workload   *workload.Workload
	// identities is indexed by company and client.
	identities [][]*submission.Identity
	// initialStores is aligned with consortium.Nodes, and nil for a filter.
	initialStores []*memorykv.Store
}

// deployments maps a topology and a suite to a func() (*deployment, error).
var deployments sync.Map

func getDeployment(topology Topology, options Options) (*deployment, error) {
	if options.Suite != nil {
		return buildDeployment(topology, options.Suite)
	}
	build, _ := deployments.LoadOrStore(fmt.Sprint(topology, options.UsesRealCrypto), sync.OnceValues(func() (*deployment, error) {
		if options.UsesRealCrypto {
			return buildDeployment(topology, crypto.NewSuite())
		}
		return buildDeployment(topology, fastcrypto.NewSuite())
	}))
	return build.(func() (*deployment, error))()
}

func getUnusedAddress(_, _ ledger.NodeID) string { return "" }

func buildDeployment(topology Topology, suite crypto.Suite) (*deployment, error) {
	env := provision.Environment{Random: rand.NewChaCha8(sha256.Sum256([]byte(topology.String()))), Now: simnet.StartTime, Suite: suite}
	genesis := listGenesisRecords(topology.ShardCount)
	roots := make([]ledger.Hash, len(genesis))
	var err error
	for shard := range genesis {
		if roots[shard], err = records.ComputeGenesisRoot(genesis[shard]); err != nil {
			return nil, err
		}
	}
	d := &deployment{workload: &workload.Workload{ShardCount: topology.ShardCount, InitialBalance: InitialBalance, Companies: topology.Companies}}
	options := provision.Options{
		GenesisRoots: map[string][]ledger.Hash{}, GetAddress: getUnusedAddress, LateCollections: topology.LateCollections, Format: topology.Format,
	}
	for _, collection := range topology.Collections {
		options.GenesisRoots[collection.Name] = roots
		d.workload.Collections = append(d.workload.Collections,
			workload.Collection{Name: collection.Name, Members: collection.Members, RecordCount: RecordCount})
	}
	if d.consortium, err = provision.ProvisionConsortium(env, topology.Spec, options); err != nil {
		return nil, err
	}
	for _, member := range d.consortium.Members {
		identities, err := buildIdentities(env, member)
		if err != nil {
			return nil, err
		}
		d.identities = append(d.identities, identities)
	}
	for _, config := range d.consortium.Nodes {
		cluster := ledger.NodeID(config.Node).Cluster()
		store, err := buildInitialStore(config, d.consortium.GetMember(cluster.Company).Directory, genesis[cluster.Shard])
		if err != nil {
			return nil, err
		}
		config.Peers, config.Tls = nil, nil // Unused, and most of the cache's memory.
		d.initialStores = append(d.initialStores, store)
	}
	return d, nil
}

// listGenesisRecords returns a collection's genesis, by shard.
func listGenesisRecords(shardCount int) [][]records.GenesisRecord {
	genesis := make([][]records.GenesisRecord, shardCount)
	for index := range uint64(RecordCount) {
		shard := workload.ComputeShard(index, shardCount)
		genesis[shard] = append(genesis[shard], records.GenesisRecord{
			Namespace: records.NamespaceUser, Key: workload.NewBalanceKey(index).AppendTo(nil), Value: []byte(strconv.Itoa(InitialBalance)),
		})
	}
	return genesis
}

func buildIdentities(env provision.Environment, member *provision.Member) ([]*submission.Identity, error) {
	identities := make([]*submission.Identity, ClientsPerCompany)
	for index := range identities {
		profile, err := member.BuildClientProfile(env, provision.ClientSpec{Name: fmt.Sprintf("client%d", index), AdministersContracts: index == 0}, getUnusedAddress)
		if err != nil {
			return nil, err
		}
		if identities[index], err = submission.NewIdentity(env.Suite, profile.SigningSeed, profile.Credentials); err != nil {
			return nil, err
		}
	}
	return identities, nil
}

func buildInitialStore(config *wire.NodeConfig, directory *ledger.Directory, genesis []records.GenesisRecord) (*memorykv.Store, error) {
	store := memorykv.New()
	switch ledger.NodeID(config.Node).Role() {
	case ledger.RoleOrderer:
		return store, orderer.InitializeStore(store, directory)
	case ledger.RoleExecutor:
		for _, collection := range directory.Collections {
			if _, err := records.NewStore(store).InstallGenesisRecords(uint64(collection.ID), genesis); err != nil {
				return nil, err
			}
		}
		return store, nil
	default:
		return nil, nil
	}
}
