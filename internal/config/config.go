package config

import (
	"fmt"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// FormatVersion is the format_version that this program reads and writes.
const FormatVersion = 1

// ReadUnverifiedNodeConfig is ReadNodeConfig, but also accepts a file without a checksum, as v0.1.0 wrote it.
// Any value of such a file may be damaged, so the caller must verify those that it uses.
func ReadUnverifiedNodeConfig(path string) (_ *wire.NodeConfig, hasChecksum bool, _ error) {
	config := &wire.NodeConfig{}
	err := readFile(path, config)
	if hasChecksum = len(config.Checksum) > 0; err == nil && hasChecksum {
		err = verifyAndClearChecksum(config)
	}
	if newest := ledger.CurrentFormat.Encode(); err == nil && config.RequiredFormat > newest {
		err = fmt.Errorf("required_format is %d, but this program's newest format is %d", config.RequiredFormat, newest)
	}
	if err != nil {
		return nil, false, fmt.Errorf("load node configuration %s: %w", path, err)
	}
	return config, hasChecksum, nil
}

// ReadNodeConfig reads a node's configuration as it is stored, and verifies its checksum.
func ReadNodeConfig(path string) (*wire.NodeConfig, error) {
	config, hasChecksum, err := ReadUnverifiedNodeConfig(path)
	if err == nil && !hasChecksum {
		return nil, fmt.Errorf("node configuration %s has no checksum; if v0.1.0 wrote it, apply the node's update first, "+
			"or run \"cordon dev up\" in a development deployment; see docs/upgrade-v0.1.0.md", path)
	}
	return config, err
}

// LoadNodeConfig is ReadNodeConfig followed by ResolvePaths.
func LoadNodeConfig(path string) (*wire.NodeConfig, error) {
	config, err := ReadNodeConfig(path)
	if err != nil {
		return nil, err
	}
	return ResolvePaths(path, config)
}

// ResolvePaths returns a copy of stored whose data_directory and admin_socket are resolved against the directory of path.
func ResolvePaths(path string, stored *wire.NodeConfig) (*wire.NodeConfig, error) {
	baseDirectory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("load node configuration %s: %w", path, err)
	}
	config := proto.CloneOf(stored)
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

// EncodeNodeUpdate sets the format version of update, and returns its JSON form.
func EncodeNodeUpdate(update *wire.NodeUpdate) ([]byte, error) {
	update.FormatVersion = FormatVersion
	return encodeMessage(update)
}

// DecodeNodeUpdate reverses EncodeNodeUpdate.
func DecodeNodeUpdate(content []byte) (*wire.NodeUpdate, error) {
	update := &wire.NodeUpdate{}
	return update, decodeMessage(content, update)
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
