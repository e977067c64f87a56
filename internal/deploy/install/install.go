package install

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/updater"
	"pinegate.example/cordon/internal/storage/durable"
)

const (
	// NodeDirectory has the node's configuration and data, as the systemd units expect.
	NodeDirectory = "/var/lib/cordon"
	packagedUnit  = "/usr/lib/systemd/system/cordon.service"
	dataName      = "data"
	systemName    = "etc"
)

// bundleNames are the entries of a bundle that Install deletes, in that order.
var bundleNames = []string{dataName, provision.ConfigName, systemName, updater.RecoveryKeyName}

// Outcome is the state in which Install leaves the node.
type Outcome int

// A node that awaits something is neither started nor enabled.
const (
	Started Outcome = iota
	AwaitsResharing
	AwaitsRestore
)

// Machine is the target of an installation.
type Machine struct {
	// Root is the directory that stands for "/".
	Root string
	// RunCommand runs one of the machine's system programs.
	RunCommand func(name string, arguments ...string) error
}

// Install moves the files of the bundle at bundlePath to m. After an error, a repetition continues.
func (m Machine) Install(bundlePath string) (Outcome, error) {
	if m.Root == "" {
		return 0, errors.New("--root is empty; name a directory, or omit it to install on this machine")
	}
	nodeConfig, err := config.ReadNodeConfig(filepath.Join(bundlePath, provision.ConfigName))
	if err != nil {
		return 0, fmt.Errorf("%s is not one node's bundle, or is already installed: %w", bundlePath, err)
	}
	if err := m.checkBundlePath(bundlePath); err != nil {
		return 0, err
	}
	outcome := Started
	if len(nodeConfig.Reshare.GetReplacementSeed()) > 0 {
		outcome = AwaitsResharing
	} else if !durable.IsAbsent(filepath.Join(bundlePath, envelope.FileName)) {
		outcome = AwaitsRestore
	}
	if err := m.copyNodeFiles(bundlePath); err != nil {
		return 0, err
	}
	if err := m.configureSystem(filepath.Join(bundlePath, systemName)); err != nil {
		return 0, err
	}
	if err := removeBundle(bundlePath); err != nil || outcome != Started {
		return outcome, err
	}
	if err := m.RunCommand("systemctl", "enable", "--now", "cordon"); err != nil {
		return 0, fmt.Errorf(`the node is installed, but has not started; see "journalctl -u cordon": %w`, err)
	}
	return outcome, nil
}

// checkBundlePath refuses a node's own directory, which has no system files, and a bundle whose deletion would delete
// installed files or another program's configuration.
func (m Machine) checkBundlePath(bundlePath string) error {
	if _, err := os.Stat(filepath.Join(bundlePath, systemName)); err != nil {
		return fmt.Errorf("%s is not one node's bundle: %w", bundlePath, err)
	}
	const remedy = "and the installation deletes the bundle; put the bundle in a directory of its own"
	destinations := m.statDestinations()
	for _, name := range bundleNames {
		if err := filepath.WalkDir(filepath.Join(bundlePath, name), func(source string, _ fs.DirEntry, _ error) error {
			info, err := os.Stat(source)
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			for destination, destinationInfo := range destinations {
				if os.SameFile(info, destinationInfo) {
					return fmt.Errorf("%s is this machine's %s, %s", source, destination, remedy)
				}
			}
			if name == systemName && !info.IsDir() && !strings.Contains(info.Name(), "cordon") {
				return fmt.Errorf("%s is not a system file of a bundle, %s", source, remedy)
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// statDestinations follows symbolic links, and returns by path the destinations that exist and their parent directories.
func (m Machine) statDestinations() map[string]fs.FileInfo {
	infoByPath := map[string]fs.FileInfo{}
	for _, destination := range []string{filepath.Join(NodeDirectory, provision.ConfigName), filepath.Join(NodeDirectory, dataName), systemName} {
		for path, previous := filepath.Join(m.Root, destination), ""; path != previous; path, previous = filepath.Dir(path), path {
			if info, err := os.Stat(path); err == nil {
				infoByPath[path] = info
			}
		}
	}
	return infoByPath
}

// copyNodeFiles writes the configuration last, so that its presence means that the data is complete.
func (m Machine) copyNodeFiles(bundlePath string) error {
	directory := filepath.Join(m.Root, NodeDirectory)
	configPath, dataPath := filepath.Join(directory, provision.ConfigName), filepath.Join(directory, dataName)
	content, err := os.ReadFile(filepath.Join(bundlePath, provision.ConfigName))
	if err != nil {
		return err
	}
	if installed, err := os.ReadFile(configPath); err == nil && !bytes.Equal(installed, content) {
		return fmt.Errorf("%s is another configuration, and may be the only copy of its keys; to reuse this machine, stop its node and move %s away", configPath, directory)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := errors.Join(os.MkdirAll(filepath.Dir(directory), 0o755), os.MkdirAll(dataPath, 0o700)); err != nil {
		return err
	}
	entries, err := os.ReadDir(dataPath)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() != "lost+found" }) {
		return fmt.Errorf("%s has the files of an earlier node or of an interrupted installation; move them away", dataPath)
	}
	if source := filepath.Join(bundlePath, dataName); !durable.IsAbsent(source) {
		err = os.CopyFS(dataPath, os.DirFS(source))
	}
	if source := filepath.Join(bundlePath, updater.RecoveryKeyName); err == nil && !durable.IsAbsent(source) {
		err = copyPublicFile(source, filepath.Join(directory, updater.RecoveryKeyName))
	}
	if err = errors.Join(err, durable.SyncTree(directory), durable.SyncPath(filepath.Dir(directory))); err != nil {
		return err
	}
	return durable.ReplaceFile(configPath, content, 0o600)
}

// configureSystem omits the bundle's units if the Debian package has installed its own, which they would override.
func (m Machine) configureSystem(sourceDirectory string) error {
	hasPackage, hasInterfaces := !durable.IsAbsent(filepath.Join(m.Root, packagedUnit)), false
	if err := fs.WalkDir(os.DirFS(sourceDirectory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || hasPackage && filepath.Ext(path) == ".service" {
			return err
		}
		hasInterfaces = hasInterfaces || filepath.Ext(path) == ".network"
		return copyPublicFile(filepath.Join(sourceDirectory, path), filepath.Join(m.Root, systemName, path))
	}); err != nil {
		return fmt.Errorf("install %s: %w", sourceDirectory, err)
	}
	commands := [][]string{{"systemd-sysusers"}, {"chown", "-RH", "cordon:", NodeDirectory}, {"sysctl", "--system"}, {"systemctl", "daemon-reload"}}
	if hasInterfaces {
		commands = append(commands, []string{"systemctl", "enable", "systemd-networkd"}, []string{"systemctl", "restart", "systemd-networkd"})
	}
	for _, command := range commands {
		if err := m.RunCommand(command[0], command[1:]...); err != nil {
			return err
		}
	}
	return nil
}

func copyPublicFile(source, destination string) error {
	content, err := os.ReadFile(source)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(destination), 0o755)); err != nil {
		return err
	}
	return durable.ReplaceFile(destination, content, 0o644)
}

// removeBundle keeps any other file, such as the update of a restore.
func removeBundle(path string) error {
	for _, name := range bundleNames {
		if err := os.RemoveAll(filepath.Join(path, name)); err != nil {
			return fmt.Errorf("the node starts only once its bundle is deleted: %w", err)
		}
	}
	return durable.SyncPath(path)
}
