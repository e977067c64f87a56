//go:build linux

package deployment

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// The package is installed under a temporary root, where its scripts do not call systemctl.
func TestDebianPackageReplacesArchiveAndKeepsNodeFiles(t *testing.T) {
	for _, tool := range []string{"dpkg", "systemd-sysusers"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("only a Debian system with systemd can install the package: %v", err)
		}
	}
	archive, output, root := t.TempDir(), t.TempDir(), t.TempDir()
	createFile := func(path, content string) string {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		return writeFile(t, path, content)
	}
	runTool := func(name string, arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
		text, err := command.CombinedOutput()
		return string(text), err
	}
	runDpkg := func(arguments ...string) (string, error) {
		return runTool("dpkg", append([]string{"--root", root, "--log", os.DevNull, "--force-script-chrootless,depends,not-root"}, arguments...)...)
	}
	requireSuccess := func(text string, err error) {
		t.Helper()
		if err != nil {
			t.Fatalf("%v\n%s", err, text)
		}
	}
	expectContent := func(path, expected string) {
		t.Helper()
		if content, err := os.ReadFile(filepath.Join(root, path)); !strings.Contains(string(content), expected) {
			t.Errorf("%s has %q and the error %v, expected %q", path, content, err, expected)
		}
	}
	for _, name := range []string{"LICENSE", "CHANGELOG.md", "docs/upgrade.md", "licenses/go/LICENSE"} {
		createFile(filepath.Join(archive, name), name)
	}
	for _, version := range []string{"v0.5.0-rc1", "v0.5.0-3-gabc"} {
		createFile(filepath.Join(archive, "cordon"), version)
		requireSuccess(runTool(harness.GetRepositoryPath(t, ".ci/debian/build"), archive, version, "all", output))
	}
	first, second := filepath.Join(output, "cordon_0.5.0~rc1_all.deb"), filepath.Join(output, "cordon_0.5.0+3.gabc_all.deb")
	createFile(filepath.Join(root, "var/lib/dpkg/status"), "")
	createFile(filepath.Join(root, "var/lib/cordon/config.json"), "keys")
	createFile(filepath.Join(root, "etc/passwd"), "")

	earlierProgram := createFile(filepath.Join(root, "usr/local/bin/cordon"), "v0.4.0")
	if text, err := runDpkg("-i", first); err == nil || !strings.Contains(text, "/usr/local/bin/cordon would take precedence") {
		t.Fatalf("the installation beside an archive's program has the error %v and the output:\n%s", err, text)
	}
	require.NoError(t, os.Remove(earlierProgram))
	requireSuccess(runDpkg("-i", first))
	requireSuccess(runDpkg("--refuse-downgrade", "-i", second))
	expectContent("usr/bin/cordon", "v0.5.0-3-gabc")
	expectContent("usr/lib/systemd/system/cordon-updater.service", "ExecStart=cordon node updater")
	expectContent("etc/passwd", "cordon:")
	requireSuccess(runDpkg("--purge", "cordon"))
	expectContent("var/lib/cordon/config.json", "keys")
}
