package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestCollectionThatStartsInCurrentFormatAdmitsOnlyClientsOfV040(t *testing.T) {
	parent := harness.ReserveMachine(t)
	directory, configPath := filepath.Join(parent, "d"), filepath.Join(parent, "consortium.yaml")
	u := &upgrade{t: t, oldProgram: harness.BuildRelease(t, harness.Version040)}
	require.NoError(t, os.WriteFile(configPath, []byte("companies: [maker]\nfilter_faults: 0\n"), 0o600))
	harness.RunCommand(t, "dev", "up", "--config", configPath, "--dir", directory)
	defer harness.RunCommand(t, "dev", "down", "--dir", directory)
	u.Deployment = harness.Open(t, nil, directory)

	u.runProgram(u.oldProgram, "put maker lot released --idempotency-key first %s", u.getClientFlags("maker"))
	if output := u.runProgram(u.oldProgram, "scan maker lot %s", u.getClientFlags("maker")); !strings.Contains(output, "released") {
		t.Errorf("the scan printed %q, expected the record", output)
	}
	u.expectError("required_format is 5", u.oldProgram, "node --config %s", u.FindNode("maker-s0-executor0").GetConfigPath())
}
