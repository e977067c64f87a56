package company

import (
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

func TestRevocationOfOperatorsReachesNodesAndIsPermanent(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
	c.replaceTree(backupPath, companyPath)
	c.runSteps("a", (*Directory).RevokeOperators)
	c.updateNodes("revocation", firstOrderer, "a-s0-orderer1")

	c.replaceTree(companyPath, backupPath)
	c.updateNodes("same-revision")
	c.updateNodes("stale")
	c.requireError(c.applyUpdate("stale", firstOrderer), "lacks a revocation of the operator certificates")

	c.replaceTree(companyPath, backupPath)
	c.requireNoError(c.recoverFromNodes(firstOrderer, "a-s0-orderer1"))
	c.updateNodes("recovered", firstOrderer, firstExecutor)
	entries := c.readConfig(firstExecutor).Directory.Companies[0].CertificateGenerations
	if generation := ledger.FindCertificateGeneration(entries, ledger.OperatorCertificateID); generation != 1 {
		t.Errorf("the executor accepts operator certificates from generation %d, expected 1", generation)
	}
}
