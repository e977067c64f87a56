package company

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// executorKeys is what the directory needs for the updates of one executor in one share generation.
type executorKeys struct {
	ShareGeneration uint32 `json:"share_generation"`
	// UpdateKey is the public key of the executor's NodeConfig.UpdateSecret.
	UpdateKey []byte `json:"update_key"`
	// IsFromUpdate means that the secret is in the last update, which the executor may not have applied.
	IsFromUpdate bool `json:"is_from_update,omitempty"`
	// RecoverySalt is the value of NodeUpdate.RecoverySalt.
	RecoverySalt []byte `json:"recovery_salt,omitempty"`
}

// getExecutorKeys returns the zero value unless the state has keys of the current share generation. After
// RecoverState it may have those of a replaced executor.
func (d *Directory) getExecutorKeys(executor ledger.NodeID) executorKeys {
	keys := d.state.ExecutorKeys[uint32(executor)]
	if keys.ShareGeneration != d.company.Manifest.Clusters[executor.Cluster().Shard].ShareGeneration {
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
func (d *Directory) storeUpdateKey(nodeConfig *wire.NodeConfig, isFromUpdate bool) error {
	if len(nodeConfig.UpdateSecret) == 0 {
		return nil
	}
	key, err := seal.NewCollectionKey(nodeConfig.UpdateSecret)
	if err != nil {
		return err
	}
	executor := ledger.NodeID(nodeConfig.Node)
	generation := d.company.Manifest.Clusters[executor.Cluster().Shard].ShareGeneration
	d.setExecutorKeys(executor, executorKeys{ShareGeneration: generation, UpdateKey: key.GetPublicKey(), IsFromUpdate: isFromUpdate})
	return nil
}

// needsUpdateSecret reports whether node is a bundled executor whose update secret is from neither its bundle nor a resharing.
func (d *Directory) needsUpdateSecret(node ledger.NodeID) bool {
	keys := d.getExecutorKeys(node)
	return node.Role() == ledger.RoleExecutor && !d.hasKey(node) && (len(keys.UpdateKey) == 0 || keys.IsFromUpdate)
}

// checkUpdateKeys requires that the next update's keys outlast the loss of all unapplied updates.
func (d *Directory) checkUpdateKeys() error {
	if d.state.Escrow.IsConfirmed || !slices.ContainsFunc(d.company.Parameters.ListCompanyNodes(d.company.GetID()), d.needsUpdateSecret) {
		return nil
	}
	if d.state.Escrow.FirstRevision == 0 {
		return errors.New("the executors have no update keys yet, so a lost update would lose its key; " +
			"run \"cordon company update\", apply that, and repeat this command with --from and an orderer's config.json")
	}
	return fmt.Errorf("its key could be lost unless the nodes have applied revision %d or a later one; "+
		"repeat this command with --from and the current config.json of an orderer that has, and was not replaced since; "+
		"or first %s", d.state.Escrow.FirstRevision, update.ExecutorConfirmationRemedy)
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
