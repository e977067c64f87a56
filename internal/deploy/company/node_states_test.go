package company

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

func (c ceremony) confirmStates(path string) error {
	return c.runStep("a", func(d *Directory) error {
		_, err := d.ConfirmStates([]string{filepath.Join(c.root, path)})
		return err
	})
}

// confirmCurrentStates gives the directory the states of nodes without an update.
func (c ceremony) confirmCurrentStates(nodes ...string) {
	c.Helper()
	c.requireNoError(os.RemoveAll(filepath.Join(c.root, "states")))
	for _, node := range nodes {
		c.requireNoError(nodestate.WriteCurrent(c.Context(), c.getConfigPath(node), filepath.Join(c.root, "states", node+".json")))
	}
	c.requireNoError(c.confirmStates("states"))
}

// buildState returns a valid state of node at revision 0.
func (c ceremony) buildState(node string) nodestate.State {
	return nodestate.State{Node: ledger.NodeID(c.readConfig(node).Node), ProgramVersion: "v1.2.3", NewestFormat: ledger.Format2}
}

func (c ceremony) confirmSignedState(state nodestate.State, identity *wire.TlsIdentity) error {
	c.requireNoError(nodestate.Save(filepath.Join(c.root, "signed.json"), state, identity))
	return c.confirmStates("signed.json")
}

func TestStateNeedsSignatureOfItsNode(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	state, env := c.buildState(firstExecutor), newEnvironment()
	otherAuthority := require.Value(transport.NewAuthority(env.Random, "a", env.Now))
	c.requireError(c.confirmSignedState(state, require.Value(otherAuthority.IssueNode(env.Random, state.Node, 0, env.Now))), "is not issued by")
	c.requireError(c.confirmSignedState(state, c.readConfig(allExecutors[1]).Tls), "is not that of a-s0-executor0")
	partner, partnerState := require.Value(config.ReadNodeConfig(filepath.Join(c.root, "bundles/b/b-s0-executor0/config.json"))), state
	partnerState.Node = ledger.NodeID(partner.Node)
	c.requireError(c.confirmSignedState(partnerState, partner.Tls), "another company's node")
	c.requireNoError(c.confirmSignedState(state, c.readConfig(firstExecutor).Tls))

	path := filepath.Join(c.root, "signed.json")
	valid := string(require.Value(os.ReadFile(path)))
	for content, expected := range map[string]string{
		strings.Replace(valid, "v1.2.3", "v1.2.4", 1):                           "was altered",
		strings.Replace(valid, `"node"`, `"note": "x", "node"`, 1):              "not a complete node state",
		strings.Replace(valid, `"format_version": 1`, `"format_version": 2`, 1): "format_version is 2",
		valid[:len(valid)/2]: "not a complete node state",
		valid + valid:        "not a complete node state",
	} {
		c.requireNoError(os.WriteFile(path, []byte(content), 0o600))
		c.requireError(c.confirmStates("signed.json"), expected)
	}
	c.requireNoError(os.WriteFile(path, []byte("\uFEFF"+strings.ReplaceAll(valid, "\n", "\r\n")), 0o600))
	c.requireNoError(c.confirmStates("signed.json"))
	c.requireError(nodestate.WriteCurrent(c.Context(), c.getConfigPath(firstOrderer), c.getConfigPath(firstOrderer)), "is not a node state")
}

func TestStateWithInvalidFieldIsRefused(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	for expected, alterState := range map[string]func(*nodestate.State){
		"program_version":    func(s *nodestate.State) { s.ProgramVersion = "price: 12" },
		"newest_format":      func(s *nodestate.State) { s.NewestFormat = 1 << 20 },
		"update_key is not":  func(s *nodestate.State) { s.UpdateKey = make([]byte, 33) },
		"invalid update_key": func(s *nodestate.State) { s.UpdateKey = make([]byte, 32) },
		"revision above":     func(s *nodestate.State) { s.Revision = 1 },
		"listed twice":       func(s *nodestate.State) { s.Collections = make([]nodestate.Collection, 2) },
		"32-byte keys":       func(s *nodestate.State) { s.Collections = []nodestate.Collection{{Keys: make([]nodestate.Key, 1)}} },
	} {
		state := c.buildState(firstExecutor)
		alterState(&state)
		c.requireError(c.confirmSignedState(state, c.readConfig(firstExecutor).Tls), expected)
	}
}

func TestStateChangesNoManifestOrOuterUpdate(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.runSteps("a", removeExecutorKeys)
	encodeOutputs := func(output string) (encoded []byte) {
		c.requireNoError(c.writeUpdates(output))
		for _, path := range append(c.listPaths(output+"/*orderer*"), c.listPaths(output+"/*filter*")...) {
			update := c.readUpdate(path).Update
			update.Config.Tls, update.Config.Revision = nil, 0
			if set := update.Config.Supplements; set != nil {
				var moves wire.OrdererMoves
				c.requireNoError(moves.UnmarshalVT(set.Moves.Content))
				moves.Revision = 0
				set.Moves = &wire.SupplementPart{Content: wire.Encode(&moves)}
			}
			encoded = append(encoded, wire.Encode(update)...)
		}
		c.runSteps("a", func(d *Directory) error {
			encoded = append(encoded, d.state.Manifest.frame()...)
			return nil
		})
		return encoded
	}
	expected := encodeOutputs("before")
	c.confirmCurrentStates(allExecutors...)
	if !bytes.Equal(encodeOutputs("after"), expected) {
		t.Error("the executors' states changed the manifest, or the update of a filter or an orderer")
	}
}

func TestStateReplacesNoUpdateKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	state := c.buildState(firstExecutor)
	state.UpdateKey = bytes.Repeat([]byte{9}, 32)
	c.requireNoError(c.confirmSignedState(state, c.readConfig(firstExecutor).Tls))
	c.requireNoError(c.rotateKeys("a", "a"))
	c.requireNoError(c.writeUpdates("lost"))
	c.updateNodes("later", firstExecutor)
	c.requireKeysOf("lost")
}

func TestStateOfRunningReplacementRefusesRetiredKey(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.replaceMachine(firstOrderer, &wiring.Inventory{})
	state := c.buildState(firstOrderer)
	for _, state.IsRunning = range []bool{false, true} {
		output := fmt.Sprintf("running-%t", state.IsRunning)
		c.requireNoError(c.confirmSignedState(state, c.readConfig(firstOrderer).Tls))
		c.requireNoError(c.writeUpdates(output))
		c.requireNoError(c.applyUpdate(output, firstExecutor))
		directory := require.Value(ledger.NewDirectory(c.readConfig(firstExecutor).Directory, crypto.NewSuite()))
		if count := directory.FindCompany(1).GetRefusedKeyCount(); (count == 1) != state.IsRunning {
			t.Errorf("update %s refuses %d keys", output, count)
		}
	}
}

// The updates of a resharing omit some tiers, whose operator hosts return their copies without a state.
func TestConfirmationAcceptsCopyWithoutStates(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.replaceUnconfirmed("a-s0-executor1", &wiring.Inventory{})
	applied, unchanged := filepath.Join(c.root, "replacement"), filepath.Join(c.root, "unchanged")
	c.replaceTree(unchanged, applied)
	c.requireNoError(c.applyUpdate("replacement", firstExecutor))
	c.requireError(c.confirmStates("unchanged"), "no file")
	c.runSteps("a", func(d *Directory) error {
		if nodeCount, err := d.ConfirmStates([]string{unchanged, applied}); err != nil || nodeCount != 1 {
			t.Errorf("ConfirmStates returns %d nodes and the error %v, expected 1 node", nodeCount, err)
		}
		return nil
	})
}
