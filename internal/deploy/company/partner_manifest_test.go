package company

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// forkPartner updates company a with a replacement by b, which b then loses by restoring its directory.
func (c ceremony) forkPartner(replacesAgain bool) {
	path, backupPath := filepath.Join(c.root, "b"), filepath.Join(c.root, "backup")
	replaceOrderer := func(d *Directory) error {
		_, err := d.ReplaceNode(BundleOptions{Inventory: &wiring.Inventory{}, NodeNames: []string{"b-s0-orderer2"}, OutputDirectory: filepath.Join(c.TempDir(), "new")})
		return err
	}
	c.replaceTree(backupPath, path)
	c.runSteps("b", replaceOrderer)
	c.publishAddress("b", "10.0.2.200:7400")
	c.requireUpdateWithAddress("10.0.2.200:7400")
	c.replaceTree(path, backupPath)
	if replacesAgain {
		c.runSteps("b", replaceOrderer)
	}
	c.publishAddress("b", "10.0.2.201:7400")
}

func TestContradictoryPartnerManifestBlocksNoUpdate(t *testing.T) {
	t.Parallel()
	for _, replacesAgain := range []bool{false, true} {
		c := startBundledCeremony(t)
		c.forkPartner(replacesAgain)
		c.requireUpdateWithAddress("10.0.2.201:7400")
		// Only the repeated replacement retires the key that the lost one retired.
		c.runSteps("a", func(d *Directory) error {
			var published Manifest
			err := readJSON(GetManifestPath(c.exchange, "b"), &published, &published.FormatVersion)
			if isAdopted := proto.Equal(d.state.Peers["b"].Company, published.Company); isAdopted != replacesAgain {
				t.Errorf("with replacesAgain %t, the directory has adopted the partner's keys: %t", replacesAgain, isAdopted)
			}
			return err
		})
	}
}

func TestOrdererAcceptsContradictoryPartnerManifestThatEarlierReleaseStored(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.forkPartner(true)
	c.runSteps("a", func(d *Directory) (err error) {
		d.state.Peers["b"], _, err = d.readPeerManifest(c.exchange, "b")
		c.requireNoError(err)
		return d.saveState()
	})
	c.requireUpdateWithAddress("10.0.2.201:7400")
}

func TestMalformedPartnerManifestIsRefused(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	ownEntry := &wire.CertificateGeneration{Node: uint32(ledger.ClusterID{Company: 2}.Orderer(0)), Generation: 1}
	for name, modify := range map[string]func(*wire.Company){
		"null generation":  func(m *wire.Company) { m.CertificateGenerations = []*wire.CertificateGeneration{nil} },
		"null retired key": func(m *wire.Company) { m.RetiredKeys = []*wire.RetiredKey{nil} },
		"repeated node":    func(m *wire.Company) { m.CertificateGenerations = []*wire.CertificateGeneration{ownEntry, ownEntry} },
		"foreign node":     func(m *wire.Company) { m.CertificateGenerations = []*wire.CertificateGeneration{foreignGeneration} },
		"large":            func(m *wire.Company) { m.TlsAuthority = make([]byte, 4<<20) },
	} {
		c.runSteps("b", func(d *Directory) error {
			modify(d.state.Manifest.Company)
			return errors.Join(d.signManifest(), writeJSON(GetManifestPath(c.exchange, "b"), d.state.Manifest, 0o644))
		})
		c.runSteps("a", func(d *Directory) error {
			if _, _, err := d.readPeerManifest(c.exchange, "b"); err == nil || strings.Contains(err.Error(), "altered") {
				t.Errorf("the manifest with a %s has the error %v", name, err)
			}
			return nil
		})
	}
}

var foreignGeneration = &wire.CertificateGeneration{Node: uint32(ledger.ClusterID{Company: 1}.Orderer(0)), Generation: 5}

func TestCorrectedManifestReplacesMalformedOneThatEarlierReleaseStored(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", func(d *Directory) error {
		d.state.Peers["b"].Company.CertificateGenerations = []*wire.CertificateGeneration{nil, foreignGeneration}
		return d.saveState()
	})
	c.publishAddress("b", "10.0.2.200:7400")
	c.requireUpdateWithAddress("10.0.2.200:7400")
	c.runSteps("a", func(d *Directory) error {
		if entries := d.state.Peers["b"].Company.CertificateGenerations; len(entries) > 0 {
			t.Errorf("the stored manifest has the generations %v", entries)
		}
		return nil
	})
}
