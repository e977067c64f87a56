package local_test

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/genesis"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/specfile"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
)

// newSmallSpec returns two companies with one node per tier and cluster.
func newSmallSpec(shardCount int) provision.Spec {
	spec := provision.Spec{
		ShardCount:  shardCount,
		Companies:   []string{"a", "b"},
		Collections: []provision.Collection{{Name: "all", Members: []string{"a", "b"}}},
	}
	spec.AddPrivateCollections()
	return spec
}

func newCountingSource(recordCount, partCount int) genesis.Source {
	return genesis.Source{RecordCount: int64(recordCount), PartCount: partCount, ReadPart: func(part int, add func(key, value []byte) error) error {
		var key []byte
		for index := part; index < recordCount; index += partCount {
			key = append(strconv.AppendInt(append(key[:0], "balance/{"...), int64(index), 10), '}')
			if err := add(key, []byte("1000")); err != nil {
				return err
			}
		}
		return nil
	}}
}

func TestPrepareInstallsSignedGenesisOnEveryExecutor(t *testing.T) {
	const recordCount = 30_000
	options := local.Options{ClientsPerCompany: 3, Sources: map[string]genesis.Source{"all": newCountingSource(recordCount, 3)}}
	deployment, err := local.Prepare(t.Context(), t.TempDir(), newSmallSpec(2), options)
	require.NoError(t, err)
	storedCount := 0
	for _, node := range deployment.Nodes {
		if node.ID.Role() == ledger.RoleExecutor {
			storedCount += verifyExecutorStore(t, node)
		}
	}
	if storedCount != 2*recordCount {
		t.Errorf("the executors of two companies hold %d records, expected %d", storedCount, 2*recordCount)
	}
	_, err = config.LoadClientProfile(deployment.GetClientProfilePath("b", 2))
	require.NoError(t, err)
}

// verifyExecutorStore checks each genesis against its descriptor, and returns the record count.
func verifyExecutorStore(t *testing.T, node local.Node) (recordCount int) {
	nodeConfig, err := config.LoadNodeConfig(node.GetConfigPath())
	require.NoError(t, err)
	directory, err := ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())
	require.NoError(t, err)
	backend, err := pebblekv.Open(nodeConfig.DataDirectory, pebblekv.RecordOptions())
	require.NoError(t, err)
	store, shard := records.NewStore(backend), node.ID.Cluster().Shard
	for _, secret := range nodeConfig.CollectionSecrets {
		key, err := keyring.LoadKey(nodeConfig, ledger.CollectionID(secret.Collection), 0)
		require.NoError(t, err)
		root, _, err := store.GetGenesisRoot(secret.Collection)
		require.NoError(t, errors.Join(err, store.VerifyGenesis(secret.Collection)))
		collection := directory.FindCollection(ledger.CollectionID(secret.Collection))
		if key.ComputeMAC("genesis", root[:]) != ledger.Hash(collection.GenesisMACs[shard]) {
			t.Errorf("%s: the genesis of %s does not match its descriptor", node.Name, collection.Name)
		}
		require.NoError(t, store.ScanRecords(secret.Collection, records.NamespaceUser, nil, nil, 0, func(key []byte, value records.Value) bool {
			recordCount++
			return ledger.ComputeShard(key, directory.ShardCount) == shard && string(value.Data) == "1000"
		}))
	}
	require.NoError(t, backend.Close())
	return recordCount
}

func TestFailedPrepareLeavesNothing(t *testing.T) {
	directory := t.TempDir()
	duplicates := genesis.Source{PartCount: 2, ReadPart: func(_ int, add func(key, value []byte) error) error { return add([]byte("key"), nil) }}
	_, err := local.Prepare(t.Context(), directory, newSmallSpec(1), local.Options{Sources: map[string]genesis.Source{"a": duplicates}})
	if entries, _ := os.ReadDir(directory); !errors.Is(err, records.ErrDuplicateKey) || len(entries) != 0 {
		t.Errorf("Prepare returned %v and left %d entries, expected a duplicate key and none", err, len(entries))
	}
}

func TestPrepareKeepsExistingDeployment(t *testing.T) {
	deployment := prepareSmallDeployment(t)
	_, err := local.Prepare(t.Context(), deployment.Directory, newSmallSpec(1), local.Options{})
	if err == nil || !strings.Contains(err.Error(), "already exists") {
		t.Errorf("second Prepare returned %v", err)
	}
	reopened, err := local.Open(deployment.Directory)
	require.NoError(t, err)
	_, err = config.LoadNodeConfig(reopened.Nodes[len(deployment.Nodes)-1].GetConfigPath())
	require.NoError(t, err)
}

func TestExampleSpecMatchesExampleFile(t *testing.T) {
	spec, err := specfile.Load("../../../examples/consortium.yaml")
	require.NoError(t, err)
	if !spec.IsEquivalent(local.NewExampleSpec()) || spec.IsEquivalent(newSmallSpec(2)) {
		t.Errorf("file describes %+v, expected %+v", spec, local.NewExampleSpec())
	}
}

// BenchmarkPrepare provisions 8 companies on 4 shards with 60 collections.
func BenchmarkPrepare(b *testing.B) {
	spec := provision.Spec{ShardCount: 4, OrdererFaults: 1, ExecutorFaults: 1, FilterFaults: 1, Companies: strings.Fields("a b c d e f g h")}
	for memberSet := 255; len(spec.Collections) < 52; memberSet -= 4 {
		collection := provision.Collection{Name: fmt.Sprint("shared", memberSet)}
		for index, company := range spec.Companies {
			if memberSet>>index&1 == 1 {
				collection.Members = append(collection.Members, company)
			}
		}
		spec.Collections = append(spec.Collections, collection)
	}
	spec.AddPrivateCollections()
	options := local.Options{ClientsPerCompany: 250, Sources: map[string]genesis.Source{}}
	for _, collection := range spec.Collections {
		options.Sources[collection.Name] = newCountingSource(20_000_000/len(spec.Collections), 4)
	}
	for b.Loop() {
		_, err := local.Prepare(b.Context(), b.TempDir(), spec, options)
		require.NoError(b, err)
	}
}

type silentProgress struct{}

func (silentProgress) AddRead(int64)  {}
func (silentProgress) FinishReading() {}

func TestPreparedCollectionAcceptsOnlyTheImportOfItsOwnRecords(t *testing.T) {
	options := local.Options{Sources: map[string]genesis.Source{"all": newCountingSource(3, 1)}}
	deployment := require.Value(local.Prepare(t.Context(), t.TempDir(), newSmallSpec(2), options))
	directory := require.Value(company.Open(deployment.GetCompanyDirectory("a")))
	defer directory.Close()
	for _, test := range []struct {
		collection  string
		recordCount int
		isAccepted  bool
	}{{"a", 3, false}, {"all", 4, false}, {"all", 3, true}} {
		_, _, err := directory.ImportRecords(t.Context(), test.collection, newCountingSource(test.recordCount, 1), silentProgress{})
		if (err == nil) != test.isAccepted || err != nil && !strings.Contains(err.Error(), "already signed") {
			t.Errorf("the import of %d records into %s has the error %v", test.recordCount, test.collection, err)
		}
	}
}
