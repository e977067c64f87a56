package company

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/nodestate"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// executorKeys is what the directory needs for the updates of one executor in one share generation.
type executorKeys struct {
	ShareGeneration uint32 `json:"share_generation"`
	// UpdateKey is the public key of the executor's NodeConfig.UpdateSecret.
	UpdateKey []byte `json:"update_key"`
	// IsFromUpdate means that v0.2.0 put the secret into an update, which the executor may not have applied.
	IsFromUpdate bool `json:"is_from_update,omitempty"`
	// RecoverySalt is the value of NodeUpdate.RecoverySalt.
	RecoverySalt []byte `json:"recovery_salt,omitempty"`
}

// getExecutorKeys returns the zero value unless the state has keys of the current share generation. After
// RecoverState it may have those of a replaced executor.
func (d *Directory) getExecutorKeys(executor ledger.NodeID) executorKeys {
	keys := d.state.ExecutorKeys[uint32(executor)]
	if keys.IsFromUpdate || keys.ShareGeneration != d.company.Manifest.Clusters[executor.Cluster().Shard].ShareGeneration {
		return executorKeys{}
	}
	return keys
}

func (d *Directory) setExecutorKeys(executor ledger.NodeID, keys executorKeys) {
	if d.state.ExecutorKeys == nil {
		d.state.ExecutorKeys = map[uint32]executorKeys{}
	}
	d.state.ExecutorKeys[uint32(executor)] = keys
}

// GenerateUpdateSecret gives an executor's configuration a secret that no copy of the directory has.
func GenerateUpdateSecret(random io.Reader, nodeConfig *wire.NodeConfig) (err error) {
	if ledger.NodeID(nodeConfig.Node).Role() == ledger.RoleExecutor {
		nodeConfig.UpdateSecret, err = seal.GenerateCollectionSecret(random)
	}
	return err
}

// storeUpdateKey stores the public key of nodeConfig.UpdateSecret, unless that is empty.
func (d *Directory) storeUpdateKey(nodeConfig *wire.NodeConfig) error {
	if len(nodeConfig.UpdateSecret) == 0 {
		return nil
	}
	key, err := seal.NewCollectionKey(nodeConfig.UpdateSecret)
	if err != nil {
		return err
	}
	executor := ledger.NodeID(nodeConfig.Node)
	generation := d.company.Manifest.Clusters[executor.Cluster().Shard].ShareGeneration
	d.setExecutorKeys(executor, executorKeys{ShareGeneration: generation, UpdateKey: key.GetPublicKey()})
	return nil
}

// adoptUpdateKey stores the update key in state if the directory has none of that executor. It never replaces one,
// because an old copy of the executor's configuration can sign a state too.
func (d *Directory) adoptUpdateKey(state nodestate.State) error {
	if len(state.UpdateKey) == 0 || state.ShareGeneration != d.company.Manifest.Clusters[state.Node.Cluster().Shard].ShareGeneration {
		return nil
	}
	if known := d.getExecutorKeys(state.Node).UpdateKey; len(known) > 0 {
		if !bytes.Equal(known, state.UpdateKey) {
			d.warnings = append(d.warnings, state.Node.FormatName(d.getName())+" has lost its update key, and cannot get the shares of a lost update; replace it")
		}
		return nil
	}
	// An invalid key would make every later update with a collection key fail.
	if _, err := seal.NewSession(d.env.Random, state.UpdateKey, nil); err != nil {
		return fmt.Errorf("invalid update_key: %w", err)
	}
	d.setExecutorKeys(state.Node, executorKeys{ShareGeneration: state.ShareGeneration, UpdateKey: state.UpdateKey})
	return nil
}

// listExecutorsWithoutUpdateKey omits those without a bundle, which will have their update secret.
func (d *Directory) listExecutorsWithoutUpdateKey() []ledger.NodeID {
	return slices.DeleteFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), func(node ledger.NodeID) bool {
		return node.Role() != ledger.RoleExecutor || d.hasKey(node) || len(d.getExecutorKeys(node).UpdateKey) > 0
	})
}

// checkUpdateKeys requires that the directory can keep a copy of every share of a new collection's key.
// That key is in the descriptor, so it can be neither withheld nor dropped.
func (d *Directory) checkUpdateKeys() error {
	if executors := d.listExecutorsWithoutUpdateKey(); len(executors) > 0 {
		return fmt.Errorf("a lost update would lose its key, because the directory has no update keys of %s; "+
			"pass their states from after an update to \"cordon company confirm\", and repeat this command", d.formatNodeNames(executors))
	}
	return nil
}

// checkNewCollectionKeys is checkUpdateKeys for the unissued collections, which v0.2.0 may have accepted without it.
func (d *Directory) checkNewCollectionKeys(member *provision.Member) error {
	for _, collection := range member.Directory.Collections {
		if collection.Format >= ledger.Format2 && member.GetAgreement(collection.ID).Secret != nil {
			if err := d.checkUpdateKeys(); err != nil {
				return fmt.Errorf("collection %q: %w", collection.Name, err)
			}
		}
	}
	return nil
}

// adoptExecutorKeys stores the update keys and recovery salts of a complete transcript. One of v0.1.0 has none.
func (d *Directory) adoptExecutorKeys(transcript *reshare.Transcript) error {
	if len(transcript.Request.RecoveryKey) == 0 {
		return nil
	}
	for index, entry := range transcript.Encoded.Entries {
		salt, err := transcript.DecryptRecoverySalt(d.state.ReshareSecret, index)
		if err != nil {
			return err
		}
		// An invalid key would make every later update with a collection key fail.
		if _, err := seal.NewSession(d.env.Random, entry.UpdateKey, nil); err != nil {
			return fmt.Errorf("invalid update key of %s: %w", transcript.Cluster.Executor(index).FormatName(d.getName()), err)
		}
		d.setExecutorKeys(transcript.Cluster.Executor(index), executorKeys{
			ShareGeneration: transcript.NextKeys.ShareGeneration, UpdateKey: entry.UpdateKey, RecoverySalt: salt,
		})
	}
	return nil
}
