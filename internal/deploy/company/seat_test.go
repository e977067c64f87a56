package company

import (
	"bytes"
	"encoding/base64"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/envelope/envelopetest"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// A collection that was proposed before the replacement starts with the old key, and one proposed after it with the new key.
func TestReplacementReachesEveryCollection(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	agree := func(names string, steps ...func(*Directory) error) {
		for _, step := range steps {
			c.requireNoError(c.runStep(names, step))
		}
	}
	proposeCollections := func(collections string) func(*Directory) error {
		return func(d *Directory) error {
			c.requireNoError(d.ReplaceCollections(c.parseSpec(collections)))
			return c.propose(d)
		}
	}
	replaceNode := func(name string) error {
		return c.runStep("a", func(d *Directory) error {
			_, err := d.ReplaceNode(BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: []string{name}, OutputDirectory: filepath.Join(c.root, name)})
			return err
		})
	}
	agree("abc", proposeCollections("{name: all, members: [a, b, c]}"), c.sign, c.accept)
	c.requireError(replaceNode("a-s0-orderer1"), "no bundle yet")
	agree("a", func(d *Directory) error {
		_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, "first")})
		return err
	})
	agree("ab", proposeCollections(allCollections))
	c.requireError(replaceNode("a-s0-executor1"), "replace-executor")
	c.requireNoError(replaceNode("a-s0-row0-filter1"))
	c.requireNoError(replaceNode("a-s0-orderer1"))

	first := require.Value(config.LoadNodeConfig(filepath.Join(c.root, "first/a-s0-orderer1/config.json")))
	second := require.Value(config.LoadNodeConfig(filepath.Join(c.root, "a-s0-orderer1/a-s0-orderer1/config.json")))
	state := require.Value(os.ReadFile(filepath.Join(c.root, "a", stateName)))
	if entries, _ := os.ReadDir(second.DataDirectory); len(entries) > 0 || len(second.SigningSeed) == 0 || bytes.Equal(first.SigningSeed, second.SigningSeed) ||
		bytes.Contains(state, []byte(base64.StdEncoding.EncodeToString(second.SigningSeed))) {
		t.Error("the replacement has data or no new key, or the directory keeps its key")
	}
	if _, err := envelope.Load(filepath.Join(c.root, "a-s0-orderer1/a-s0-orderer1")); err == nil {
		t.Error("there is an update for the old machine")
	}

	agree("ab", c.sign, c.accept)
	agree("ac", proposeCollections(allCollections+", {members: [a, c]}"), c.sign, c.accept)
	agree("a", func(d *Directory) error {
		_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, "updates")})
		return err
	})
	update := envelopetest.ReadContent(t, filepath.Join(c.root, "updates/a-s0-orderer0"), filepath.Join(c.root, "first/a-s0-orderer0/config.json")).Update
	for _, collection := range require.Value(ledger.NewDirectory(update.Config.Directory, crypto.NewSuite())).Collections {
		generation, isApproved := collection.Seats[0].Generation, false
		for _, approval := range collection.Approvals {
			if approval.Seat != nil {
				generation, isApproved = approval.Seat.Generation, true
			}
		}
		if generation != 1 || isApproved == (collection.Name == "a+c") {
			t.Errorf("the seat in %s has generation %d, approved in a change: %t", collection.Name, generation, isApproved)
		}
	}
}
