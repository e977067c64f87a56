package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"pinegate.example/cordon/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func runVaccine(arguments ...string) (stdout, stderr string, err error) {
	var output, errorOutput strings.Builder
	command := newRootCommand()
	command.SetOut(&output)
	command.SetErr(&errorOutput)
	command.SetArgs(arguments)
	err = command.Execute()
	return output.String(), errorOutput.String(), err
}

func TestContracts(t *testing.T) {
	t.Log(harness.RunCommand(t, "contract", "test", harness.GetRepositoryPath(t, "examples/vaccine/contracts")))
}

func TestOnlyThePublicSDKIsImported(t *testing.T) {
	sdkImportCount := 0
	err := filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".go" {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			switch name, isCordon := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "pinegate.example/cordon/"); {
			case name == "client" || strings.HasPrefix(name, "client/"):
				sdkImportCount++
			case name == "test/harness" && strings.HasSuffix(path, "_test.go"):
			case isCordon && !strings.HasPrefix(name, "examples/vaccine/"):
				t.Errorf("%s imports %s", path, name)
			}
		}
		return nil
	})
	if err != nil || sdkImportCount == 0 {
		t.Fatalf("found %d imports of the SDK, with error %v", sdkImportCount, err)
	}
}
