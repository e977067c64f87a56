package operations

import (
	"bytes"
	"encoding/base64"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/monitor"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

func TestOperationsReplaceExecutor(t *testing.T) {
	c := startConsortium(t, twoCompanies, harness.UseFrequentCheckpoints)
	executors := []local.Node{c.FindNode("maker-s0-executor0"), c.FindNode("maker-s0-executor1"), c.FindNode("maker-s0-executor2")}
	replaced, oldConfigs := executors[1], readConfigs(executors)
	profile := c.issueClient("maker", "early")
	keysPath := c.writeFile("keys.json", harness.RunCommand(t, "receipt", "keys", profile))
	c.expectOutput("applied", "put", "maker", "lot", "released", profile, "--receipt", c.getPath("before.json"))
	c.WaitForCheckpoints(replaced, 1)
	c.KillNodes(replaced)
	harness.EraseDisk(t, replaced.GetDataDirectory())

	c.runAs("maker", "company replace-executor --reuse-addresses %s --output %s", replaced.GetConfigPath(), c.getPath("replacement"))
	transcriptPath := c.getPath("replacement", "reshare.json")
	expectFailure(t, "not the configuration from its new bundle", "node", "reshare", "--config", replaced.GetConfigPath(), transcriptPath)
	bundlePath := c.getPath("replacement", replaced.Name, "config.json")
	require.NoError(t, os.WriteFile(replaced.GetConfigPath(), require.Value(os.ReadFile(bundlePath)), 0o600))
	finish := []string{"company", "finish-reshare", "--dir", c.GetCompanyDirectory("maker"), "--transcript", transcriptPath, "--output", c.getPath("filters")}
	for range 2 {
		expectFailure(t, "is incomplete", finish...)
		for _, node := range []local.Node{executors[0], replaced, executors[2]} {
			harness.RunCommand(t, "node", "reshare", "--config", node.GetConfigPath(), transcriptPath)
		}
	}
	harness.RunCommand(t, finish...)
	harness.RunCommand(t, "dev", "apply", "--dir", c.Directory, c.getPath("filters"))
	c.StartNodes(replaced)
	c.load.WaitForReceipts()
	waitForReport(t, c.Deployment, "no problem with two generations", func(report monitor.Report) bool { return len(report.Problems) == 0 })
	c.updateNodes("maker")
	expectFailure(t, "not the transcript of the replacement in progress", finish...)

	// Receipts now need the replacement's share, and verify with the keys from before.
	c.PauseNodes(executors[0])
	c.expectOutput("released", "get", "maker", "lot", profile, "--receipt", c.getPath("after.json"))
	c.ResumeNodes(executors[0])
	checkRelayedTransfer(t, c.Deployment)
	laterKeysPath := c.writeFile("later-keys.json", harness.RunCommand(t, "receipt", "keys", c.issueClient("maker", "late")))
	for _, test := range []struct{ receipt, keysPath, expected string }{
		{"before.json", keysPath, `"key_generation":0,"collection"`},
		{"before.json", laterKeysPath, `"key_generation":0,"key_retired":true`},
		{"after.json", keysPath, `"key_generation":1,"collection"`},
		{"after.json", laterKeysPath, `"key_generation":1,"collection"`},
	} {
		if output := harness.RunCommand(t, "receipt", "verify", c.getPath(test.receipt), "--json", "--keys", test.keysPath); !strings.Contains(output, test.expected) {
			t.Errorf("%s with %s: %s, expected %s", test.receipt, test.keysPath, output, test.expected)
		}
	}
	waitForReport(t, c.Deployment, "no problem", func(report monitor.Report) bool { return len(report.Problems) == 0 })
	c.finishAndCheck(replaced)

	newConfigs := readConfigs(executors)
	checkOldSharesAreUseless(t, oldConfigs, newConfigs)
	for index := range executors {
		c.expectNoFileHolds(c.getPath(), oldConfigs[index].ReleaseShare)
		for _, carried := range []string{c.GetCompanyDirectory("maker"), c.getPath("replacement")} {
			c.expectNoFileHolds(carried, newConfigs[index].ReleaseShare)
			c.expectNoFileHolds(carried, newConfigs[index].CollectionSecrets[0].Share.Scalar)
			c.expectNoFileHolds(carried, newConfigs[index].CollectionSecrets[0].Share.MacKey)
		}
		for _, secret := range oldConfigs[index].CollectionSecrets {
			c.expectNoFileHolds(c.getPath(), secret.Share.Scalar)
		}
	}
	for _, filter := range readConfigs(c.SelectNodes(func(node local.Node) bool { return node.Company == "maker" && node.ID.Role() == ledger.RoleFilter })) {
		if keys := ledger.FindEncodedClusterKeys(filter.Directory, replaced.ID.Cluster()); keys.ShareGeneration != 1 || len(keys.PreviousShareKeys) > 0 {
			t.Errorf("%s still accepts the old generation", ledger.NodeID(filter.Node))
		}
	}
}

func readConfigs(nodes []local.Node) (configs []*wire.NodeConfig) {
	for _, node := range nodes {
		configs = append(configs, require.Value(config.ReadNodeConfig(node.GetConfigPath())))
	}
	return configs
}

// checkOldSharesAreUseless requires that executors 0 and 1 sign for the current key only if both use their new shares.
func checkOldSharesAreUseless(t *testing.T, old, current []*wire.NodeConfig) {
	suite, message := crypto.NewSuite(), []byte("a statement")
	directory := require.Value(ledger.NewDirectory(current[0].Directory, suite))
	key := require.Value(directory.GetReleaseVerifier(ledger.NodeID(current[0].Node).Cluster()))
	for oldShareCount, holders := range [][]*wire.NodeConfig{current[:2], {current[0], old[1]}, old[:2]} {
		var shares []crypto.Share
		for index, holder := range holders {
			shares = append(shares, crypto.Share{Index: index, Signature: require.Value(suite.NewShareSigner(holder.ReleaseShare)).Sign(message)})
		}
		if isValid := key.Verify(message, require.Value(key.Combine(shares))); isValid != (oldShareCount == 0) {
			t.Errorf("a signature with %d old shares is valid: %v", oldShareCount, isValid)
		}
	}
}

// expectNoFileHolds searches the JSON files under directory for secret.
func (c *consortium) expectNoFileHolds(directory string, secret []byte) {
	c.t.Helper()
	require.NoError(c.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || filepath.Ext(path) != ".json" {
			return err
		}
		content, err := os.ReadFile(path)
		if bytes.Contains(content, []byte(base64.StdEncoding.EncodeToString(secret))) {
			c.t.Errorf("%s holds a secret that it must not have", path)
		}
		return err
	}))
}
