package nodestate

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node/host"
	"pinegate.example/cordon/internal/wire"
)

// WriteCurrent writes the state of the node at configPath to outputPath. It runs on that node's machine.
func WriteCurrent(ctx context.Context, configPath, outputPath string) error {
	nodeConfig, err := config.LoadNodeConfig(configPath)
	if err != nil {
		return err
	}
	state, err := collectState(ctx, nodeConfig)
	if err == nil {
		err = Save(outputPath, state, nodeConfig.Tls)
	}
	if err != nil {
		return fmt.Errorf("write the node state %s: %w", outputPath, err)
	}
	return nil
}

// EncodeCurrent returns the content that WriteCurrent would write.
func EncodeCurrent(ctx context.Context, configPath string) ([]byte, error) {
	nodeConfig, err := config.LoadNodeConfig(configPath)
	if err != nil {
		return nil, err
	}
	state, err := collectState(ctx, nodeConfig)
	if err != nil {
		return nil, err
	}
	return encodeState(state, nodeConfig.Tls)
}

func collectState(ctx context.Context, nodeConfig *wire.NodeConfig) (State, error) {
	directory, err := ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())
	if err != nil {
		return State{}, err
	}
	node := ledger.NodeID(nodeConfig.Node)
	state := State{
		Node: node, ProgramVersion: host.GetProgramVersion(), NewestFormat: ledger.CurrentFormat, Revision: nodeConfig.Revision, WrittenAt: time.Now().Unix(),
		ShareGeneration: ledger.FindEncodedClusterKeys(nodeConfig.Directory, node.Cluster()).GetShareGeneration(), AuthorityPin: nodeConfig.AuthorityPin,
	}
	if state.EnvelopeKey, err = envelope.DerivePublicKey(nodeConfig); err != nil {
		return State{}, err
	}
	if len(nodeConfig.UpdateSecret) > 0 {
		key, err := seal.NewCollectionKey(nodeConfig.UpdateSecret)
		if err != nil {
			return State{}, fmt.Errorf("update_secret: %w", err)
		}
		state.UpdateKey = key.GetPublicKey()
	}
	for _, collection := range directory.Collections {
		state.Collections = append(state.Collections, Collection{ID: collection.ID, Keys: listValidKeys(nodeConfig, collection.ID)})
	}
	pid, err := daemon.FindLockHolder(nodeConfig.DataDirectory)
	if err != nil || pid == 0 {
		return state, err
	}
	status, err := host.FetchStatus(ctx, nodeConfig.AdminSocket)
	if err == nil {
		state.addStatus(status, directory)
	}
	return state, err
}

// listValidKeys omits a share that does not match its public key.
func listValidKeys(nodeConfig *wire.NodeConfig, id ledger.CollectionID) (keys []Key) {
	for _, secret := range nodeConfig.CollectionSecrets {
		if ledger.CollectionID(secret.Collection) != id {
			continue
		}
		if key, err := keyring.LoadKey(nodeConfig, id, secret.KeyEpoch); err == nil {
			keys = append(keys, Key{secret.KeyEpoch, key.GetPublicKey()})
		}
	}
	slices.SortFunc(keys, func(a, b Key) int { return cmp.Compare(a.KeyEpoch, b.KeyEpoch) })
	return keys
}

// addStatus describes the running process, which may be of an earlier program than the caller.
func (s *State) addStatus(status *host.Status, directory *ledger.Directory) {
	s.ProgramVersion, s.NewestFormat = status.Version, status.NewestFormat
	s.IsRunning, s.IsReady, s.Revision = true, status.Ready, status.Revision
	for _, reported := range status.Collections {
		id := directory.ComputeCollectionID(reported.Name)
		if index := slices.IndexFunc(s.Collections, func(c Collection) bool { return c.ID == id }); index >= 0 {
			s.Collections[index].IsStarted, s.Collections[index].Format = reported.Height >= directory.FindCollection(id).GetFirstHeight(), reported.Format
			s.Collections[index].AuthorityEpoch = reported.AuthorityEpoch
		}
	}
}
