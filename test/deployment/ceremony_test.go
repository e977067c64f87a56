//go:build linux

package deployment

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/vault"
	"pinegate.example/cordon/internal/keyring/keyringtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

const rivalCollection = "maker-b+supplier"

// operatorPages are the pages in docs from which runDocumented takes its commands, in the order of its search.
var operatorPages = []string{
	"deployment.md", "operations.md", "collections.md", "replacement.md", "recovery.md", "retention.md", "upgrade.md", "audit.md", "import.md",
}

// operator works in one company's own directory. Only exchange/ is shared.
type operator struct {
	t                  *testing.T
	company, directory string
}

func newOperator(t *testing.T, root, company, collections string) operator {
	o := operator{t, company, filepath.Join(root, company)}
	require.NoError(t, os.Mkdir(o.directory, 0o700))
	require.NoError(t, os.Symlink(filepath.Join(root, "exchange"), o.getPath("exchange")))
	writeFile(t, o.getPath("consortium.yaml"),
		"companies: [maker-a, maker-b, supplier]\ncollections: [{name: all, members: [maker-a, maker-b, supplier]}, "+collections+"]\n")
	writeInventory(t, o.getPath("inventory.yaml"), 11)
	return o
}

func (o operator) getPath(names ...string) string {
	return filepath.Join(o.directory, filepath.Join(names...))
}

// runDocumented runs the manual's first line that starts with prefix after any indentation and prompt, followed by suffix.
func (o operator) runDocumented(prefix, suffix string, environment ...string) string {
	o.t.Helper()
	var lines []string
	for _, page := range operatorPages {
		content, err := os.ReadFile(harness.GetRepositoryPath(o.t, "docs/"+page))
		require.NoError(o.t, err)
		for line := range strings.Lines(string(content)) {
			lines = append(lines, strings.TrimPrefix(strings.TrimSpace(line), "$ "))
		}
	}
	index := slices.IndexFunc(lines, func(line string) bool { return strings.HasPrefix(line, prefix) })
	if index < 0 {
		o.t.Fatalf("the manual has no line that starts with %q", prefix)
	}
	command := exec.CommandContext(o.t.Context(), "/bin/sh", "-c", lines[index]+" "+suffix)
	command.Dir = o.directory
	command.Env = append([]string{"COMPANY=" + o.company, "HOME=" + o.directory + "-home", "PATH=" + filepath.Dir(harness.BuildExecutable(o.t, harness.CordonPackage))}, environment...)
	output, err := command.CombinedOutput()
	if err != nil {
		o.t.Fatalf("%s: %s: %v\n%s", o.company, lines[index], err, output)
	}
	return strings.TrimSpace(string(output))
}

// listConfigs returns the configuration of each bundle, by path.
func (o operator) listConfigs() map[string]*wire.NodeConfig {
	paths, err := filepath.Glob(o.getPath("bundles", "*", "config.json"))
	require.NoError(o.t, err)
	configs := map[string]*wire.NodeConfig{}
	for _, path := range paths {
		configs[path], err = config.LoadNodeConfig(path)
		require.NoError(o.t, err)
	}
	return configs
}

// writeDecryptedState puts the plaintext of the company directory's state where the searches for keys and names find it.
func (o operator) writeDecryptedState() {
	var file vault.File
	require.NoError(o.t, json.Unmarshal(require.Value(os.ReadFile(o.getPath("company", "company.json"))), &file))
	state, _, err := file.Decrypt(vault.Secrets{IdentityPath: o.getPath("recovery.key")})
	require.NoError(o.t, err)
	writeFile(o.t, o.getPath("decrypted-company.json"), string(state))
}

// findFiles returns the files under root that contain one of needles, as it is or in base64 at any alignment.
func findFiles(t *testing.T, root string, needles ...[]byte) (paths []string) {
	for _, needle := range needles {
		for offset := range 3 {
			aligned := needle[offset:]
			needles = append(needles, base64.StdEncoding.AppendEncode(nil, aligned[:len(aligned)/3*3]))
		}
	}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := os.ReadFile(path)
		if slices.ContainsFunc(needles, func(needle []byte) bool { return bytes.Contains(content, needle) }) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestCompaniesProvisionSeparatelyAndGetReceipts(t *testing.T) {
	root := harness.ReserveMachine(t)
	require.NoError(t, os.Mkdir(filepath.Join(root, "exchange"), 0o700))
	maker := newOperator(t, root, "maker-a", "{members: [maker-a, supplier]}")
	rival := newOperator(t, root, "maker-b", "{members: [maker-b, supplier]}")
	supplier := newOperator(t, root, "supplier", "{members: [maker-a, supplier]}, {members: [maker-b, supplier]}")
	operators, fingerprints := []operator{maker, rival, supplier}, map[string]string{}
	for _, o := range operators {
		o.runDocumented("cordon company init", "")
		o.runDocumented("cordon net plan", "")
		fingerprints[o.company] = o.runDocumented("cordon company manifest", "")
	}
	for _, o := range operators {
		for peer, fingerprint := range fingerprints {
			if peer != o.company {
				o.runDocumented("cordon company add-peer", "", "PEER="+peer, "FINGERPRINT="+fingerprint)
			}
		}
	}
	for _, o := range []operator{maker, supplier} {
		writeFile(t, o.getPath("lots.csv"), "Lot number;Site\r\n7;Basel\r\n")
		o.runDocumented("cordon import", "")
	}
	for _, step := range []string{"propose", "sign", "accept"} {
		for _, o := range operators {
			o.runDocumented("cordon collection "+step, "")
		}
	}
	for _, o := range operators {
		o.runDocumented("cordon company bundle", "--development")
		o.runDocumented("cordon client issue --dir company --name operator", "")
		o.writeDecryptedState()
		checkKeysExistOnlyInBundles(t, root, o)
	}
	supplier.runDocumented("cordon client issue --dir company --name orders", "")
	checkRivalCollectionIsHidden(t, maker, supplier)

	for _, o := range operators {
		for path, nodeConfig := range o.listConfigs() {
			name, machine := filepath.Base(filepath.Dir(path)), filepath.Join(root, fmt.Sprint(nodeConfig.Node))
			o.runDocumented("cordon node install", "--root "+machine, "NODE="+name)
			if backup := require.Value(keybackup.LoadNodeKeys(o.getPath("bundles", name+".keys"), o.getPath("recovery.key"))); !bytes.Equal(backup.SigningSeed, nodeConfig.SigningSeed) {
				t.Errorf("the key backup of %s has another signing seed", name)
			}
			harness.StartCommand(t, nil, "node", "--config", filepath.Join(machine, "var/lib/cordon/config.json"))
		}
	}
	maker.runDocumented("cordon put", "--timeout 2m")
	if output := maker.runDocumented("cordon operator issue", ""); !strings.Contains(output, "for 11 nodes") {
		t.Errorf("the operator hosts' files do not cover every node: %s", output)
	}
	require.NoError(t, os.Rename(maker.getPath("hosts", "orderers"), maker.getPath("monitoring")))
	harness.WaitUntil(t, func() error {
		// The command fails while an orderer is not ready.
		output, err := exec.CommandContext(t.Context(), harness.BuildExecutable(t, harness.CordonPackage), "status", "--operator", maker.getPath("monitoring")).CombinedOutput()
		if err != nil || !bytes.Contains(output, []byte("4 of 4 nodes are ready")) || !bytes.Contains(output, []byte("maker-a+supplier")) {
			return errors.Join(fmt.Errorf("cordon status printed %s", output), err)
		}
		return nil
	})
	maker.runDocumented("cordon audit", "")
	scopedFlag := "--profile=" + supplier.getPath("orders.json")
	harness.RunCommand(t, "put", "maker-a+supplier", "order", "seven", "--timeout=1m", scopedFlag)
	requireRefusal(t, "unknown collection", "get", rivalCollection, "order", scopedFlag)
	for _, read := range []struct {
		reader                    operator
		collection, key, expected string
	}{{rival, "all", "greeting", "hello"}, {maker, "maker-a+supplier", "order", "seven"}, {maker, "maker-a+supplier", "lot/7", `"Site":"Basel"`}} {
		if output := harness.RunCommand(t, "get", read.collection, read.key, "--timeout=1m", "--profile", read.reader.getPath("operator.json")); !strings.Contains(output, read.expected) {
			t.Errorf("%s read %q, expected %q", read.reader.company, output, read.expected)
		}
	}
	for _, step := range []struct{ prefix, expectedOutput string }{
		{"cordon collection close", "will no longer read all"},
		{"cordon collection upgrade", "already approved"},
		{"cordon client revoke", "Wrote revocation.json"},
		{"cordon collection retain", "Approved"},
		{"cordon company update", "Wrote revision 1"},
	} {
		if output := supplier.runDocumented(step.prefix, ""); !strings.Contains(output, step.expectedOutput) {
			t.Errorf("%s printed %q, expected %q", step.prefix, output, step.expectedOutput)
		}
	}
}

func checkKeysExistOnlyInBundles(t *testing.T, root string, o operator) {
	for path, nodeConfig := range o.listConfigs() {
		for _, key := range slices.DeleteFunc([][]byte{nodeConfig.SigningSeed, nodeConfig.ReleaseShare}, func(key []byte) bool { return len(key) == 0 }) {
			if paths := findFiles(t, o.directory, key); !slices.Equal(paths, []string{path}) {
				t.Errorf("the key of %s is in %v", path, paths)
			}
		}
		for _, secret := range nodeConfig.CollectionSecrets {
			if paths := findFiles(t, o.directory, secret.Share.Scalar); !slices.Equal(paths, []string{path}) {
				t.Errorf("a collection key share of %s is in %v", path, paths)
			}
			for _, directory := range []string{o.directory, filepath.Join(root, "exchange")} {
				if paths := require.Value(keyringtest.FindWholeKey(directory, secret.Share.PublicKey)); len(paths) > 0 {
					t.Errorf("a whole collection key is in %v", paths)
				}
			}
		}
	}
	for _, name := range []string{"company", "bundles", "operator.json"} {
		require.NoError(t, filepath.Walk(o.getPath(name), func(path string, info fs.FileInfo, err error) error {
			if err == nil && info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has mode %s", path, info.Mode())
			}
			return err
		}))
	}
}

func checkRivalCollectionIsHidden(t *testing.T, maker, supplier operator) {
	executor := supplier.listConfigs()[supplier.getPath("bundles", "supplier-s0-executor0", "config.json")]
	directory, err := ledger.NewDirectory(executor.Directory, crypto.NewSuite())
	require.NoError(t, err)
	collection := directory.FindCollection(directory.ComputeCollectionID(rivalCollection))
	secretIndex := slices.IndexFunc(executor.CollectionSecrets, func(secret *wire.CollectionSecret) bool { return secret.Collection == uint64(collection.ID) })
	id := uint64(collection.ID)
	for _, needle := range [][]byte{
		[]byte(rivalCollection), collection.PublicKey, executor.CollectionSecrets[secretIndex].Share.MacKey, strconv.AppendUint(nil, id, 10),
	} {
		if len(findFiles(t, supplier.directory, needle)) == 0 {
			t.Fatalf("the search does not find %q in the supplier's own files", needle)
		}
		for _, root := range []string{maker.directory, maker.getPath("exchange") + "/", supplier.getPath("orders.json")} {
			if paths := findFiles(t, root, needle); len(paths) > 0 {
				t.Errorf("%v reveal %q of collection %s", paths, needle, rivalCollection)
			}
		}
	}
	messages, err := filepath.Glob(maker.getPath("exchange", "*.to.*"))
	require.NoError(t, err)
	sizes := map[int64]bool{}
	for _, path := range messages {
		info, err := os.Stat(path)
		require.NoError(t, err)
		sizes[info.Size()] = true
	}
	if len(messages) != 12 || len(sizes) != 1 {
		t.Errorf("%d messages have the sizes %v, expected 12 of one size", len(messages), sizes)
	}
}
