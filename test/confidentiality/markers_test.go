package confidentiality

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

const shardCount = 2

func TestMain(m *testing.M) { harness.Main(m) }

// markedCollection is a collection whose keys, values, results and idempotency keys contain marker.
type markedCollection struct {
	workload.Collection
	id     ledger.CollectionID
	marker string
}

// consortium is two rival makers and their supplier.
type consortium struct {
	*harness.Deployment
	t                *testing.T
	collections      []*markedCollection
	clients          map[string]*client.Client
	transactionCount int
}

func startConsortium(t *testing.T) *consortium {
	w := harness.NewWorkload(harness.Topology{
		Companies: []string{"maker-a", "maker-b", "supplier"}, ShardCount: shardCount,
		SharedCollections: [][]string{{"maker-a", "supplier"}, {"maker-b", "supplier"}, {"maker-a", "maker-b", "supplier"}},
	})
	// No name may be part of another one, or of a company's.
	w.Phases = nil
	for index := range w.Collections {
		w.Collections[index].Name, w.Collections[index].RecordCount = fmt.Sprintf("c%d-secret-c%d", index, index), 16
	}
	c := &consortium{t: t, clients: map[string]*client.Client{}}
	c.Deployment = harness.Prepare(t, w, func(spec *provision.Spec) { spec.CheckpointBytes = 4 << 10 })
	c.StartOptions.Executable = harness.BuildExecutable(t, "pinegate.example/cordon/test/confidentiality/recordingnode")
	c.StartNodes(c.Nodes...)
	for _, company := range w.Companies {
		opened, err := client.Open(c.GetClientProfilePath(company, 0))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		c.clients[company] = opened
	}
	parameters, err := ledger.ParseParameters(c.loadProfile("supplier").Directory.Parameters)
	require.NoError(t, err)
	for _, collection := range w.Collections {
		c.collections = append(c.collections, &markedCollection{collection, parameters.ComputeCollectionID(collection.Name), rand.Text()})
	}
	return c
}

func (c *consortium) loadProfile(company string) *wire.ClientProfile {
	profile, err := config.LoadClientProfile(c.GetClientProfilePath(company, 0))
	require.NoError(c.t, err)
	return profile
}

func (m *markedCollection) getKey(shard int) string {
	for index := 0; ; index++ {
		if key := fmt.Sprint(m.marker, index); ledger.ComputeShard([]byte(key), shardCount) == shard {
			return key
		}
	}
}

func (c *consortium) submit(company string, target *markedCollection, operations ...client.Operation) (*client.Receipt, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), harness.Timeout)
	defer cancel()
	c.transactionCount++
	return c.clients[company].Submit(ctx, client.Transaction{
		Collection: target.Name, Operations: operations, IdempotencyKey: fmt.Sprint(target.marker, c.transactionCount),
	})
}

// plantMarkers makes each member of each collection write, read across shards, and fail a condition.
func (c *consortium) plantMarkers() {
	for _, target := range c.collections {
		value := bytes.Repeat([]byte(target.marker), 64)
		for _, company := range target.Members {
			for shard := range shardCount {
				key, otherKey := target.getKey(shard), target.getKey(1-shard)
				receipt, err := c.submit(company, target, client.Put(key, value), client.Get(key), client.Get(otherKey))
				if require.NoError(c.t, err); receipt.Status != client.StatusApplied || !bytes.Equal(receipt.Values[0].Data, value) {
					c.t.Fatalf("transaction %s did not return the marker", receipt.ID)
				}
			}
			receipt, err := c.submit(company, target, client.RequireEquals(target.getKey(0), []byte(target.marker)))
			if require.NoError(c.t, err); receipt.Reason != client.ReasonConditionFailed {
				c.t.Fatalf("transaction %s has reason %q, expected a failed condition", receipt.ID, receipt.Reason)
			}
		}
	}
}

// readAcrossCollections makes each company read each of its collections from each other one.
// A read of a collection that is no dependency is an application's mistake, and must leak nothing.
func (c *consortium) readAcrossCollections() {
	for _, target := range c.collections {
		for _, source := range c.collections {
			for _, company := range target.Members {
				if source == target || !slices.Contains(source.Members, company) {
					continue
				}
				key := source.getKey(0)
				receipt, err := c.submit(company, target, client.Copy(source.Name, key, key), client.RequireEquals(key, []byte(source.marker)).From(source.Name))
				if target.DependsOn(&source.Collection) {
					require.NoError(c.t, err)
				} else if !errors.Is(err, client.ErrNotADependency) {
					c.t.Errorf("a read of %s from %s returned %v and %v, expected %v", source.Name, target.Name, receipt, err, client.ErrNotADependency)
				}
			}
		}
	}
}

func TestMarkersStayWithMembersExecutors(t *testing.T) {
	c := startConsortium(t)
	c.plantMarkers()
	c.plantMarkers()

	// Every cluster restarts an orderer and a filter, and an executor with an empty disk.
	var restarted, emptied []local.Node
	for _, cluster := range c.ListClusters() {
		emptied = append(emptied, c.GetNode(cluster.Executor(0)))
		restarted = append(restarted, c.GetNode(cluster.Executor(0)), c.GetNode(cluster.Orderer(0)), c.GetNode(cluster.Filter(cluster.Shard, 0)))
	}
	c.KillNodes(restarted...)
	for _, n := range emptied {
		require.NoError(t, os.Rename(n.GetDataDirectory(), n.GetDataDirectory()+".old"))
		require.NoError(t, os.Mkdir(n.GetDataDirectory(), 0o700))
	}
	c.readAcrossCollections()
	c.StartNodes(restarted...)
	c.plantMarkers()
	c.WaitForConvergence()

	collected := collectEvidence(t, c.Deployment)
	for _, n := range emptied {
		isState := func(m *wire.Message) bool {
			return m.GetExecutor().GetRecordPage() != nil || len(m.Fetch.GetData()) > 0
		}
		if !slices.ContainsFunc(collected[n.Name].listMessages(), isState) {
			t.Errorf("%s took part in no state transfer", n.Name)
		}
	}
	for _, collection := range c.collections {
		c.checkCollection(collection, collected)
	}
}

func (c *consortium) checkCollection(collection *markedCollection, collected map[string]evidence) {
	markers, names, ids := listEncodings([]byte(collection.marker)), listEncodings([]byte(collection.Name)), listIDEncodings(collection.id)
	var requests, replies [][]byte
	for _, e := range collected {
		nodeRequests, nodeReplies := e.listCiphertexts(c.t, collection.id)
		requests, replies = append(requests, nodeRequests...), append(replies, nodeReplies...)
	}
	requireAbsent := func(holder string, e evidence, description string, patterns ...[][]byte) {
		if sources := e.findSources(slices.Concat(patterns...)); len(sources) > 0 {
			c.t.Errorf("%s holds %s of %s in %q", holder, description, collection.Name, sources)
		}
	}
	requirePresent := func(n local.Node, source, description string, patterns [][]byte) {
		if !slices.Contains(collected[n.Name].findSources(patterns), source) {
			c.t.Errorf("control: %s lacks %s of %s in its %s", n.Name, description, collection.Name, source)
		}
	}
	for _, n := range c.Nodes {
		e := collected[n.Name]
		if !slices.Contains(collection.Members, n.Company) {
			requireAbsent(n.Name, e, "the marker", markers)
			requireAbsent(n.Name, e, "a ciphertext", requests, replies)
			requireAbsent(n.Name, e, "the name or ID", names, ids)
			continue
		}
		requirePresent(n, sourceConfig, "the name", names)
		requirePresent(n, sourceStatus, "the name", names)
		requirePresent(n, sourceMessages, "the ID", ids)
		// A node gets a bundle's body only while a client behind it waits, which one node of each tier must have seen.
		if !slices.ContainsFunc(c.Nodes, func(peer local.Node) bool {
			isSameTier := peer.ID.Cluster() == n.ID.Cluster() && peer.ID.Role() == n.ID.Role() && peer.ID.Row() == n.ID.Row()
			return isSameTier && slices.Contains(collected[peer.Name].findSources(replies), sourceMessages)
		}) {
			c.t.Errorf("control: the tier of %s lacks a reply's ciphertext of %s in its messages", n.Name, collection.Name)
		}
		if n.ID.Role() == ledger.RoleExecutor {
			requirePresent(n, sourceStore, "the marker", markers)
			requirePresent(n, sourceDecrypted, "the marker", markers)
			requireAbsent(n.Name, evidence{"log": []byte(c.ReadLog(n)), sourceStatus: e[sourceStatus]}, "the marker", markers)
			continue
		}
		requireAbsent(n.Name, e, "the marker", markers)
		if n.ID.Role() == ledger.RoleOrderer {
			requirePresent(n, sourceStore, "a request's ciphertext", requests)
		}
	}
	for company := range c.clients {
		if !slices.Contains(collection.Members, company) {
			requireAbsent(company, evidence{"client profile": wire.Encode(c.loadProfile(company))}, "the name or ID", names, ids)
		}
	}
}
