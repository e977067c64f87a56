package config

import (
	"fmt"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// FormatVersion is the format_version that this program reads and writes.
const FormatVersion = 1

// ReadNodeConfig reads a node's configuration as it is stored. It does not check the key pair, which
// neither the node's replacement nor a recovery of the company directory needs.
func ReadNodeConfig(path string) (*wire.NodeConfig, error) {
	return readNodeConfig(path, false)
}

func readNodeConfig(path string, needsKeyPair bool) (*wire.NodeConfig, error) {
	config := &wire.NodeConfig{}
	err := readFile(path, config)
	if err == nil && needsKeyPair && len(config.Checksum) == 0 {
		err = checkKeyPair(config)
	}
	if err == nil {
		err = verifyAndClearChecksum(config)
	}
	if err != nil {
		return nil, fmt.Errorf("load node configuration %s: %w", path, err)
	}
	return config, nil
}

// LoadNodeConfig reads a node's configuration, and checks the key pair of one without a checksum.
// It makes data_directory and admin_socket absolute, resolving them against the directory of path.
func LoadNodeConfig(path string) (*wire.NodeConfig, error) {
	config, err := readNodeConfig(path, true)
	if err != nil {
		return nil, err
	}
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("load node configuration %s: %w", path, err)
	}
	for _, field := range []*string{&config.DataDirectory, &config.AdminSocket} {
		if *field != "" && !filepath.IsAbs(*field) {
			*field = filepath.Join(baseDirectory, *field)
		}
	}
	return config, nil
}

// SaveNodeConfig writes config to path with the current format version,
// creating parent directories. It does not modify config.
func SaveNodeConfig(path string, config *wire.NodeConfig) error {
	stored, err := addChecksum(config)
	if err == nil {
		stored.FormatVersion = FormatVersion
		err = writeFile(path, stored)
	}
	if err != nil {
		return fmt.Errorf("save node configuration %s: %w", path, err)
	}
	return nil
}

// RewriteNodeConfig durably replaces the configuration at path, and keeps the file's owner and mode.
func RewriteNodeConfig(path string, config *wire.NodeConfig) error {
	var content []byte
	stored, err := addChecksum(config)
	if err == nil {
		content, err = encodeMessage(stored)
	}
	if err == nil {
		err = durable.RewriteFile(path, content)
	}
	if err != nil {
		return fmt.Errorf("save node configuration %s: %w", path, err)
	}
	return nil
}

// UpdateName is the file in a node's update directory that holds its wire.NodeUpdate.
const UpdateName = "update.json"

// UpdateGenesisPrefix starts the name of every result of GetUpdateGenesisPath.
const UpdateGenesisPrefix = "genesis-"

// GetUpdateGenesisPath returns the directory in an executor's update that has a new collection's imported records, if any.
func GetUpdateGenesisPath(directory string, collection uint64) string {
	return filepath.Join(directory, fmt.Sprintf("%s%016x", UpdateGenesisPrefix, collection))
}

// LoadNodeUpdate reads the update in directory.
func LoadNodeUpdate(directory string) (*wire.NodeUpdate, error) {
	update := &wire.NodeUpdate{}
	if err := readFile(filepath.Join(directory, UpdateName), update); err != nil {
		return nil, fmt.Errorf("load update %s: %w", directory, err)
	}
	return update, nil
}

// SaveNodeUpdate sets the format version of update and writes it to directory, which it creates.
func SaveNodeUpdate(directory string, update *wire.NodeUpdate) error {
	update.FormatVersion = FormatVersion
	if err := writeFile(filepath.Join(directory, UpdateName), update); err != nil {
		return fmt.Errorf("save update %s: %w", directory, err)
	}
	return nil
}

// LoadClientProfile reads a client's profile.
func LoadClientProfile(path string) (*wire.ClientProfile, error) {
	profile := &wire.ClientProfile{}
	if err := readFile(path, profile); err != nil {
		return nil, fmt.Errorf("load client profile %s: %w", path, err)
	}
	return profile, nil
}

// SaveClientProfile writes profile to path with the current format version,
// creating parent directories. It does not modify profile.
func SaveClientProfile(path string, profile *wire.ClientProfile) error {
	versioned := proto.CloneOf(profile)
	versioned.FormatVersion = FormatVersion
	if err := writeFile(path, versioned); err != nil {
		return fmt.Errorf("save client profile %s: %w", path, err)
	}
	return nil
}
