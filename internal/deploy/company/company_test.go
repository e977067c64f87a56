package company

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/specfile"
	"pinegate.example/cordon/internal/deploy/wiring"
)

const (
	pairCollection = "{members: [a, b]}"
	allCollections = pairCollection + ", {name: all, members: [a, b, c]}"
)

// ceremony has the companies a, b and c, which have added each other.
type ceremony struct {
	*testing.T
	root, exchange string
	fingerprints   map[string]string
	shardCount     int
}

func (c ceremony) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c ceremony) requireError(err error, expected string) {
	c.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		c.Fatalf("error %v, expected %q", err, expected)
	}
}

func (c ceremony) parseSpec(collections string) provision.Spec {
	spec, err := specfile.Parse("", []byte("companies: [a, b, c]\ncollections: ["+collections+"]"))
	c.requireNoError(err)
	spec.ShardCount = max(c.shardCount, spec.ShardCount)
	return spec
}

// runStep runs step for each one-letter company name in names, up to the first error.
func (c ceremony) runStep(names string, step func(*Directory) error) error {
	for name := range strings.SplitSeq(names, "") {
		d, err := Open(filepath.Join(c.root, name))
		c.requireNoError(err)
		err = step(d)
		if d.Close(); err != nil {
			return err
		}
	}
	return nil
}

func (c ceremony) propose(d *Directory) error { return d.Propose(c.exchange) }
func (c ceremony) sign(d *Directory) error    { return d.Sign(c.exchange) }
func (c ceremony) accept(d *Directory) error {
	_, err := d.Accept(c.exchange)
	return err
}

func (c ceremony) getManifestPath(name string) string {
	return filepath.Join(c.exchange, name+".manifest.json")
}

func startCeremony(t *testing.T) ceremony { return startShardedCeremony(t, 1) }

func startShardedCeremony(t *testing.T, shardCount int) ceremony {
	c := ceremony{T: t, root: t.TempDir(), exchange: t.TempDir(), fingerprints: map[string]string{}, shardCount: shardCount}
	for _, name := range []string{"a", "b", "c"} {
		c.requireNoError(initializePlain(filepath.Join(c.root, name), c.parseSpec(allCollections), ComputeConsortiumID("test"), name))
		c.requireNoError(c.runStep(name, func(d *Directory) (err error) {
			c.fingerprints[name], err = d.WriteManifest(&wiring.Inventory{}, c.exchange)
			return err
		}))
	}
	for name, others := range map[string]string{"a": "bc", "b": "ac", "c": "ab"} {
		c.requireNoError(c.runStep(others, func(d *Directory) error {
			_, err := d.AddPeer(c.getManifestPath(name), c.fingerprints[name])
			return err
		}))
	}
	return c
}

func TestPeerNeedsFingerprintAndSameConsortium(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	addPeer := func(d *Directory) error {
		_, err := d.AddPeer(c.getManifestPath("b"), c.fingerprints["b"])
		return err
	}
	c.requireError(initializePlain(filepath.Join(c.root, "a"), c.parseSpec(""), ComputeConsortiumID("test"), "a"), "is not empty")
	c.requireError(c.runStep("b", addPeer), "is not one of the other companies")
	c.requireNoError(c.runStep("a", c.propose))
	for _, replacement := range []struct{ directory, consortium, expected string }{{"x", "other", "another consortium name"}, {"y", "test", "keys of \"b\" differ"}} {
		var fingerprint string
		c.requireNoError(initializePlain(filepath.Join(c.root, replacement.directory), c.parseSpec(""), ComputeConsortiumID(replacement.consortium), "b"))
		c.requireNoError(c.runStep(replacement.directory, func(d *Directory) (err error) {
			fingerprint, err = d.WriteManifest(&wiring.Inventory{}, c.exchange)
			return err
		}))
		c.requireError(c.runStep("a", addPeer), "does not have the fingerprint")
		c.fingerprints["b"] = fingerprint
		c.requireError(c.runStep("a", addPeer), replacement.expected)
	}
}

func TestDisagreementIsNamedAndCorrectable(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	proposeCollections := func(collections string) func(*Directory) error {
		return func(d *Directory) error {
			c.requireNoError(d.ReplaceCollections(c.parseSpec(collections)))
			return c.propose(d)
		}
	}
	c.requireError(c.runStep("a", c.sign), "nothing is proposed")
	c.requireNoError(c.runStep("ac", c.propose))
	c.requireError(c.runStep("a", c.sign), `is missing; wait for it from "b"`)
	c.requireNoError(c.runStep("b", proposeCollections(pairCollection)))
	c.requireError(c.runStep("a", c.sign), `"b" does not have collection "all"`)
	c.requireNoError(c.runStep("b", proposeCollections("{name: all, members: [a, b]}, {name: a+b, members: [a, b, c]}")))
	c.requireError(c.runStep("a", c.sign), `"b" lists the members`)
	c.requireNoError(c.runStep("b", proposeCollections(allCollections)))
	c.requireError(c.runStep("a", c.accept), "is not signed")
	c.requireNoError(c.runStep("abc", c.sign))
	c.requireNoError(c.runStep("abc", c.accept))
	c.requireError(c.runStep("a", c.propose), "already accepted")
}

func TestAlteredOrMisdirectedMessageIsRefused(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	c.requireNoError(c.runStep("abc", c.propose))
	path := filepath.Join(c.exchange, formatMessageName(proposalRound, "a", "b"))
	var m message
	c.requireNoError(readJSON(path, &m, &m.FormatVersion))
	m.Ciphertext[0] ^= 1
	c.requireNoError(writeJSON(path, m, 0o600))
	c.requireError(c.runStep("b", c.sign), "was altered")
	c.requireNoError(os.Rename(path, filepath.Join(c.exchange, "unused")))
	c.requireNoError(os.Rename(filepath.Join(c.exchange, formatMessageName(proposalRound, "a", "c")), path))
	c.requireError(c.runStep("b", c.sign), "was altered")
}

func TestMembersWithDifferentSecretsAcceptNothing(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	c.requireNoError(c.runStep("abc", c.propose))
	c.requireNoError(c.runStep("b", c.sign))
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		d.state.Collections["all"].Offer.Secret[0] ^= 1
		return c.propose(d)
	}))
	c.requireError(c.runStep("b", c.sign), "has signed other terms")
	c.requireNoError(c.runStep("ac", c.sign))
	for _, name := range []string{"a", "b", "c"} {
		c.requireError(c.runStep(name, c.accept), "signature")
	}
}

func TestInitialVotingStateIsHandedOutOnce(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	bundle := func(output string, options BundleOptions) error {
		options.Inventory, options.OutputDirectory = &wiring.Inventory{}, filepath.Join(c.root, output)
		return c.runStep("a", func(d *Directory) error {
			_, err := d.WriteBundles(options)
			return err
		})
	}
	c.requireError(bundle("first", BundleOptions{}), "not agreed yet")
	for _, step := range []func(*Directory) error{c.propose, c.sign, c.accept} {
		c.requireNoError(c.runStep("abc", step))
	}
	const orderer = "a-s0-orderer1"
	c.requireError(bundle("b", BundleOptions{}), "already exists")
	c.requireNoError(bundle("first", BundleOptions{NodeNames: []string{orderer, "a-s0-executor0"}}))
	c.requireError(bundle("second", BundleOptions{}), orderer+" was already bundled")
	c.requireNoError(bundle("second", BundleOptions{NodeNames: []string{"a-s0-executor1"}}))
	if executor, err := config.LoadNodeConfig(filepath.Join(c.root, "second/a-s0-executor1/config.json")); err != nil || executor.CollectionSecrets[0].Share == nil {
		t.Errorf("a later executor's bundle lacks the collection secrets, error %v", err)
	}

	firstPath := filepath.Join(c.root, "first", orderer, "config.json")
	c.requireNoError(bundle("third", BundleOptions{ReusedConfigPath: firstPath}))
	first, err := config.LoadNodeConfig(firstPath)
	c.requireNoError(err)
	third, err := config.LoadNodeConfig(filepath.Join(c.root, "third", orderer, "config.json"))
	c.requireNoError(err)
	if len(first.SigningSeed) == 0 || !bytes.Equal(first.SigningSeed, third.SigningSeed) || third.DevelopmentMode || len(third.Wiring.Interfaces) != 2 {
		t.Error("the replacement lacks the orderer's key or wiring")
	}
	firstEntries, _ := os.ReadDir(first.DataDirectory)
	if thirdEntries, _ := os.ReadDir(third.DataDirectory); len(firstEntries) == 0 || len(thirdEntries) > 0 {
		t.Errorf("the first bundle has %d data files and the replacement %d", len(firstEntries), len(thirdEntries))
	}
	settings, err := os.ReadFile(filepath.Join(c.root, "first", orderer, "etc/systemd/network/05-cordon-eth1.network"))
	if err != nil || !strings.Contains(string(settings), "Address=10.1.1.2/24\n") {
		t.Errorf("the inner interface has the settings %q, error %v", settings, err)
	}
}

func initializePlain(path string, spec provision.Spec, consortiumID []byte, name string) error {
	_, err := Initialize(path, spec, consortiumID, name, nil)
	return err
}
