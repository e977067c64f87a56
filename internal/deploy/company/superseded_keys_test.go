package company

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func TestNewKeyReplacesUnissuedApprovalOfAddition(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	for _, step := range []struct {
		company string
		options MembershipOptions
	}{{"a", MembershipOptions{}}, {"b", MembershipOptions{Sender: "a"}}, {"a", MembershipOptions{NeedsNewKey: true}}, {"b", MembershipOptions{Sender: "a"}}} {
		step.options.Collection, step.options.AddedMember, step.options.ExchangeDirectory = "a+b", "c", c.exchange
		c.runSteps(step.company, func(d *Directory) error {
			_, err := d.ChangeMembers(step.options)
			return err
		})
	}
	c.runSteps("ab", func(d *Directory) error {
		if approvals := d.state.Collections["a+b"].Agreement.Approvals; len(approvals) != 1 || require.Value(ledger.ParseChange(approvals[0].Change)).KeyEpoch != 2 {
			t.Errorf("%s has %d approvals, expected only that of the key which the added member has got", d.getName(), len(approvals))
		}
		return nil
	})
	c.updateNodes("added", firstExecutor)
}

// v0.2.0 demands every key epoch in RotatedSecrets from the executors, and must not reuse a dropped one.
func TestStateFileListsNoDroppedKeyAsRotated(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("lost", allExecutors[1])
	c.requireNoError(c.rotateKeys("a", "a"))
	var stored struct {
		Collections map[string]struct {
			Agreement        provision.Agreement
			ReservedKeyEpoch uint32 `json:"reserved_key_epoch"`
		}
	}
	c.requireNoError(json.Unmarshal(require.Value(os.ReadFile(filepath.Join(c.root, "a", stateName))), &stored))
	if a := stored.Collections["a"]; len(a.Agreement.RotatedSecrets) != 1 || a.Agreement.RotatedSecrets[0].KeyEpoch != 2 || a.ReservedKeyEpoch != 1 {
		t.Errorf("the file has %d rotated keys and reserves epoch %d, expected only key 2, and epoch 1", len(a.Agreement.RotatedSecrets), a.ReservedKeyEpoch)
	}
	c.updateNodes("repeated", allExecutors...)
}

func TestRecoveryAdoptsReleaseKeyOfSingleOrderer(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	restore, updated := c.backUpDirectory(), []string{firstExecutor, "a-s0-executor2", firstOrderer}
	c.replaceMachine("a-s0-executor1", &wiring.Inventory{})
	for _, node := range updated {
		c.requireNoError(c.applyUpdate("replacement", node))
	}
	restore()
	c.requireNoError(c.recoverFromNodes(append(updated, "a-s0-orderer1", "a-s0-orderer2")...))
	c.updateNodes("recovered", append(updated, "a-s0-executor1", "a-s0-orderer1")...)
	directory := require.Value(ledger.NewDirectory(c.readConfig("a-s0-orderer1").Directory, crypto.NewSuite()))
	if key := require.Value(directory.GetReleaseVerifier(ledger.ClusterID{Company: 1})); key.Generation != 1 {
		t.Errorf("the release key has generation %d, expected 1", key.Generation)
	}
}
