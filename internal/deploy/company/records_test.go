package company

import (
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/deploy/genesis"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
)

const digestMismatch = "do not match their digest"

type silentProgress struct{}

func (silentProgress) AddRead(int64)  {}
func (silentProgress) FinishReading() {}

func (c ceremony) importRecord(companies, collection, value string) error {
	return c.runStep(companies, func(d *Directory) error { return c.importRecordInto(d, collection, value) })
}

func (c ceremony) importRecordInto(d *Directory, collection, value string) error {
	_, _, err := d.ImportRecords(c.Context(), collection, newStockSource(value), silentProgress{})
	return err
}

func (c ceremony) repairImport(companies, collection, value string) error {
	return c.runStep(companies, func(d *Directory) error {
		_, _, err := d.RepairImport(c.Context(), collection, newStockSource(value), silentProgress{})
		return err
	})
}

func newStockSource(value string) genesis.Source {
	return genesis.Source{ReadPart: func(_ int, add func(key, value []byte) error) error { return add([]byte("stock"), []byte(value)) }}
}

// findTable returns the first file of records in the artifact that matches pattern.
func (c ceremony) findTable(pattern string) string {
	for _, path := range require.Value(filepath.Glob(filepath.Join(c.root, pattern, "*"))) {
		if filepath.Ext(path) != ".json" {
			return path
		}
	}
	c.Fatalf("%s has no table", pattern)
	return ""
}

// requireTableCheck requires that step fails for each kind of bad table in the artifact, and succeeds for the right one.
func (c ceremony) requireTableCheck(pattern string, earlierTable []byte, step func() error) {
	c.Helper()
	path := c.findTable(pattern)
	table := require.Value(os.ReadFile(path))
	flipped := append([]byte{table[0] ^ 1}, table[1:]...)
	for _, content := range [][]byte{earlierTable, flipped, table[:len(table)-1]} {
		c.requireNoError(os.WriteFile(path, content, 0o600))
		c.requireError(step(), digestMismatch)
	}
	c.requireNoError(os.Remove(path))
	c.requireError(step(), digestMismatch)
	c.requireNoError(os.WriteFile(path, table, 0o600))
	c.requireNoError(step())
}

// importTwice returns the table of the first import, which the second replaces.
func (c ceremony) importTwice(companies, collection string) (earlierTable []byte) {
	c.requireNoError(c.importRecord(companies, collection, "999"))
	earlierTable = require.Value(os.ReadFile(c.findTable("a/records-*/0")))
	c.requireNoError(c.importRecord(companies, collection, "100"))
	return earlierTable
}

func TestImportedRecordsAreVerifiedAtEveryHandOver(t *testing.T) {
	t.Parallel()
	c := startBundledCeremony(t)
	c.requireNoError(c.runStep("ac", c.proposePair))
	earlierTable := c.importTwice("ac", "a+c")
	c.requireNoError(c.runStep("ac", c.propose))
	c.requireTableCheck("a/records-*/0", earlierTable, func() error { return c.runStep("ac", c.sign) })
	c.requireNoError(c.runStep("ac", c.accept))
	c.requireTableCheck("a/records-*/0", earlierTable, func() error { return c.writeUpdates("updates") })

	encryptedPath, plaintext := c.findTable("updates/a-s0-executor0/genesis-*"), filepath.Join(c.root, "plaintext")
	c.requireNoError(c.readUpdate(filepath.Join(c.root, "updates", firstExecutor)).DecryptRecords(filepath.Dir(encryptedPath), plaintext))
	c.requireNoError(os.Truncate(encryptedPath, require.Value(os.Stat(encryptedPath)).Size()-1))
	c.requireError(c.applyUpdate("updates", firstExecutor), "failed to decrypt and authenticate")
	c.requireTableCheck("plaintext", earlierTable, func() error { return c.applyWithRecords(plaintext) })
}

// applyWithRecords applies the first executor's update in "updates", with an encrypted copy of source as its imported records.
func (c ceremony) applyWithRecords(source string) error {
	destination := c.listPaths("updates/a-s0-executor0/genesis-*")[0]
	c.requireNoError(os.RemoveAll(destination))
	c.requireNoError(c.readUpdate(filepath.Dir(destination)).AddRecords(source, destination))
	return c.applyUpdate("updates", firstExecutor)
}

func TestImportedRecordsAreVerifiedInFirstBundles(t *testing.T) {
	t.Parallel()
	c := startCeremony(t)
	earlierTable := c.importTwice("a", "a")
	for _, step := range []func(*Directory) error{c.propose, c.sign, c.accept} {
		c.requireNoError(c.runStep("abc", step))
	}
	c.requireTableCheck("a/records-*/0", earlierTable, func() error {
		return c.runStep("a", func(d *Directory) error {
			_, err := d.WriteBundles(BundleOptions{Inventory: &wiring.Inventory{}, OutputDirectory: filepath.Join(c.root, "bundles")})
			return err
		})
	})
}

// The earlier import is intact, with its own manifest, so only the agreed digest shows that it is wrong.
func TestWholeEarlierImportIsRefused(t *testing.T) {
	t.Parallel()
	require.SkipIfShort(t)
	c := startBundledCeremony(t)
	c.requireNoError(c.runStep("ac", c.proposePair))
	c.requireNoError(c.importRecord("a", "a+c", "999"))
	earlier := t.TempDir()
	c.requireNoError(os.CopyFS(earlier, os.DirFS(filepath.Dir(c.findTable("a/records-*/0")))))
	c.requireNoError(c.importRecord("ac", "a+c", "100"))
	for _, step := range []func(*Directory) error{c.propose, c.sign, c.accept} {
		c.requireNoError(c.runStep("ac", step))
	}
	c.replaceTree(filepath.Dir(c.findTable("a/records-*/0")), earlier)
	c.requireError(c.writeUpdates("updates"), "import the same records again")
	c.requireError(c.importRecord("a", "a+c", "999"), "already signed with the digest")
	c.requireNoError(c.importRecord("a", "a+c", "100"))
	c.requireNoError(c.writeUpdates("updates"))
	c.requireError(c.applyWithRecords(earlier), "of another import")
}
