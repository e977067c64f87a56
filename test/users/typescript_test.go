package users

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

var usesNPM = flag.Bool("npm", false, "run TestTypeScriptClient, which downloads packages with npm")

func TestTypeScriptClient(t *testing.T) {
	if !*usesNPM {
		t.Skip("needs -npm")
	}
	const collection = "maker-a+supplier"
	companies, directory := []string{"maker-a", "supplier"}, t.TempDir()
	d := harness.Start(t, harness.NewWorkload(harness.Topology{Companies: companies, ShardCount: 1, SharedCollections: [][]string{companies}}))
	examplePath := harness.GetRepositoryPath(t, "examples/orders")
	readFile := func(name string) []byte { return require.Value(os.ReadFile(filepath.Join(examplePath, name))) }
	for _, name := range []string{"package.json", "package-lock.json", "orders.ts", "../../internal/gateway/openapi.yaml"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, filepath.Base(name)), readFile(name), 0o600))
	}
	runNPM := func(arguments ...string) string {
		command := exec.CommandContext(t.Context(), "npm", arguments...)
		command.Dir, command.Stderr = directory, t.Output()
		output, err := command.Output()
		if err != nil {
			t.Fatalf("npm %s: %v: %s", arguments, err, output)
		}
		return string(output)
	}
	runNPM("ci", "--prefer-offline", "--no-audit", "--ignore-scripts")
	arguments := []string{"start", "--silent", collection}
	for _, company := range companies {
		profilePath, tokenPath := d.GetClientProfilePath(company, 0), filepath.Join(directory, company+".token")
		harness.RunCommand(t, "contract", "approve", collection, filepath.Join(examplePath, "orders.star"), "--profile", profilePath, "--timeout", harness.Timeout.String())
		arguments = append(arguments, gateway.StartProcess(t, profilePath, tokenPath, "--timeout", harness.Timeout.String()).URL, tokenPath)
	}
	requireContains(t, string(readFile("README.md")), "```text\n"+runNPM(arguments...)+"```")
}
