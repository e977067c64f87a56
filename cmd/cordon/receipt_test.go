package main

import (
	"bytes"
	"encoding/json"
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/clientcli"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission/submissiontest"
)

func runForOutput(t *testing.T, arguments string) (stdout, stderr string) {
	t.Helper()
	var output, diagnostics strings.Builder
	root := newRootCommand()
	root.SetArgs(strings.Fields(arguments))
	root.SetOut(&output)
	root.SetErr(&diagnostics)
	require.NoError(t, root.ExecuteContext(t.Context()))
	return output.String(), diagnostics.String()
}

func requireContents(t *testing.T, text string, present, absent []string) {
	t.Helper()
	for _, part := range present {
		if !strings.Contains(text, part) {
			t.Errorf("%q is missing from:\n%s", part, text)
		}
	}
	for _, part := range absent {
		if strings.Contains(text, part) {
			t.Errorf("%q is in:\n%s", part, text)
		}
	}
}

type savedReceipt struct {
	Format     string `json:"format"`
	Collection string `json:"collection"`
	Proof      []byte `json:"proof"`
}

func readSavedReceipt(t *testing.T, path string) (saved savedReceipt) {
	t.Helper()
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(path)), &saved))
	return saved
}

func TestReceiptVerifiesOfflineAndShowsOnlyChosenParts(t *testing.T) {
	cluster := submissiontest.StartCluster(t)
	t.Setenv(clientcli.ProfileVariable, cluster.WriteProfile())
	t.Chdir(t.TempDir())
	keys, fingerprintLine := runForOutput(t, "receipt keys")
	requireContents(t, keys, []string{`"maker"`, "release_key"}, []string{"supplier", "collections", "descriptor", "seed", "private", `"tls`, "_tls"})
	require.NoError(t, os.WriteFile("keys", []byte("\ufeff"+keys), 0o600))
	const copyLot = "copy maker lot/42 archive --from all --idempotency-key once"
	runTransactionSteps(t, []transactionStep{
		{"put all lot/42 --file -", "released\u009b", 0, ""},
		{copyLot + " --receipt default", "", 0, `"released\u009b"` + "\n"},
		{copyLot + " --receipt narrow --disclose dependency:all", "", 0, `"released\u009b"` + "\n"},
		{"transfer maker a 1 b --receipt refused --disclose result", "", 3, "insufficient_balance"},
		{"add maker n 1 --receipt default", "", 1, "file exists"},
		{"add maker n 1 --receipt other --disclose values", "", 1, "expected request, result"},
		{"add maker n 1 --receipt other --disclose dependency:supplier", "", 1, "does not depend"},
		{"add maker n 1 --disclose result", "", 1, "needs --receipt"},
		{"get maker n", "", 0, "(absent)\n"},
		{"get supplier n --receipt other", "", 4, "unknown collection"},
	})
	_, err := os.Stat("other")
	require.ErrorIs(t, err, os.ErrNotExist)
	for _, orderer := range cluster.Orderers {
		orderer.Stop()
	}
	profilePath := os.Getenv(clientcli.ProfileVariable)
	t.Setenv(clientcli.ProfileVariable, "")

	output, _ := runForOutput(t, "receipt verify default --keys keys")
	fingerprint := strings.Fields(fingerprintLine)[5]
	requireContents(t, output, []string{"valid receipt", fingerprint, "applied", `"released\u009b"`,
		`{"copy":{"collection":"all","destinations":["archive"],"source":"lot/42"}}`}, []string{"dependency", "\u009b"})
	output, _ = runForOutput(t, "receipt verify narrow --keys keys --json")
	if expected := `"collection":"maker","dependencies":{"all":1}}` + "\n"; !strings.HasSuffix(output, expected) {
		t.Errorf("output is %s, expected the suffix %s", output, expected)
	}
	requireContents(t, string(readSavedReceipt(t, "narrow").Proof), nil, []string{"lot/42", "released", "archive", "once"})
	output, _ = runForOutput(t, "receipt verify refused --keys keys")
	requireContents(t, output, []string{"refused", "insufficient_balance", "(not disclosed)"}, []string{"transfer"})

	altered, renamed := readSavedReceipt(t, "default"), readSavedReceipt(t, "default")
	altered.Proof, renamed.Collection = bytes.ReplaceAll(altered.Proof, []byte("released"), []byte("recalled")), "all"
	runTransactionSteps(t, []transactionStep{
		{"receipt verify - --keys keys", string(require.Value(json.Marshal(altered))), 1, "NOT a valid receipt"},
		{"receipt verify - --keys keys", string(require.Value(json.Marshal(renamed))), 1, `not for collection "all"`},
		{"receipt verify keys --keys keys", "", 1, "which --receipt writes"},
		{"receipt verify default --keys " + profilePath, "", 1, "cordon receipt keys"},
	})
	otherKeys, _ := runForOutput(t, "receipt keys --profile "+profilePath)
	otherKeys = strings.Replace(otherKeys, `"id":`, `"id":1`, 1)
	runTransactionSteps(t, []transactionStep{{"receipt verify default --keys -", strings.Join(strings.Fields(otherKeys), ""), 1, "no keys for shard"}})
}
