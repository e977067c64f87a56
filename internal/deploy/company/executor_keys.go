package company

import (
	"fmt"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// executorKeys is what the directory needs for the updates of one executor in one share generation.
type executorKeys struct {
	ShareGeneration uint32 `json:"share_generation"`
	// UpdateKey is the public key of the executor's NodeConfig.UpdateSecret.
	UpdateKey []byte `json:"update_key"`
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

// generateUpdateSecret gives an executor's first configuration a secret that no copy of the directory has.
func (d *Directory) generateUpdateSecret(nodeConfig *wire.NodeConfig) (err error) {
	if node := ledger.NodeID(nodeConfig.Node); node.Role() == ledger.RoleExecutor {
		var keys executorKeys
		nodeConfig.UpdateSecret, keys.UpdateKey, err = seal.GenerateMessageKey(d.env.Random)
		d.setExecutorKeys(node, keys)
	}
	return err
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
		d.setExecutorKeys(transcript.Cluster.Executor(index), executorKeys{transcript.NextKeys.ShareGeneration, entry.UpdateKey, salt})
	}
	return nil
}
