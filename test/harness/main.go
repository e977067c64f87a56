package harness

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
)

// CordonPackage is the import path of the cordon command.
const CordonPackage = "pinegate.example/cordon/cmd/cordon"

var (
	buildDirectory string
	// executables maps an import path to a func() (string, error) that builds it once.
	executables sync.Map
	// liveDeployments holds the *local.Deployment of each running test.
	liveDeployments sync.Map
)

// Main runs the tests of a package that uses the harness. Call it from TestMain.
func Main(m *testing.M) {
	var err error
	if buildDirectory, err = os.MkdirTemp("", "cordon-build-"); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	go func() {
		<-signals
		liveDeployments.Range(func(key, _ any) bool {
			_ = local.KillNodes(key.(*local.Deployment).Nodes...)
			_ = os.RemoveAll(filepath.Dir(key.(*local.Deployment).Directory))
			return true
		})
		exitProcess(1)
	}()
	exitProcess(m.Run())
}

func exitProcess(exitCode int) {
	_ = os.RemoveAll(buildDirectory)
	os.Exit(exitCode)
}

// BuildExecutable builds a main package, once per process, and returns its path. Under -short it skips the test.
func BuildExecutable(t testing.TB, importPath string) string {
	t.Helper()
	require.SkipIfShort(t)
	if buildDirectory == "" {
		t.Fatal("TestMain does not call harness.Main")
	}
	build, _ := executables.LoadOrStore(importPath, sync.OnceValues(func() (string, error) {
		// Listing the sources makes them inputs of the cached test result.
		for _, name := range []string{"cmd", "internal", "test"} {
			_ = filepath.WalkDir(GetRepositoryPath(t, name), func(string, fs.DirEntry, error) error { return nil })
		}
		path := filepath.Join(buildDirectory, filepath.Base(importPath))
		if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", path, importPath).CombinedOutput(); err != nil {
			return "", fmt.Errorf("build %s: %w\n%s", importPath, err, output)
		}
		return path, nil
	}))
	path, err := build.(func() (string, error))()
	require.NoError(t, err)
	return path
}

var findModuleFile = sync.OnceValues(exec.Command("go", "env", "GOMOD").Output)

// GetRepositoryPath resolves path against the root of the module.
func GetRepositoryPath(t testing.TB, path string) string {
	t.Helper()
	moduleFile, err := findModuleFile()
	require.NoError(t, err)
	return filepath.Join(filepath.Dir(strings.TrimSpace(string(moduleFile))), path)
}
