package clientcli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestReceiptPathIsReservedUntilSaved(t *testing.T) {
	directory := t.TempDir()
	options := Options{ReceiptPath: filepath.Join(directory, "receipt.json")}
	for range 2 {
		save, err := prepareReceiptFile(nil, options, "a")
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			if _, err := prepareReceiptFile(nil, options, "a"); err == nil || !strings.Contains(err.Error(), "another process") {
				t.Fatalf("a concurrent command got the error %v, expected a refusal", err)
			}
		}
		if err := save(nil); err != nil {
			t.Fatal(err)
		}
		if files, err := os.ReadDir(directory); err != nil || len(files) != 0 {
			t.Fatalf("the directory holds %v with the error %v, expected no file", files, err)
		}
	}
}
