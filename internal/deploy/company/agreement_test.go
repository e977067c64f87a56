package company

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/specfile"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// runSteps runs each step for all of names before the next step.
func (c ceremony) runSteps(names string, steps ...func(*Directory) error) {
	c.Helper()
	for _, step := range steps {
		c.requireNoError(c.runStep(names, step))
	}
}

func (c ceremony) buildProposeStep(collections string) func(*Directory) error {
	return func(d *Directory) error {
		c.requireNoError(d.ReplaceCollections(c.parseSpec(collections)))
		return c.propose(d)
	}
}

func (c ceremony) writeAllBundles(d *Directory) error {
	_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, "bundles", d.getName())})
	return err
}

func (c ceremony) buildReplaceStep(node string) func(*Directory) error {
	return func(d *Directory) error {
		_, err := d.ReplaceNode(BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: []string{node}, OutputDirectory: filepath.Join(c.root, node)})
		return err
	}
}

// startPrivateCeremony returns companies that have accepted only their private collections.
func startPrivateCeremony(t *testing.T) ceremony {
	c := startCeremony(t)
	c.runSteps("abc", c.buildProposeStep(""), c.sign, c.accept)
	return c
}

func TestOmittedSignedCollectionCanBeAcceptedLater(t *testing.T) {
	t.Parallel()
	const otherPair = "{members: [a, c]}"
	c := startPrivateCeremony(t)
	c.runSteps("ab", c.buildProposeStep(pairCollection), c.sign)
	c.runSteps("b", c.accept)
	c.runSteps("ac", c.buildProposeStep(otherPair), c.sign, c.accept)
	c.requireError(c.runStep("a", c.buildProposeStep(otherPair+", {name: a+b, members: [a, b, c]}")), "has signed other terms")
	c.runSteps("a", c.buildProposeStep(otherPair+", "+pairCollection))
	c.runSteps("b", c.sign)
	c.runSteps("a", c.accept)
}

func TestLostSignatureIsResent(t *testing.T) {
	t.Parallel()
	c := startPrivateCeremony(t)
	c.runSteps("ab", c.buildProposeStep(pairCollection), c.sign)
	for _, name := range []string{"a.to.b.signatures.json", "b.to.a.signatures.json"} {
		c.requireNoError(os.Remove(filepath.Join(c.exchange, name)))
	}
	c.runSteps("b", c.sign)
	// The proposal to c, which never answers, is withdrawn.
	c.runSteps("a", c.accept, c.buildProposeStep(pairCollection+", {members: [a, c]}"), c.buildProposeStep(pairCollection), c.sign)
	c.runSteps("b", c.accept)
}

func TestCollectionOverFormat2DependencyLimitIsProposed(t *testing.T) {
	t.Parallel()
	const partners = "bcdefghi"
	c := ceremony{T: t, root: t.TempDir(), exchange: t.TempDir()}
	content := "companies: [a, b, c, d, e, f, g, h, i]\n"
	c.requireNoError(initializePlain(filepath.Join(c.root, "a"), require.Value(specfile.Parse("", []byte(content))), ComputeConsortiumID("test"), "a"))
	c.runSteps("a", c.propose, c.sign, c.accept)
	content += "collections:\n"
	for mask := 1; mask <= ledger.MaxFormat2AddedDependencies+1; mask++ {
		members := []string{"a"}
		for index, partner := range partners {
			if mask&(1<<index) != 0 {
				members = append(members, string(partner))
			}
		}
		content += fmt.Sprintf("  - members: [%s]\n", strings.Join(members, ", "))
	}
	// The terms are checked before the partners' manifests are needed.
	c.requireError(c.runStep("a", func(d *Directory) error {
		c.requireNoError(d.ReplaceCollections(require.Value(specfile.Parse("", []byte(content)))))
		return c.propose(d)
	}), "no manifest")
}

func TestPartnerRefusesSeatWithTooManyRetiredKeys(t *testing.T) {
	t.Parallel()
	for _, isSigned := range []bool{false, true} {
		c := startBundledCeremony(t)
		c.runSteps("ac", c.proposePairWithoutDelegationKey)
		nextStep := c.sign
		if isSigned {
			c.runSteps("ac", c.sign)
			nextStep = c.accept
		}
		c.runSteps("a", c.buildReplaceStep("a-s0-orderer1"), c.buildReplaceStep("a-s0-orderer2"),
			func(d *Directory) error { return d.PublishManifest(c.exchange) })
		c.requireError(c.runStep("c", nextStep), "2 orderers of its seat were replaced")
	}
}

func TestBundleApprovesLaterSupersets(t *testing.T) {
	t.Parallel()
	c := startPrivateCeremony(t)
	c.runSteps("ab", c.buildProposeStep(pairCollection), c.sign, c.accept)
	c.runSteps("a", c.writeAllBundles)
	nodeConfig := require.Value(config.LoadNodeConfig(c.getConfigPath("a-s0-orderer0")))
	directory := require.Value(ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite()))
	if !slices.ContainsFunc(directory.FindCollection(directory.ComputeCollectionID("a")).Approvals, func(approval *ledger.Approval) bool {
		return approval.AddedDependency == uint64(directory.ComputeCollectionID("a+b"))
	}) {
		t.Error("the bundle has no approval of a+b as a dependency of a")
	}
}
