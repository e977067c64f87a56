package mirror

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// issuePurger returns the path of a profile with the role purger, once the collection accepts its purges.
func (s *source) issuePurger(t testing.TB) string {
	profilePath, updatesPath, directory := filepath.Join(t.TempDir(), "purger.json"), filepath.Join(t.TempDir(), "updates"), "--dir="+s.GetCompanyDirectory(collection)
	harness.RunCommand(t, "client", "issue", directory, "--name=officer", "--role=purger", "--output", profilePath)
	purger := harness.OpenClient(t, profilePath)
	purgeUnusedKey := func() client.Reason {
		return require.Value(purger.Submit(t.Context(), client.Transaction{Collection: collection, Operations: []client.Operation{client.Purge("absent")}})).Reason
	}
	if reason := purgeUnusedKey(); reason != client.ReasonPurgeNotApproved {
		t.Fatalf("a purge before the approval has the reason %q", reason)
	}
	harness.RunCommand(t, "collection", "retain", directory, "--collection", collection, "--log=30d", "--versions=30d", "--purgers", collection)
	harness.RunCommand(t, "company", "update", directory, "--output", updatesPath)
	harness.RunCommand(t, "dev", "apply", "--dir", s.Directory, updatesPath)
	harness.WaitUntil(t, func() error {
		if reason := purgeUnusedKey(); reason != "" {
			return errors.New(string(reason))
		}
		return nil
	})
	return profilePath
}

func (s *source) testMirrorAppliesPurges(t *testing.T, driver, purgerPath string) {
	location, database := startDatabase(t, driver)
	prefix, secret := driver+"/", "a confidential diagnosis"
	submit := func(operations ...client.Operation) string {
		return fmt.Sprint(require.Value(s.ledger.Submit(t.Context(), client.Transaction{Collection: collection, Operations: operations})).ID.Position)
	}
	writeWithEvent := func(key, value string) string {
		return submit(client.Put(prefix+key, []byte(value)), client.Call("events", "announce", strings.ToValidUTF8(value, "")))
	}
	runMirror := func(position string) string {
		s.startMirror(t, location, "--prefix", prefix, "--until", position).WaitForSuccess()
		return strings.Join(readRows(t, database, "SELECT position, key, value, binary_value FROM cordon_records UNION ALL "+
			"SELECT position, key, value, binary_value FROM cordon_history UNION ALL SELECT position, name, CAST(data AS TEXT), NULL FROM cordon_events"), "\n")
	}
	firstPosition := writeWithEvent("0", "\xff"+secret)
	runMirror(firstPosition)
	var purgedKeys []string
	for _, key := range strings.Split("01234567", "") {
		writeWithEvent(key, secret)
		purgedKeys = append(purgedKeys, prefix+key)
	}
	if count := strings.Count(runMirror(writeWithEvent("other", "kept")), secret); count != 1+3*len(purgedKeys) {
		t.Fatalf("the tables have the value %d times before the purge", count)
	}

	// If this applied, the feed would show only a write, and the tables would keep the key's earlier values.
	_, err := harness.OpenClient(t, purgerPath).Submit(t.Context(), client.Transaction{
		Collection: collection, Operations: []client.Operation{client.Purge(purgedKeys[1]), client.Put(purgedKeys[1], []byte("new"))},
	})
	if !errors.Is(err, client.ErrInvalid) {
		t.Errorf("a write after a purge has the error %v, and the tables have\n%s", err, runMirror(submit(client.Get("other"))))
	}
	receiptPath, keysPath := filepath.Join(t.TempDir(), "receipt.json"), filepath.Join(t.TempDir(), "keys.json")
	harness.RunCommand(t, append([]string{"purge", collection, "--profile", purgerPath, "--receipt", receiptPath, "--disclose=request,result"}, purgedKeys...)...)
	require.NoError(t, os.WriteFile(keysPath, []byte(harness.RunCommand(t, "receipt", "keys", "--profile", purgerPath)), 0o600))
	if output := harness.RunCommand(t, "receipt", "verify", receiptPath, "--keys", keysPath); !strings.Contains(output, `{"purge":{"key":"`+purgedKeys[7]+`"}}`) {
		t.Errorf("the receipt does not show the purge: %s", output)
	}
	lastPosition := writeWithEvent("0", "kept")
	if rows := runMirror(lastPosition); strings.Contains(rows, secret) || strings.Count(rows, "kept") != 2*3 {
		t.Errorf("after the purge, the tables have\n%s", rows)
	}
	for _, path := range []string{location, location + "-wal"} {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(secret)) {
			t.Errorf("%s has a purged value", path)
		}
	}
	for command, expected := range map[string]string{
		"get a " + prefix + "0 --at " + firstPosition: "(purged)", "history a " + prefix + "0": "kept", "scan a " + prefix + " --at " + firstPosition: "",
		"watch a --after " + firstPosition + " --until " + lastPosition: "\tpurge\t" + prefix + "7",
	} {
		if output := harness.RunCommand(t, append(strings.Fields(command), "--profile", purgerPath)...); strings.Contains(output, secret) || !strings.Contains(output, expected) {
			t.Errorf("cordon %s printed %q, expected %q and no purged value", command, output, expected)
		}
	}
}
