package harness

import (
	"errors"
	"os"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/require"
)

// RemoveCertificateRevocations keeps the revocation file at path from informing the orderers,
// whose rejections would hide the check that a test is about.
func RemoveCertificateRevocations(t testing.TB, path string) {
	file := require.Value(config.LoadRevocations(path))
	file.CertificateRevocations = nil
	require.NoError(t, errors.Join(os.Remove(path), config.SaveRevocations(path, file)))
}
