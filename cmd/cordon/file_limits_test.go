package main

import (
	"io"
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestCommandsRejectOversizedFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("empty.star", nil, 0o600))
	for _, name := range []string{"large.star", "empty_test.star", "certificate.pem", "deployment.json"} {
		require.NoError(t, os.WriteFile(name, nil, 0o600))
		require.NoError(t, os.Truncate(name, 65<<20))
	}
	for line, name := range map[string]string{
		"contract test large.star": "large.star",
		"contract test empty.star": "empty_test.star",
		"status --operator .":      "certificate.pem",
		"status --dir .":           "deployment.json",
		"gateway --profile absent.json --listen 127.0.0.1:0 --tls-cert certificate.pem --tls-key empty.star": "certificate.pem",
	} {
		command := newRootCommand()
		command.SetArgs(strings.Fields(line))
		command.SetOut(io.Discard)
		if err := command.Execute(); err == nil || !strings.Contains(err.Error(), name+" exceeds the limit") {
			t.Errorf("cordon %s has the error %v, expected the size limit of %s", line, err, name)
		}
	}
}
