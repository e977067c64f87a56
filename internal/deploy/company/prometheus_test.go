package company

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

func TestPrometheusAcceptsOnlyCertificateOfEachTarget(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	output, inventoryPath := filepath.Join(c.root, "monitoring"), filepath.Join(c.root, "inventory.yaml")
	c.requireNoError(os.WriteFile(inventoryPath, []byte("operator_port: 7401"), 0o600))
	c.runSteps("a", func(d *Directory) error {
		_, err := d.IssueOperator(OperatorOptions{Inventory: require.Value(wiring.LoadInventory(inventoryPath)), Tier: "executors", OutputDirectory: output})
		return err
	})
	content := require.Value(os.ReadFile(filepath.Join(output, "prometheus.yml")))
	jobs := regexp.MustCompile(`(?s)job_name: "(.+?)".+?server_name: (\S+)`).FindAllStringSubmatch(string(content), -1)
	if len(jobs) != len(allExecutors) {
		t.Fatalf("prometheus.yml has %d jobs, expected %d", len(jobs), len(allExecutors))
	}
	for _, node := range c.listNodes() {
		certificate := require.Value(x509.ParseCertificate(c.readConfig(node).Tls.Certificate))
		for _, job := range jobs {
			if isAccepted := certificate.VerifyHostname(job[2]) == nil; isAccepted != (job[1] == node) {
				t.Errorf("job %s accepts the certificate of %s: %t", job[1], node, isAccepted)
			}
		}
	}
}
