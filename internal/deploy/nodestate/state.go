package nodestate

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

const (
	publicKeyBytes = 32
	// maxFormat admits the formats of later programs, since a node may be upgraded before the directory's machine.
	maxFormat = 255
)

// versionPattern matches the module versions that the Go toolchain records, and "(devel)".
var versionPattern = regexp.MustCompile(`^[0-9A-Za-z.+()-]{1,64}$`)

// State is a node's report about its program and its configuration.
type State struct {
	Node ledger.NodeID `json:"node"`
	// ProgramVersion and NewestFormat describe the node's process or, if it is stopped, the program that wrote the state.
	ProgramVersion string        `json:"program_version"`
	NewestFormat   ledger.Format `json:"newest_format"`
	IsRunning      bool          `json:"is_running"`
	IsReady        bool          `json:"is_ready"`
	// Revision is the one that the process has loaded or, if it is stopped, that of the configuration file.
	Revision uint64 `json:"revision"`
	// WrittenAt is in Unix seconds, by the node's clock. It is zero in an export, and if v0.3.0 wrote the state.
	WrittenAt int64 `json:"written_at,omitempty"`
	// ShareGeneration is that of the node's cluster in its configuration.
	ShareGeneration uint32 `json:"share_generation"`
	// EnvelopeKey is the public key to which the node's updates are encrypted. A state of v0.4.0 and an export have none.
	EnvelopeKey []byte `json:"envelope_key,omitempty"`
	// AuthorityPin is that of the configuration.
	AuthorityPin []byte `json:"authority_pin,omitempty"`
	// UpdateKey is the public key of an executor's update secret, if it has one.
	UpdateKey   []byte       `json:"update_key,omitempty"`
	Collections []Collection `json:"collections"`
	// Export is set only by WriteExport.
	Export *Export `json:"export,omitempty"`
	// Certificate is set only by Load, to the one with which the node has signed the state.
	Certificate []byte `json:"-"`
}

// Collection is the state of one collection in the node's configuration.
type Collection struct {
	ID ledger.CollectionID `json:"id,string"`
	// IsStarted reports whether the node has a block after the genesis, and Format is that of its last block.
	// Both are zero for a stopped node.
	IsStarted bool          `json:"is_started"`
	Format    ledger.Format `json:"format"`
	// AuthorityEpoch is node.CollectionStatus.AuthorityEpoch.
	AuthorityEpoch uint32 `json:"authority_epoch,omitempty"`
	// Keys are those of which an executor has stored a valid share.
	Keys []Key `json:"keys,omitempty"`
}

// Key identifies a collection's key. The epoch alone would not, since a restored company directory can use it again.
type Key struct {
	KeyEpoch  uint32 `json:"key_epoch"`
	PublicKey []byte `json:"public_key"`
}

// FindCollection returns the zero value if the node lacks collection id.
func (s State) FindCollection(id ledger.CollectionID) Collection {
	for _, collection := range s.Collections {
		if collection.ID == id {
			return collection
		}
	}
	return Collection{}
}

// HasKey reports whether the executor has a share of publicKey in keyEpoch.
func (c Collection) HasKey(keyEpoch uint32, publicKey []byte) bool {
	return slices.ContainsFunc(c.Keys, func(key Key) bool { return key.KeyEpoch == keyEpoch && bytes.Equal(key.PublicKey, publicKey) })
}

// checkFields quotes no value in its errors, since a faulty executor chooses those.
func (s State) checkFields() error {
	isExecutor := s.Node.Role() == ledger.RoleExecutor
	switch {
	case !versionPattern.MatchString(s.ProgramVersion):
		return fmt.Errorf("program_version does not match %s", versionPattern)
	case s.NewestFormat < ledger.Format2 || s.NewestFormat > maxFormat:
		return fmt.Errorf("newest_format is outside %d..%d", ledger.Format2, maxFormat)
	case len(s.EnvelopeKey) > 0 && len(s.EnvelopeKey) != publicKeyBytes:
		return fmt.Errorf("envelope_key is not a key of %d bytes", publicKeyBytes)
	case len(s.AuthorityPin) > 0 && len(s.AuthorityPin) != publicKeyBytes:
		return fmt.Errorf("authority_pin is not a key of %d bytes", publicKeyBytes)
	case len(s.UpdateKey) > 0 && (!isExecutor || len(s.UpdateKey) != publicKeyBytes):
		return fmt.Errorf("update_key is not an executor's key of %d bytes", publicKeyBytes)
	}
	isListed := map[ledger.CollectionID]bool{}
	for _, collection := range s.Collections {
		if isListed[collection.ID] || collection.Format > s.NewestFormat {
			return errors.New("a collection is listed twice, or its format exceeds newest_format")
		}
		isListed[collection.ID] = true
		for index, key := range collection.Keys {
			if !isExecutor || len(key.PublicKey) != publicKeyBytes || index > 0 && key.KeyEpoch <= collection.Keys[index-1].KeyEpoch {
				return fmt.Errorf("keys is not an executor's list of %d-byte keys with ascending key_epoch", publicKeyBytes)
			}
		}
	}
	return nil
}
