package provision_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

const makerA, makerB, supplier ledger.CompanyID = 1, 2, 3

func newEnvironment() provision.Environment {
	return provision.Environment{Random: rand.NewChaCha8([32]byte{}), Now: time.Unix(1_800_000_000, 0), Suite: crypto.NewSuite()}
}

func getAddress(_, to ledger.NodeID) string { return fmt.Sprintf("%s:1", to) }

// provisionRivals returns two makers that share a supplier, and no collection with each other.
func provisionRivals(t *testing.T) *provision.Consortium {
	t.Helper()
	spec := provision.Spec{
		ShardCount: 2, OrdererFaults: 1, ExecutorFaults: 1, FilterFaults: 1,
		Companies: []string{"maker-a", "maker-b", "supplier"},
		Collections: []provision.Collection{
			{Name: "orders-a", Members: []string{"supplier", "maker-a"}},
			{Name: "orders-b", Members: []string{"maker-b", "supplier"}},
		},
	}
	spec.AddPrivateCollections()
	consortium, err := provision.ProvisionConsortium(newEnvironment(), spec, provision.Options{GetAddress: getAddress})
	require.NoError(t, err)
	return consortium
}

func containsBytes(t *testing.T, message proto.Message, pattern []byte) bool {
	t.Helper()
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return bytes.Contains(encoded, pattern)
}

func TestMakerFilesRevealNothingAboutRival(t *testing.T) {
	consortium := provisionRivals(t)
	hiddenID := binary.LittleEndian.AppendUint64(nil, uint64(consortium.Parameters.ComputeCollectionID("orders-b")))
	for company, isExpected := range map[ledger.CompanyID]bool{makerA: false, supplier: true} {
		profile, err := consortium.GetMember(company).BuildClientProfile(newEnvironment(), provision.ClientSpec{Name: "0"}, getAddress)
		require.NoError(t, err)
		files := []proto.Message{profile}
		for _, nodeConfig := range consortium.Nodes {
			if ledger.NodeID(nodeConfig.Node).Cluster().Company == company {
				files = append(files, nodeConfig)
			}
		}
		for index, file := range files {
			for _, pattern := range [][]byte{[]byte("orders-b"), []byte("maker-b"), hiddenID} {
				if containsBytes(t, file, pattern) != isExpected {
					t.Errorf("file %d of company %d: expected contains(%q) = %t", index, company, pattern, isExpected)
				}
			}
		}
	}
}

func TestOnlyMemberExecutorsHoldCollectionSecrets(t *testing.T) {
	consortium := provisionRivals(t)
	for _, holder := range consortium.Nodes {
		owner := consortium.GetMember(ledger.NodeID(holder.Node).Cluster().Company)
		for _, secret := range holder.CollectionSecrets {
			collection := owner.Directory.FindCollection(ledger.CollectionID(secret.Collection))
			wholeSecret := owner.GetAgreement(collection.ID).Secret
			// Clamping changes the first and the last byte.
			privateKey := require.Value(seal.NewCollectionKey(wholeSecret)).GetPrivateKey()[1:31]
			for _, nodeConfig := range consortium.Nodes {
				node := ledger.NodeID(nodeConfig.Node)
				if containsBytes(t, nodeConfig, wholeSecret) || containsBytes(t, nodeConfig, privateKey) {
					t.Fatalf("%s holds the whole key of %s", node, collection.Name)
				}
				if containsBytes(t, nodeConfig, secret.Share.Scalar) != (nodeConfig == holder) {
					t.Fatalf("%s holds the share of %s that %s has", node, collection.Name, ledger.NodeID(holder.Node))
				}
				isExpected := node.Role() == ledger.RoleExecutor && collection.HasMember(node.Cluster().Company)
				if containsBytes(t, nodeConfig, secret.Share.MacKey) != isExpected {
					t.Fatalf("%s: expected contains(MAC key of %s) = %t", node, collection.Name, isExpected)
				}
			}
		}
	}
}

func TestNodeConfigHoldsOnlyWhatItsRoleNeeds(t *testing.T) {
	consortium := provisionRivals(t)
	for _, nodeConfig := range consortium.Nodes {
		node := ledger.NodeID(nodeConfig.Node)
		isOrderer, isExecutor := node.Role() == ledger.RoleOrderer, node.Role() == ledger.RoleExecutor
		if (nodeConfig.SigningSeed != nil) != isOrderer || (nodeConfig.ReleaseShare != nil) != isExecutor ||
			(nodeConfig.CollectionSecrets != nil) != isExecutor {
			t.Errorf("%s has the secrets of another role", node)
		}
		_, err := ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())
		require.NoError(t, err)
		for _, company := range nodeConfig.Directory.Companies {
			if isExpected := isOrderer || ledger.CompanyID(company.Id) == node.Cluster().Company; (company.Clusters != nil) != isExpected {
				t.Errorf("%s: expected cluster keys of %s = %t", node, company.Name, isExpected)
			}
		}
		for _, other := range consortium.Nodes {
			peer := ledger.NodeID(other.Node)
			areRivals := node.Cluster().Company*peer.Cluster().Company == makerA*makerB
			isListed := slices.ContainsFunc(nodeConfig.Peers, func(e *wire.Endpoint) bool { return e.Node == other.Node })
			if isExpected := consortium.Parameters.IsPathAllowed(node, peer) && !areRivals; isListed != isExpected {
				t.Errorf("%s: expected peer %s = %t", node, peer, isExpected)
			}
		}
	}
}

func TestScopedProfileNamesOnlyItsCollection(t *testing.T) {
	member := provisionRivals(t).GetMember(supplier)
	client := provision.ClientSpec{Name: "portal", Scopes: []provision.Scope{{Collection: "orders-a"}}}
	profile, err := member.BuildClientProfile(newEnvironment(), client, getAddress)
	require.NoError(t, err)
	directory, err := ledger.NewDirectory(profile.Directory, crypto.NewSuite())
	require.NoError(t, err)
	if len(directory.Collections) != 1 || directory.FindCompany(makerB) != nil {
		t.Errorf("directory has %d collections and %d companies, expected 1 and 2", len(directory.Collections), len(directory.Companies))
	}
	client.Scopes[0].ReadableDependencies = []string{"orders-b"}
	if _, err := member.BuildClientProfile(newEnvironment(), client, getAddress); err == nil {
		t.Error("a scope with a collection that is not a dependency was accepted")
	}
	client.Scopes, client.Readable = []provision.Scope{{Collection: "orders-a"}, {Collection: "orders-b"}}, []string{"orders-a:lot/"}
	if _, err := member.BuildClientProfile(newEnvironment(), client, getAddress); err == nil || !strings.Contains(err.Error(), `no prefix is in "orders-b"`) {
		t.Errorf("a scope without a prefix gave the error %v", err)
	}
}

func TestSeatsAreSpreadEvenly(t *testing.T) {
	company := &provision.Company{Parameters: ledger.Parameters{ShardCount: 4}}
	var collections []provision.Collection
	for index, memberCount := range []int{2, 2, 8, 2, 3, 2, 1, 3, 2, 2} {
		collections = append(collections, provision.Collection{Name: fmt.Sprint(index), Members: make([]string, memberCount)})
	}
	seats, err := company.AssignSeats(newEnvironment(), collections)
	require.NoError(t, err)
	seatCounts := make([]int, 4)
	for _, shard := range seats {
		seatCounts[shard]++
	}
	costliest := []int{seats["2"], seats["4"], seats["6"], seats["7"]}
	if slices.Sort(costliest); slices.Max(seatCounts)-slices.Min(seatCounts) > 1 || !slices.Equal(costliest, []int{0, 1, 2, 3}) {
		t.Errorf("seat counts are %v and the costliest collections are on shards %v", seatCounts, costliest)
	}
}

func TestMemberSignsOnlyExpectedTerms(t *testing.T) {
	consortium, env := provisionRivals(t), newEnvironment()
	terms := provision.Terms{Name: "new", Committee: []*wire.Seat{{Company: uint32(makerA)}, {Company: uint32(makerB)}}, GenesisRoots: make([]ledger.Hash, 2)}
	proposal, err := consortium.GetMember(makerA).ProposeCollection(env, terms)
	require.NoError(t, err)
	_, err = consortium.GetMember(makerB).SignProposal(env, terms, proposal)
	require.NoError(t, err)
	if _, err := consortium.GetMember(supplier).SignProposal(env, terms, proposal); err == nil {
		t.Error("a non-member signed")
	}
	terms.GenesisRoots[1][0]++
	if _, err := consortium.GetMember(makerB).SignProposal(env, terms, proposal); err == nil {
		t.Error("a member signed another genesis")
	}
}

func TestProvisioningIsDeterministic(t *testing.T) {
	isEqual := func(a, b *wire.NodeConfig) bool { return proto.Equal(a, b) }
	if !slices.EqualFunc(provisionRivals(t).Nodes, provisionRivals(t).Nodes, isEqual) {
		t.Error("equal environments gave different configurations")
	}
}
