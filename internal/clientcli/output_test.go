package clientcli

import (
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/require"
)

func TestRefusedTransferPrintsNoEmptyLine(t *testing.T) {
	refusal := &client.RefusedError{Receipt: &client.Receipt{Reason: client.ReasonKeyProtected}}
	if text := explainTransferError(refusal, "key").Error(); strings.HasSuffix(text, "\n") || !strings.Contains(text, "key_protected") {
		t.Errorf("the error is %q, expected one line with its reason", text)
	}
}

func TestCallResultIsPrintedAsJSON(t *testing.T) {
	operations := require.Value(ParseOperations(strings.Fields("put a 1 , transfer a 1 b , call c f 1 , get q , call c f 2")))
	receipt := &client.Receipt{}
	for _, text := range []string{"0", "1", `"released"`, `"q"`, "{\"a\":\"\u00a0\x7f\"}"} {
		receipt.Values = append(receipt.Values, client.Value{Exists: true, Data: []byte(text)})
	}
	var stdout strings.Builder
	require.NoError(t, printText(&stdout, io.Discard, receipt, operations))
	expected := strings.Join([]string{"0", "1", `"released"`, `"\"q\""`, `{"a":"\u00a0\u007f"}`, ""}, "\n")
	if stdout.String() != expected {
		t.Errorf("the output is %q, expected %q", stdout.String(), expected)
	}
}

func TestExportPathFollowsLinksAndRejectsSpecialFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.WriteFile("file", nil, 0o600))
	require.NoError(t, syscall.Mkfifo("pipe", 0o600))
	for _, target := range []string{"file", "pipe", "absent"} {
		require.NoError(t, os.Symlink(target, target+"-link"))
	}
	for path, expected := range map[string]string{
		"file": "file", "absent": "absent", "file-link": "file", "pipe": "", "pipe-link": "", "absent-link": "",
	} {
		if resolved, err := resolveOutputPath(path, "advice"); resolved != expected || (err != nil) != (expected == "") {
			t.Errorf("%s resolves to %q with the error %v, expected %q", path, resolved, err, expected)
		}
	}
}

func TestExportPathRejectsRedirectedOutput(t *testing.T) {
	t.Chdir(t.TempDir())
	log := require.Value(os.Create("log"))
	defer log.Close()
	require.NoError(t, os.Symlink("log", "stdout"))
	original := os.Stdout
	os.Stdout = log
	resolved, err := resolveOutputPath("stdout", "advice")
	os.Stdout = original
	if err == nil {
		t.Errorf("a link to standard output resolves to %q, expected an error", resolved)
	}
}
