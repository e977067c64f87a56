package config

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"google.golang.org/protobuf/encoding/protojson"

	"pinegate.example/cordon/internal/wire"
)

// computeChecksum covers the fields that no operator edits, and that a node cannot verify otherwise.
func computeChecksum(config *wire.NodeConfig) []byte {
	covered := &wire.NodeConfig{
		Directory: config.Directory, SigningSeed: config.SigningSeed, ReleaseShare: config.ReleaseShare, UpdateSecret: config.UpdateSecret,
	}
	for _, secret := range config.CollectionSecrets {
		if secret.GetKeyEpoch() > 0 && len(secret.GetSecret()) > 0 {
			covered.CollectionSecrets = append(covered.CollectionSecrets, secret)
		}
	}
	checksum := sha256.Sum256(wire.Encode(covered))
	return checksum[:]
}

// addChecksum returns a copy of config with a checksum. It copies through JSON, which drops unknown fields as the file does.
func addChecksum(config *wire.NodeConfig) (*wire.NodeConfig, error) {
	content, err := protojson.Marshal(config)
	if err != nil {
		return nil, err
	}
	stored := &wire.NodeConfig{}
	if err := protojson.Unmarshal(content, stored); err != nil {
		return nil, redactDecodeError(err)
	}
	stored.Checksum = computeChecksum(stored)
	return stored, nil
}

func verifyAndClearChecksum(config *wire.NodeConfig) error {
	if !bytes.Equal(config.Checksum, computeChecksum(config)) {
		return errors.New("the directory or a key fails the checksum; restore the file from a copy, or replace the node")
	}
	config.Checksum = nil
	return nil
}
