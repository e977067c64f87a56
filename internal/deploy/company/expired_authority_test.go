package company

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestOperatorVerifiesNodesAfterAuthorityHasExpired(t *testing.T) {
	t.Parallel()
	c, roots := startBundledCeremony(t), x509.NewCertPool()
	output := filepath.Join(c.root, "operator")
	c.runSteps("a", func(d *Directory) error {
		d.env.Now = d.env.Now.AddDate(30, 0, 0)
		if _, err := d.IssueOperator(OperatorOptions{Inventory: parseInventory("operator_port: 7401"), Tier: "orderers", OutputDirectory: output}); err != nil {
			return err
		}
		roots.AppendCertsFromPEM(require.Value(os.ReadFile(filepath.Join(output, "ca.pem"))))
		block, _ := pem.Decode(require.Value(os.ReadFile(filepath.Join(output, "certificate.pem"))))
		_, err := require.Value(x509.ParseCertificate(block.Bytes)).Verify(x509.VerifyOptions{Roots: roots, CurrentTime: d.env.Now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}})
		return err
	})
}
