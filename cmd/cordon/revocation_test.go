package main

import (
	"encoding/hex"
	"errors"
	"io"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/require"
)

func TestRevocationOfUnrecordedKeyIsNoSuccess(t *testing.T) {
	spec := provisiontest.NewPairSpec(1, 0)
	deployment, name := require.Value(local.Prepare(t.Context(), t.TempDir(), spec, local.Options{})), spec.Companies[0]
	revokeKey := func(key []byte) error {
		root, path := newRootCommand(), filepath.Join(t.TempDir(), "revocation.json")
		root.SetOut(io.Discard)
		root.SetArgs([]string{"client", "revoke", "--dir", deployment.GetCompanyDirectory(name), "--key", hex.EncodeToString(key), "--output", path})
		err := root.ExecuteContext(t.Context())
		require.Value(config.LoadRevocations(path))
		return err
	}
	profile := require.Value(config.LoadClientProfile(deployment.GetClientProfilePath(name, 0)))
	key := require.Value(crypto.DerivePublicKey(profile.SigningSeed))
	require.NoError(t, revokeKey(key))
	key[0] ^= 1
	// The first attempt leaves a record of the revocation, but none of an issue.
	for range 2 {
		err := revokeKey(key)
		if outcome, found := errors.AsType[*clientcli.OutcomeError](err); !found || outcome.GetExitCode() != clientcli.ExitUnknown {
			t.Fatalf("a key with one wrong digit gives the error %v, expected exit code %d", err, clientcli.ExitUnknown)
		}
	}
}
