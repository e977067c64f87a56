package config

import (
	"encoding/base64"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestNodeConfigRoundTrip(t *testing.T) {
	directory := t.TempDir()
	t.Chdir(directory)
	path := filepath.Join("node", "config.json")
	saved := &wire.NodeConfig{Node: 7, SigningSeed: []byte("seed"), DataDirectory: "data", AdminSocket: "/run/admin.sock"}
	require.NoError(t, SaveNodeConfig(path, saved))
	require.NoError(t, os.Chmod(path, 0o644))
	require.NoError(t, SaveNodeConfig(path, saved))
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 || saved.FormatVersion != 0 {
		t.Fatalf("file is %v with error %v, expected mode 0600 and an unmodified argument", info, err)
	}
	loaded, err := LoadNodeConfig(path)
	require.NoError(t, err)
	saved.FormatVersion, saved.DataDirectory = FormatVersion, filepath.Join(directory, "node", "data")
	if !proto.Equal(loaded, saved) {
		t.Fatalf("loaded %v, expected %v", loaded, saved)
	}
}

func TestClientProfileRoundTripWithByteOrderMark(t *testing.T) {
	path := filepath.Join(t.TempDir(), "profile.json")
	saved := &wire.ClientProfile{FormatVersion: FormatVersion, Company: 2, SigningSeed: []byte("seed")}
	require.NoError(t, SaveClientProfile(path, saved))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("\uFEFF"), content...), 0o600))
	if loaded, err := LoadClientProfile(path); err != nil || !proto.Equal(loaded, saved) {
		t.Fatalf("loaded %v with error %v, expected %v", loaded, err, saved)
	}
}

func TestErrorsNameTheCauseButNoSecret(t *testing.T) {
	secret := base64.StdEncoding.EncodeToString([]byte("a secret of thirty-two bytes...."))
	for content, expected := range map[string]string{
		`{}`:                                    "format_version is 0",
		`{"format_version": 2}`:                 "format_version is 2",
		`{"format_version": 3, "new_field": 1}`: "format_version is 3",
		`{"format_version": 1, "nodes": 1}`:     `unknown field "nodes" at line 1:23`,
		`{"format_version": 1, "signing_seed": "SECRET!"}`: "invalid value for bytes field signingSeed",
		`{"format_version": 1, "signing_seed": SECRET}`:    "invalid JSON at line 1:39",
		`{"format_version": 1, "SECRET": 1}`:               "at line 1:23",
		`{"format_version": 1, "tls": "SECRET"}`:           "at line 1:30",
		`{"format_version": 1, "signing_seed": "SECRET`:    "invalid JSON",
	} {
		err := decodeMessage([]byte(strings.ReplaceAll(content, "SECRET", secret)), &wire.NodeConfig{})
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), secret[:8]) {
			t.Errorf("%s: error = %v, expected %q and no secret", content, err, expected)
		}
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"format_version": 1, "tls": {"private_key": "AAAA"}}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		nodeConfig, profile := &wire.NodeConfig{}, &wire.ClientProfile{}
		if decodeMessage(content, nodeConfig) == nil && nodeConfig.FormatVersion != FormatVersion ||
			decodeMessage(content, profile) == nil && profile.FormatVersion != FormatVersion {
			t.Fatal("another format version was accepted")
		}
	})
}

func TestDamagedNodeConfigIsRefusedOrUnchanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.json")
	saved := &wire.NodeConfig{
		FormatVersion: FormatVersion, SigningSeed: []byte("seed"), ReleaseShare: []byte("share"), UpdateSecret: []byte("secret"),
		Directory: &wire.Directory{Parameters: &wire.Parameters{ExecutorFaults: 1}},
	}
	for _, writeConfig := range []func(string, *wire.NodeConfig) error{SaveNodeConfig, RewriteNodeConfig} {
		require.NoError(t, writeConfig(path, saved))
		content := require.Value(os.ReadFile(path))
		for offset := range content {
			content[offset] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
			if loaded, err := ReadNodeConfig(path); err == nil && !proto.Equal(loaded, saved) {
				t.Fatalf("a flipped bit at offset %d gives %v without an error", offset, loaded)
			}
			content[offset] ^= 1
		}
	}
}

// Unlike the key of epoch 0 and a share, a rotated key of format 1 has no public key in an executor's configuration.
func TestChecksumCoversRotatedKeyOfFormat1(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.json")
	stored := require.Value(addChecksum(&wire.NodeConfig{
		FormatVersion: FormatVersion, CollectionSecrets: []*wire.CollectionSecret{{Collection: 1, KeyEpoch: 1, Secret: []byte("secret")}},
	}))
	require.NoError(t, writeFile(path, stored))
	require.Value(LoadNodeConfig(path))
	stored.CollectionSecrets[0].Secret[0] ^= 1
	require.NoError(t, writeFile(path, stored))
	if _, err := LoadNodeConfig(path); err == nil {
		t.Fatal("a flipped bit in the secret of key epoch 1 gives no error")
	}
}

func TestNodeConfigWithoutChecksumIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "config.json")
	require.NoError(t, writeFile(path, &wire.NodeConfig{FormatVersion: FormatVersion, Node: 7}))
	for _, readConfig := range []func(string) (*wire.NodeConfig, error){ReadNodeConfig, LoadNodeConfig} {
		if _, err := readConfig(path); err == nil || !strings.Contains(err.Error(), "has no checksum") {
			t.Errorf("the error is %v, expected one that names the missing checksum", err)
		}
	}
	if stored, hasChecksum, err := ReadUnverifiedNodeConfig(path); stored.GetNode() != 7 || hasChecksum || err != nil {
		t.Errorf("ReadUnverifiedNodeConfig = %v, %t, %v; expected node 7 without a checksum", stored, hasChecksum, err)
	}
}
