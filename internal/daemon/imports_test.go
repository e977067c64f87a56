package daemon_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

const modulePrefix = "pinegate.example/cordon/"

// listExecutorPackages returns the paths of stages. The compiler already keeps a stage from importing its caller.
func listExecutorPackages(stages ...string) (paths []string) {
	for _, stage := range stages {
		paths = append(paths, "internal/executor/"+stage)
	}
	return paths
}

func TestForbiddenImports(t *testing.T) {
	plaintextPackages := []string{"internal/crypto/seal", "internal/submission", "internal/storage/records"}
	forbiddenByImporter := map[string][]string{
		"internal/orderer/...":        plaintextPackages,
		"internal/filter/...":         plaintextPackages,
		"internal/executor/plan":      listExecutorPackages("prepare", "apply", "exchange", "release", "statesync"),
		"internal/executor/prepare":   listExecutorPackages("apply", "exchange", "release", "statesync"),
		"internal/executor/apply":     listExecutorPackages("prepare", "exchange", "release", "statesync"),
		"internal/executor/exchange":  listExecutorPackages("prepare", "apply", "release", "statesync"),
		"internal/executor/release":   listExecutorPackages("prepare", "exchange", "statesync"),
		"internal/executor/statesync": listExecutorPackages("prepare", "exchange", "release"),
		"cmd/cordon":                  {"internal/sim", "test", "examples", "experiments", "internal/require", "internal/transport/transporttest"},
	}
	// Only the orderer's root connects its parts.
	entries, err := os.ReadDir("../orderer")
	require.NoError(t, err)
	for _, entry := range entries {
		if entry.IsDir() && entry.Name() != "testdata" {
			forbiddenByImporter["internal/orderer/"+entry.Name()] = []string{"internal/orderer", "internal/storage"}
		}
	}
	for importer, forbidden := range forbiddenByImporter {
		// Packages named *test are fixtures, which only tests import.
		const format = `{{range .Deps}}{{$.ImportPath}} {{.}}{{"\n"}}{{end}}`
		output, err := exec.CommandContext(t.Context(), "go", "list", "-f", format, modulePrefix+importer).Output()
		if err != nil || len(output) == 0 {
			t.Errorf("go list %s printed %d bytes, error %v", importer, len(output), err)
		}
		for line := range strings.Lines(string(output)) {
			importPath, dependency, _ := strings.Cut(strings.TrimSpace(line), " ")
			if importPath == modulePrefix+"internal/orderer/admission" && dependency == modulePrefix+"internal/orderer/flowcontrol" {
				continue // Admission applies flow control, which calls no other part.
			}
			for _, prefix := range forbidden {
				if strings.HasPrefix(dependency+"/", modulePrefix+prefix+"/") && !strings.HasSuffix(importPath, "test") {
					t.Errorf("%s depends on %s", importPath, dependency)
				}
			}
		}
	}
}
