package compatibility

import (
	"archive/zip"
	"bytes"
	"flag"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// maxFixtureBytes bounds the total size of a fixture's files before compression.
const maxFixtureBytes = 2_500_000

var newVersion = flag.String("create", "", "write testdata/VERSION.zip with this program")

const counterSource = `PROTECTED_PREFIXES = ["counter/"]

def increment_keys(args):
    return [write("counter/" + args["name"])]

def increment(ctx, args):
    key = "counter/" + args["name"]
    count = (ctx.get_json(key) or 0) + 1
    ctx.put_json(key, count)
    return count
`

func TestCreateFixture(t *testing.T) {
	if *newVersion == "" {
		t.Skip("needs -create VERSION")
	}
	fixturePath := filepath.Join("testdata", *newVersion+".zip")
	if _, err := os.Stat(fixturePath); err == nil {
		t.Fatalf("%s already exists, and a released fixture must not change", fixturePath)
	}
	directory := filepath.Join(harness.ReserveMachine(t), "deployment")
	_, err := local.Prepare(t.Context(), directory, provision.Spec{
		Companies: []string{"maker", "supplier"}, ShardCount: 2, OrdererFaults: 1, ExecutorFaults: 1, FilterFaults: 1, CheckpointBytes: 4096,
		Collections: []provision.Collection{
			{Name: "all", Members: []string{"maker", "supplier"}},
			{Name: "maker", Members: []string{"maker"}},
			{Name: "supplier", Members: []string{"supplier"}},
		},
	}, local.Options{})
	require.NoError(t, err)
	f := fixture{harness.Open(t, nil, directory)}
	f.StartNodes(f.Nodes...)
	f.writeRecords(t)
	f.installContract(t)
	f.revokeClient(t)
	f.WaitForConvergence()
	f.waitForCheckpoint(t)
	f.CheckLogs()
	harness.RunCommand(t, "dev", "down", "--dir", directory)
	require.NoError(t, os.WriteFile(fixturePath, buildArchive(t, directory), 0o644))
}

func (f fixture) writeRecords(t *testing.T) {
	f.runAs(t, "supplier", "put", "all", "price", "12", "--receipt", f.getPath(receiptName))
	require.NoError(t, os.WriteFile(f.getPath(receiptKeysName), []byte(f.runAs(t, "supplier", "receipt", "keys")), 0o600))
	f.runAs(t, "maker", "put", "all", "price", "13")
	f.runAs(t, "maker", "put", "all", "draft", "deleted later")
	f.runAs(t, "maker", "delete", "all", "draft")
	for index := range lotCount {
		f.runAs(t, "maker", "put", "all", "lot/"+strconv.Itoa(index), strconv.Itoa(index))
	}
	f.runAs(t, "maker", "add", "maker", "stock/basel", "100")
	f.runAs(t, "maker", "transfer", "maker", "stock/basel", "5", "stock/lyon", "stock/porto", "stock/turin", "--idempotency-key", "shipment-1")
	f.runAs(t, "maker", "copy", "maker", "price", "agreed-price", "--from", "all", "--after", "all:2")
}

func (f fixture) installContract(t *testing.T) {
	sourcePath := filepath.Join(t.TempDir(), "counter.star")
	require.NoError(t, os.WriteFile(sourcePath, []byte(counterSource), 0o600))
	f.runAs(t, "maker", "contract", "approve", "all", sourcePath)
	f.runAs(t, "supplier", "contract", "approve", "all", sourcePath)
	f.runAs(t, "maker", "contract", "call", "all", "counter", "increment", `{"name": "orders"}`)
}

func (f fixture) revokeClient(t *testing.T) {
	companyDirectory, revocationPath := f.GetCompanyDirectory("maker"), filepath.Join(t.TempDir(), "revocation.json")
	harness.RunCommand(t, "client", "issue", "--dir", companyDirectory, "--name", "revoked", "--output", f.getPath(revokedProfileName))
	harness.RunCommand(t, "get", "all", "price", "--profile", f.getPath(revokedProfileName))
	harness.RunCommand(t, "client", "revoke", "--dir", companyDirectory, "--name", "revoked", "--output", revocationPath)
	f.runAs(t, "maker", "client", "submit-revocation", revocationPath)
}

// buildArchive returns the regular files of a stopped deployment, without the nodes' logs and reserves, as a zip file.
func buildArchive(t *testing.T, directory string) []byte {
	var archive bytes.Buffer
	writer, files, byteCount := zip.NewWriter(&archive), os.DirFS(directory), 0
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || path.Base(name) == "node.log" || path.Ext(name) == ".reserve" {
			return err
		}
		content := require.Value(fs.ReadFile(files, name))
		if bytes.Contains(content, []byte(directory)) {
			t.Fatalf("%s contains the deployment's path", name)
		}
		byteCount += len(content)
		_, err = require.Value(writer.Create(name)).Write(content)
		return err
	}))
	require.NoError(t, writer.Close())
	if byteCount > maxFixtureBytes {
		t.Fatalf("the fixture has %d bytes, expected at most %d", byteCount, maxFixtureBytes)
	}
	t.Logf("%d bytes, compressed to %d", byteCount, archive.Len())
	return archive.Bytes()
}
