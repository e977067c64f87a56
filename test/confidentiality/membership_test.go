package confidentiality

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// One maker takes the other's place in its collection with the supplier.
func TestAddedMemberGetsNoHistoryAndRemovedMemberNothingNew(t *testing.T) {
	c := startConsortium(t)
	target := c.collections[slices.IndexFunc(c.collections, func(m *markedCollection) bool { return slices.Equal(m.Members, []string{"maker-a", "supplier"}) })]
	applyOperations := func(company string, operations ...client.Operation) {
		t.Helper()
		if receipt := require.Value(c.submit(company, target, operations...)); receipt.Status != client.StatusApplied {
			t.Fatalf("a transaction of %s has the receipt %+v, expected applied", company, receipt)
		}
	}
	changeMembers := func(flag string) {
		harness.RunCommand(t, "dev", "change-members", "--dir", c.Directory, "--collection", target.Name, flag)
	}

	// The history has an overwritten value, a result, a deleted key and the idempotency keys.
	historyMarker, current, laterMarker := target.marker, &markedCollection{marker: rand.Text()}, rand.Text()
	for shard := range shardCount {
		key, value := current.getKey(shard), bytes.Repeat([]byte(historyMarker), 64)
		applyOperations("maker-a", client.Put(key, value), client.Get(key), client.Put(target.getKey(1-shard), value))
		applyOperations("supplier", client.Get(key), client.Put(key, nil), client.Delete(target.getKey(1-shard)))
	}
	target.marker = rand.Text()
	changeMembers("--add=maker-b")
	c.clients["maker-b"] = harness.OpenClient(t, c.GetClientProfilePath("maker-b", 0))
	changeMembers("--remove=maker-a")
	harness.WaitUntil(t, func() error {
		if len(c.GetCollectionStatuses(c.FindNode("supplier-s0-orderer0"))[target.Name].RemovedMembers) == 0 {
			return errors.New("the log lacks the removal")
		}
		return nil
	})
	for _, company := range []string{"maker-b", "supplier"} {
		applyOperations(company, client.Put(current.getKey(0), []byte(laterMarker)), client.Put(current.getKey(1), []byte(laterMarker)))
	}

	collected := collectEvidence(t, c.Deployment)
	listRequests := func(company string) (samples [][]byte) {
		for _, n := range c.ListCompanyNodes(company) {
			requests, _ := collected[n.Name].listCiphertexts(t, target.id)
			samples = append(samples, requests...)
		}
		return samples
	}
	for _, test := range []struct {
		description     string
		patterns        [][]byte
		expectedHolders []string
	}{
		{"the history", listEncodings([]byte(historyMarker)), []string{"maker-a", "supplier"}},
		{"an earlier ciphertext", listRequests("maker-a"), []string{"maker-a", "supplier"}},
		{"a later value", listEncodings([]byte(laterMarker)), []string{"maker-b", "supplier"}},
		{"a later ciphertext", listRequests("maker-b"), []string{"maker-b", "supplier"}},
	} {
		var holders []string
		for _, n := range c.Nodes {
			if len(collected[n.Name].findSources(test.patterns)) > 0 {
				holders = append(holders, n.Company)
			}
		}
		if holders = slices.Compact(holders); !slices.Equal(holders, test.expectedHolders) {
			t.Errorf("nodes of %q hold %s, expected %q", holders, test.description, test.expectedHolders)
		}
	}
}
