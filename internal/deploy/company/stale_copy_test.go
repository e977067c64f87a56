package company

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/deploy/update"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

func (c ceremony) writeUpdates(output string) error {
	return c.runStep("a", func(d *Directory) error {
		_, err := d.WriteUpdates(UpdateOptions{OutputDirectory: filepath.Join(c.root, output)})
		return err
	})
}

func (c ceremony) getConfigPath(node string) string {
	return filepath.Join(c.root, "bundles/a", node, "config.json")
}

func (c ceremony) applyUpdate(output, node string) error {
	_, err := update.Apply(c.Context(), c.getConfigPath(node), filepath.Join(c.root, output, node))
	return err
}

func (c ceremony) replaceTree(destination, source string) {
	c.requireNoError(os.RemoveAll(destination))
	c.requireNoError(os.CopyFS(destination, os.DirFS(source)))
}

func TestUpdateFromOldCompanyDirectoryIsRefused(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	const executor, filter, orderer = "a-s0-executor0", "a-s0-row0-filter0", "a-s0-orderer0"
	rotateKey := func(c ceremony, output string) {
		c.requireNoError(c.rotateKeys("a", "a"))
		c.requireNoError(c.writeUpdates(output))
	}
	approveKey := func(c ceremony, output string) {
		c.requireNoError(c.rotateKeys("a", "a"))
		c.updateAndConfirm("shares", allExecutors...)
		c.requireNoError(c.writeUpdates(output))
	}
	addCollection := func(c ceremony, output string) {
		for _, step := range []func(*Directory) error{c.proposePair, c.sign, c.accept} {
			c.requireNoError(c.runStep("ac", step))
		}
		c.requireNoError(c.writeUpdates(output))
	}
	replaceOrderer := func(c ceremony, output string) {
		c.requireNoError(c.runStep("a", func(d *Directory) error {
			_, err := d.ReplaceNode(BundleOptions{
				Inventory: &wiring.Inventory{}, NodeNames: []string{"a-s0-orderer1"}, OutputDirectory: filepath.Join(c.root, output),
			})
			return err
		}))
	}
	changeNothing := func(c ceremony, output string) { c.requireNoError(c.writeUpdates(output)) }
	for name, test := range map[string]struct {
		beforeRestore, afterRestore func(c ceremony, output string)
		nodes                       []string
	}{
		"another key of the same epoch": {approveKey, rotateKey, []string{executor, orderer}},
		"omitted key epoch":             {approveKey, changeNothing, []string{executor, orderer}},
		"omitted collection":            {addCollection, changeNothing, []string{executor, filter, orderer}},
		"retired orderer key":           {replaceOrderer, changeNothing, []string{executor, filter, orderer}},
		"another replacement key":       {replaceOrderer, replaceOrderer, []string{executor, filter, orderer}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startBundledCeremony(t)
			companyPath, backupPath := filepath.Join(c.root, "a"), filepath.Join(c.root, "backup")
			c.replaceTree(backupPath, companyPath)
			test.beforeRestore(c, "current")
			c.replaceTree(companyPath, backupPath)
			c.requireNoError(errors.Join(c.writeUpdates("revision-1"), c.writeUpdates("revision-2")))
			test.afterRestore(c, "stale")
			for _, node := range test.nodes {
				c.requireNoError(c.applyUpdate("current", node))
				before := require.Value(os.ReadFile(c.getConfigPath(node)))
				c.requireError(c.applyUpdate("stale", node), "old copy of the company directory")
				if !bytes.Equal(before, require.Value(os.ReadFile(c.getConfigPath(node)))) {
					t.Errorf("the refused update changed the configuration of %s", node)
				}
			}
		})
	}
}

// The service unit protects the configuration by its owner and mode, so an update must keep both.
func TestUpdateKeepsProtectionOfConfiguration(t *testing.T) {
	t.Parallel()
	const node = "a-s0-executor0"
	c := startBundledCeremony(t)
	unit := string(require.Value(os.ReadFile(filepath.Join(c.root, "bundles/a", node, "etc/systemd/system/cordon.service"))))
	if strings.Contains(unit, "\nReadOnlyPaths=") || strings.Contains(unit, "\nStateDirectory=") {
		t.Error("the unit relies on a mount of the configuration file, or gives its directory to the node")
	}
	path := c.getConfigPath(node)
	c.requireNoError(os.Chmod(path, 0o640))
	if os.Getuid() == 0 {
		c.requireNoError(os.Chown(path, 0, 4321))
	}
	describeFile := func() string {
		info := require.Value(os.Stat(path))
		return fmt.Sprint(info.Mode(), info.Sys().(*syscall.Stat_t).Uid, info.Sys().(*syscall.Stat_t).Gid)
	}
	expected := describeFile()
	c.requireNoError(c.writeUpdates("updates"))
	c.requireNoError(c.applyUpdate("updates", node))
	if actual := describeFile(); actual != expected {
		t.Errorf("mode, owner and group are %s, expected %s", actual, expected)
	}
}
