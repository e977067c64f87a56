package company

import (
	"bytes"
	"encoding/json"
	"testing"

	"pinegate.example/cordon/internal/crypto"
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

func TestDroppedKeysOfEarlierStateFileAreRestored(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.rotateKeys("a", "a"))
	c.updateNodes("lost", allExecutors[1])
	c.requireNoError(c.rotateKeys("a", "a"))
	c.runSteps("a", func(d *Directory) error {
		current, loaded := d.state.Collections["a"], &collectionState{}
		stored, secrets := storedCollectionState{plainCollectionState: plainCollectionState(*current)}, current.Agreement.RotatedSecrets
		if len(secrets) != 2 || !secrets[0].IsAbandoned || secrets[1].KeyEpoch != 2 {
			t.Fatalf("the directory has %d rotated keys, expected a dropped one and key 2", len(secrets))
		}
		stored.DroppedKeys, stored.Agreement.RotatedSecrets = secrets[:1], secrets[1:]
		err := json.Unmarshal(require.Value(json.Marshal(stored)), loaded)
		if !bytes.Equal(require.Value(json.Marshal(loaded)), require.Value(json.Marshal(current))) {
			t.Error("the state that was loaded from the earlier encoding differs")
		}
		return err
	})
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
	c.confirmCurrentStates("a-s0-executor1")
	c.updateNodes("recovered", append(updated, "a-s0-executor1", "a-s0-orderer1")...)
	directory := require.Value(ledger.NewDirectory(c.readConfig("a-s0-orderer1").Directory, crypto.NewSuite()))
	if key := require.Value(directory.GetReleaseVerifier(ledger.ClusterID{Company: 1})); key.Generation != 1 {
		t.Errorf("the release key has generation %d, expected 1", key.Generation)
	}
}
