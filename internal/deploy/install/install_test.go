package install

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

const startCommand = "systemctl enable --now cordon"

// fakeMachine records the system commands, and fails the one in failingCommand.
type fakeMachine struct {
	Machine
	t              *testing.T
	commands       []string
	failingCommand string
}

func newFakeMachine(t *testing.T) *fakeMachine {
	m := &fakeMachine{t: t}
	m.Machine = Machine{Root: t.TempDir(), RunCommand: func(name string, arguments ...string) error {
		if m.commands = append(m.commands, strings.Join(append([]string{name}, arguments...), " ")); slices.Contains(m.commands, m.failingCommand) {
			return errors.New("injected")
		}
		return nil
	}}
	return m
}

func (m *fakeMachine) expectFile(path string, isExpected bool) {
	m.t.Helper()
	if durable.IsAbsent(filepath.Join(m.Root, path)) == isExpected {
		m.t.Errorf("%s exists: %t, expected %t", path, !isExpected, isExpected)
	}
}

func createFiles(t *testing.T, directory string, names ...string) {
	for _, name := range names {
		path := filepath.Join(directory, name)
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(name), 0o600)))
	}
}

func writeBundle(t *testing.T, nodeConfig *wire.NodeConfig, furtherNames ...string) string {
	path := t.TempDir()
	createFiles(t, path, append(furtherNames, "data/store/votes", "recovery.pub", "etc/systemd/system/cordon.service", "etc/sysusers.d/cordon.conf")...)
	require.NoError(t, config.SaveNodeConfig(filepath.Join(path, "config.json"), nodeConfig))
	return path
}

func TestInstallationContinuesAndStartsNodeAfterDeletingBundle(t *testing.T) {
	m, bundle := newFakeMachine(t), writeBundle(t, &wire.NodeConfig{Node: 1}, "etc/systemd/network/05-cordon-eth0.network")
	m.failingCommand = "systemctl restart systemd-networkd"
	if _, err := m.Install(bundle); err == nil || slices.Contains(m.commands, startCommand) {
		t.Fatalf("the error is %v after the commands %q, expected a failure before the start", err, m.commands)
	}
	m.failingCommand = ""
	if outcome := require.Value(m.Install(bundle)); outcome != Started || m.commands[len(m.commands)-1] != startCommand || len(require.Value(os.ReadDir(bundle))) > 0 {
		t.Errorf("the outcome is %d after the commands %q, expected a start and an empty bundle", outcome, m.commands)
	}
	for _, path := range []string{"var/lib/cordon/config.json", "var/lib/cordon/data/store/votes", "var/lib/cordon/recovery.pub", "etc/systemd/system/cordon.service"} {
		m.expectFile(path, true)
	}
}

func TestCopyOfBundleNeverRestoresInitialVotingState(t *testing.T) {
	m := newFakeMachine(t)
	require.Value(m.Install(writeBundle(t, &wire.NodeConfig{Node: 1})))
	require.NoError(t, os.RemoveAll(filepath.Join(m.Root, "var/lib/cordon/data/store")))
	require.Value(m.Install(writeBundle(t, &wire.NodeConfig{Node: 1})))
	m.expectFile("var/lib/cordon/data/store", false)
	if _, err := m.Install(writeBundle(t, &wire.NodeConfig{Node: 2})); err == nil || !strings.Contains(err.Error(), "another configuration") {
		t.Errorf("the bundle of another node has the error %v", err)
	}
}

func TestInstallationKeepsEarlierDataAndPackagedUnits(t *testing.T) {
	m, bundle := newFakeMachine(t), writeBundle(t, &wire.NodeConfig{Node: 1})
	createFiles(t, m.Root, packagedUnit, "var/lib/cordon/data/earlier")
	if _, err := m.Install(bundle); err == nil || !strings.Contains(err.Error(), "an earlier node") {
		t.Fatalf("the installation over other data has the error %v", err)
	}
	require.NoError(t, os.Remove(filepath.Join(m.Root, "var/lib/cordon/data/earlier")))
	require.Value(m.Install(bundle))
	m.expectFile("etc/systemd/system/cordon.service", false)
	m.expectFile("etc/sysusers.d/cordon.conf", true)
}

func TestNodeThatAwaitsAnotherStepIsNotStarted(t *testing.T) {
	restored := writeBundle(t, &wire.NodeConfig{Node: 1}, envelope.FileName)
	for expected, bundle := range map[Outcome]string{
		AwaitsResharing: writeBundle(t, &wire.NodeConfig{Node: 1, Reshare: &wire.ReshareState{ReplacementSeed: []byte{1}}}), AwaitsRestore: restored,
	} {
		m := newFakeMachine(t)
		if outcome := require.Value(m.Install(bundle)); outcome != expected || slices.Contains(m.commands, startCommand) {
			t.Errorf("the outcome is %d after the commands %q, expected %d without a start", outcome, m.commands, expected)
		}
	}
	if durable.IsAbsent(filepath.Join(restored, envelope.FileName)) {
		t.Error("the installation has deleted the update of the restore")
	}
}

func TestInstallationDeletesNoInstalledFile(t *testing.T) {
	for _, directory := range []string{NodeDirectory, "/"} {
		m := newFakeMachine(t)
		bundle := filepath.Join(m.Root, directory)
		require.NoError(t, os.CopyFS(bundle, os.DirFS(writeBundle(t, &wire.NodeConfig{Node: 1}))))
		require.NoError(t, os.Chmod(filepath.Join(bundle, "config.json"), 0o600))
		if _, err := m.Install(bundle); err == nil || !strings.Contains(err.Error(), "a directory of its own") {
			t.Errorf("the bundle in %s has the error %v, expected a refusal", directory, err)
		}
		for _, name := range []string{"config.json", "data/store/votes", "etc/sysusers.d/cordon.conf"} {
			m.expectFile(filepath.Join(directory, name), true)
		}
	}
}

// The directory of a node that has run, such as one on an old disk, may have an outdated voting state.
func TestNodeDirectoryIsNoBundle(t *testing.T) {
	m, directory := newFakeMachine(t), writeBundle(t, &wire.NodeConfig{Node: 1})
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "etc")))
	if _, err := m.Install(directory); err == nil {
		t.Error("a directory without system files has no error")
	}
	m.expectFile(NodeDirectory, false)
}

// The node's directory is on a volume whose mount point is named like a part of the bundle.
func TestInstallationDeletesNoDestinationInsideBundle(t *testing.T) {
	for _, linkPath := range []string{NodeDirectory, NodeDirectory + "/data", "/var"} {
		m, bundle := newFakeMachine(t), writeBundle(t, &wire.NodeConfig{Node: 1})
		require.Value(m.Install(writeBundle(t, &wire.NodeConfig{Node: 1})))
		link, target := filepath.Join(m.Root, linkPath), filepath.Join(bundle, "data/volume")
		require.NoError(t, errors.Join(os.Rename(link, target), os.Symlink(target, link)))
		if _, err := m.Install(bundle); err == nil || !strings.Contains(err.Error(), "a directory of its own") {
			t.Errorf("with %s inside the bundle, the error is %v, expected a refusal", linkPath, err)
		}
		m.expectFile("var/lib/cordon/config.json", true)
		m.expectFile("var/lib/cordon/data/store/votes", true)
	}
}

func TestAbsentRootInsideBundleIsRefused(t *testing.T) {
	m, bundle := newFakeMachine(t), writeBundle(t, &wire.NodeConfig{Node: 1})
	t.Chdir(filepath.Join(bundle, "etc"))
	m.Root = "image/root"
	if _, err := m.Install(".."); err == nil || durable.IsAbsent(filepath.Join(bundle, "config.json")) {
		t.Errorf("the error is %v, expected a refusal that keeps the bundle", err)
	}
}

// The bundle was unpacked in a directory such as /usr/local, which has an etc of its own.
func TestInstallationMovesNoForeignSystemFile(t *testing.T) {
	m, bundle := newFakeMachine(t), writeBundle(t, &wire.NodeConfig{Node: 1}, "etc/hosts")
	if _, err := m.Install(bundle); err == nil || durable.IsAbsent(filepath.Join(bundle, "etc/hosts")) {
		t.Errorf("the error is %v, expected a refusal that keeps etc/hosts", err)
	}
	m.expectFile("etc/hosts", false)
}

// The bundle is absent, so that no implementation writes anything.
func TestEmptyRootIsRefused(t *testing.T) {
	if _, err := (Machine{}).Install(filepath.Join(t.TempDir(), "absent")); err == nil || !strings.Contains(err.Error(), "--root is empty") {
		t.Errorf("the error is %v, expected a refusal of the empty root", err)
	}
}
