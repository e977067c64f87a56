package company

import (
	"crypto/x509"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
)

func TestRepeatedImportKeepsTheOffer(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.runStep("ac", c.proposePair))
	c.requireNoError(c.importRecord("ac", "a+c", "100"))
	c.runSteps("ac", c.propose)
	c.runSteps("c", c.sign)
	c.requireNoError(c.importRecord("a", "a+c", "100"))
	c.runSteps("a", c.sign)
	c.runSteps("ac", c.accept)
}

func TestLaterUpdateHasLaterCertificateAfterClockCorrection(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	var certificates []*x509.Certificate
	for output, clockError := range []time.Duration{8 * time.Hour, 0} {
		c.runSteps("a", func(d *Directory) error {
			d.env.Now = d.env.Now.Add(clockError)
			_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: c.root + "/" + string(rune('0'+output))})
			return err
		})
		c.requireNoError(c.applyUpdate(string(rune('0'+output)), firstExecutor))
		certificates = append(certificates, require.Value(x509.ParseCertificate(c.readConfig(firstExecutor).Tls.Certificate)))
	}
	if !transport.IsEarlierCertificate(certificates[0], certificates[1]) || transport.IsEarlierCertificate(certificates[1], certificates[0]) {
		t.Error("a peer that has seen the first update's certificate refuses the second's")
	}
}

func TestLaterCertificateGenerationsRevealAnOldDirectory(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	var err error
	// A restore of the site raises every node's certificate generation.
	for _, node := range []string{firstOrderer, "a-s0-orderer1"} {
		state := c.buildState(node)
		state.Revision = 1
		c.runSteps("a", func(d *Directory) error {
			identity := require.Value(d.company.TLSAuthority.IssueNode(d.env.Random, state.Node, 1, d.env.Now))
			return nodestate.Save(c.root+"/signed.json", state, identity)
		})
		err = c.confirmStates("signed.json")
	}
	c.requireError(err, "cordon company recover")
}
