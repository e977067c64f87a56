package company

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// backUpDirectory returns a function that restores the directory of company a to its present state.
func (c ceremony) backUpDirectory() (restore func()) {
	companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.TempDir(), "backup")
	c.replaceTree(backupPath, companyPath)
	return func() { c.replaceTree(companyPath, backupPath) }
}

func (c ceremony) retainLog(retention time.Duration) {
	c.runSteps("a", func(d *Directory) error {
		_, err := d.Retain("a", Retention{Log: &retention})
		return err
	})
}

func (c ceremony) requireLogRetention(node string, expected time.Duration) {
	c.Helper()
	if retentions := c.readConfig(node).Directory.LogRetentions; len(retentions) != 1 || retentions[0].Seconds != uint64(expected.Seconds()) {
		c.Fatalf("%s has the retentions %v, expected one of %s", node, retentions, expected)
	}
}

func TestOldDirectoryCannotRevertLogRetention(t *testing.T) {
	t.Parallel()
	for _, isIssuedBeforeBackup := range []bool{true, false} {
		c, nodes := startBundledCeremony(t), []string{firstExecutor, firstOrderer, "a-s0-orderer1"}
		if c.retainLog(time.Minute); isIssuedBeforeBackup {
			c.updateNodes("short", append(nodes, "a-s0-orderer2")...)
		}
		restore := c.backUpDirectory()
		c.retainLog(0)
		c.updateNodes("skipped")
		c.updateNodes("hold", nodes...)

		restore()
		for _, output := range []string{"first", "second", "stale"} {
			c.updateNodes(output)
		}
		for _, node := range nodes {
			c.requireError(c.applyUpdate("stale", node), `another retention of collection "a"`)
		}
		restore()
		c.requireNoError(c.recoverFromNodes(firstOrderer, "a-s0-orderer1", "a-s0-orderer2"))
		c.updateNodes("recovered", append(nodes, "a-s0-orderer2")...)
		c.requireLogRetention("a-s0-orderer2", 0)
		c.retainLog(time.Hour)
		c.updateNodes("shortened", firstOrderer)
		c.updateNodes("next", nodes...)
		c.requireLogRetention(firstExecutor, time.Hour)
	}
}

func TestOldDirectoryCannotRevertLifetimeWiringOrAddresses(t *testing.T) {
	t.Parallel()
	for setting, changeSetting := range map[string]func(ceremony) UpdateOptions{
		"the certificate lifetime": func(ceremony) UpdateOptions { return UpdateOptions{CertificateLifetime: 2400 * time.Hour} },
		"the wiring":               func(ceremony) UpdateOptions { return UpdateOptions{Inventory: parseInventory("operator_port: 7401")} },
		"the address of b-s0-orderer1": func(c ceremony) UpdateOptions {
			c.publishPartnerPort(7777)
			return UpdateOptions{}
		},
	} {
		c, nodes := startBundledCeremony(t), allOrderers[:3]
		c.updateNodes("common", nodes...)
		restore := c.backUpDirectory()
		options := changeSetting(c)
		c.writeUpdatesWith("lost", options)
		for _, node := range nodes {
			c.requireNoError(c.applyUpdate("lost", node))
		}
		expected := c.readConfig(firstOrderer)
		// An update would otherwise read the partner's new manifest.
		c.requireNoError(os.RemoveAll(c.exchange))

		restore()
		c.updateNodes("first")
		c.updateNodes("stale", allOrderers[3])
		c.requireError(c.applyUpdate("stale", firstOrderer), "it changes "+setting)
		restore()
		c.requireNoError(c.recoverFromNodes(nodes...))
		c.updateNodes("recovered", nodes...)
		actual := c.readConfig(firstOrderer)
		if transport.GetCertificateLifetime(actual.Tls.Certificate) != transport.GetCertificateLifetime(expected.Tls.Certificate) ||
			actual.OperatorAddress != expected.OperatorAddress || !slices.EqualFunc(actual.Peers, expected.Peers, func(a, b *wire.Endpoint) bool { return proto.Equal(a, b) }) {
			t.Errorf("the recovered directory has reverted %s", setting)
		}
		c.writeUpdatesWith("later", UpdateOptions{CertificateLifetime: time.Hour})
		c.requireNoError(c.applyUpdate("later", firstOrderer))
	}
}

func TestRecoveryTakesLongestRetentionOfUnfinishedUpdate(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ earlier, lost, expected time.Duration }{{0, time.Hour, 0}, {time.Minute, time.Hour, time.Hour}, {time.Hour, 0, 0}} {
		c, nodes := startBundledCeremony(t), []string{firstExecutor, firstOrderer, "a-s0-orderer1"}
		c.retainLog(test.earlier)
		c.updateNodes("earlier", nodes...)
		restore := c.backUpDirectory()
		c.retainLog(test.lost)
		c.updateNodes("lost", firstExecutor)
		restore()
		c.requireNoError(c.recoverFromNodes(nodes...))
		c.updateNodes("recovered", nodes...)
		c.requireLogRetention(firstOrderer, test.expected)
	}
}

func TestOldDirectoryCannotMakeNodesTrustRefusedKey(t *testing.T) {
	t.Parallel()
	c, nodes := startBundledCeremony(t), []string{firstExecutor, firstOrderer, "a-s0-orderer1"}
	c.replaceMachine("a-s0-orderer3", &wiring.Inventory{})
	for _, node := range nodes {
		c.requireNoError(c.applyUpdate("replacement", node))
	}
	restore := c.backUpDirectory()
	c.confirmRunningNodes(func(*nodestate.State) {}, "a-s0-orderer3")
	c.updateNodes("refusal", firstExecutor)
	restore()
	c.updateNodes("first")
	c.updateNodes("stale")
	c.requireError(c.applyUpdate("stale", firstExecutor), "trusts a retired orderer key")
	restore()
	c.requireNoError(c.recoverFromNodes(nodes...))
	c.updateNodes("recovered", nodes...)
	if len(c.readConfig(firstOrderer).Directory.LastRefusedKey) == 0 {
		t.Error("the recovery has dropped the refusal")
	}
}

func TestRecoveryIssuesKeyAndRecordsThatOnlyTheBackupHas(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.acceptImportedPair()
	restore := c.backUpDirectory()
	c.updateNodes("lost", firstExecutor)
	restore()
	c.requireNoError(c.recoverFromNodes(firstOrderer, "a-s0-orderer1", firstExecutor))
	c.updateNodes("recovered", firstExecutor)
	c.requireNoError(c.applyAfterLoss("recovered", "a-s0-executor1"))
	if c.countIncoming("a-s0-executor1", "*") == 0 {
		t.Error("the executor lacks the imported records")
	}
	c.updateNodes("next", "a-s0-executor1")
	c.requireNoError(c.applyAfterLoss("next", "a-s0-executor2"))
}
