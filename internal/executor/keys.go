package executor

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// stateMACLabel is the label of Statement.StateMac.
const stateMACLabel = "checkpoint"

// epochKey is a collection's key in one key epoch.
type epochKey struct {
	*keyring.Key
	opener *submission.Opener
}

// isSplit reports whether the executor has a share of the private key, and not all of it.
func (k epochKey) isSplit() bool { return len(k.Shares) > 0 }

// epochKeys holds a collection's keys by epoch. Epoch 0 verifies the genesis, and
// the other retired ones serve replay and state transfer.
type epochKeys map[uint32]epochKey

// loadKeyrings returns the keyring of each collection in directory. All openers share one credential cache.
func loadKeyrings(config *wire.NodeConfig, directory *ledger.Directory) (map[ledger.CollectionID]epochKeys, error) {
	keyrings := make(map[ledger.CollectionID]epochKeys)
	var first *submission.Opener
	for _, secret := range config.CollectionSecrets {
		collection := directory.FindCollection(ledger.CollectionID(secret.GetCollection()))
		if collection == nil {
			continue
		}
		key, err := keyring.LoadCollectionKey(config, collection, secret.KeyEpoch)
		if err != nil {
			return nil, err
		}
		opener := submission.NewOpener(directory, collection, key.CollectionKey, secret.KeyEpoch)
		if first == nil {
			first = opener
		}
		if opener.ShareCredentials(first); keyrings[collection.ID] == nil {
			keyrings[collection.ID] = epochKeys{}
		}
		keyrings[collection.ID][secret.KeyEpoch] = epochKey{key, opener}
	}
	for _, collection := range directory.Collections {
		if !keyrings[collection.ID].HasEpoch(0) {
			return nil, fmt.Errorf("configuration has no secret for collection %q", collection.Name)
		}
	}
	return keyrings, nil
}

func (k epochKeys) HasEpoch(keyEpoch uint32) bool { return k[keyEpoch].opener != nil }

// canExecute reports whether the configuration has the keys, the members and the dependencies that header names.
func (w *worker) canExecute(header *ledger.Header) bool {
	return w.keys.HasEpoch(header.KeyEpoch) && w.collection.KnowsMembers(header) && w.directory.KnowsAuthorities(header) &&
		!slices.ContainsFunc(header.AddedDependencies, func(id uint64) bool {
			return !w.collection.HasSuperset(ledger.CollectionID(id)) && !w.collection.IsForeignDependency(ledger.CollectionID(id))
		})
}

// GetOpener requires that k has the key epoch of header.
func (k epochKeys) GetOpener(header *ledger.Header) *submission.Opener {
	return k[header.KeyEpoch].opener
}

// ComputeStateMAC requires that the keyring has keyEpoch.
func (k epochKeys) ComputeStateMAC(keyEpoch uint32, digest ledger.Hash) []byte {
	mac := k[keyEpoch].ComputeMAC(stateMACLabel, digest[:])
	return mac[:]
}

// ComputeSaltMAC requires that the keyring has keyEpoch.
func (k epochKeys) ComputeSaltMAC(keyEpoch uint32, digest ledger.Hash) ledger.Hash {
	return k[keyEpoch].ComputeMAC("salt-seed", digest[:])
}
