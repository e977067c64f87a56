package company

import (
	"crypto/rand"
	"crypto/x509"
	"math/big"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

// removeCertificateRevision gives node's certificate a serial number as version 0.3.0 does.
func (c ceremony) removeCertificateRevision(node string) {
	c.runSteps("a", func(d *Directory) error {
		nodeConfig, authority := c.readConfig(node), d.state.TLSAuthority
		certificate := require.Value(x509.ParseCertificate(nodeConfig.Tls.Certificate))
		certificate.SerialNumber = big.NewInt(12345)
		nodeConfig.Tls.Certificate = require.Value(x509.CreateCertificate(rand.Reader, certificate,
			require.Value(x509.ParseCertificate(authority.Certificate)), certificate.PublicKey, require.Value(x509.ParsePKCS8PrivateKey(authority.PrivateKey))))
		return config.RewriteNodeConfig(c.getConfigPath(node), nodeConfig)
	})
}

// The updates of an executor's replacement advance the revision without a certificate.
func TestOnlyCompanyDirectoryChangesSettingsAfterAReplacement(t *testing.T) {
	t.Parallel()
	const filter = "a-s0-row1-filter0"
	for _, replaced := range []string{"a-s0-executor2", "a-s0-orderer3"} {
		c := startBundledCeremony(t)
		c.removeCertificateRevision(filter)
		c.replaceMachine(replaced, &wiring.Inventory{})
		if c.readConfig(filter).Revision == 0 {
			c.requireNoError(c.applyUpdate("replacement", filter))
		}
		c.writeUpdatesWith("shorter", UpdateOptions{CertificateLifetime: 2400 * time.Hour})
		for _, node := range []string{filter, replaced} {
			c.requireNoError(c.applyUpdate("shorter", node))
		}
	}
}
