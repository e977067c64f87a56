package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// mutation disables one check by replacing text that occurs once in a file.
type mutation struct {
	check string
	// path is relative to the module's root.
	path, original, replacement string
}

// disable returns the mutation that makes a condition false.
func disable(check, path, condition string) mutation {
	return mutation{check, path, condition, "(false && (" + condition + "))"}
}

// apply returns the mutated content of the file.
func (m mutation) apply(root string) ([]byte, error) {
	content, err := os.ReadFile(filepath.Join(root, m.path))
	if err != nil {
		return nil, err
	}
	if count := bytes.Count(content, []byte(m.original)); count != 1 {
		return nil, fmt.Errorf("%s has %d occurrences of %q, expected 1", m.path, count, m.original)
	}
	return bytes.Replace(content, []byte(m.original), []byte(m.replacement), 1), nil
}

// writeOverlay writes the mutated file into directory, and returns the argument of -overlay.
func (m mutation) writeOverlay(directory string) (string, error) {
	content, err := m.apply(".")
	if err != nil {
		return "", err
	}
	sourcePath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	originalPath, err := filepath.Abs(m.path)
	if err != nil {
		return "", err
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {originalPath: sourcePath}})
	return overlayPath, errors.Join(err, os.WriteFile(sourcePath, content, 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}

// findCatchingTests returns the first tests of packages that fail an assertion.
// A panic may be an accident of the mutation, so it counts only for a check in panicGuards.
func (m mutation) findCatchingTests(ctx context.Context, packages []string) ([]string, error) {
	directory, err := os.MkdirTemp("", "mutation")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return nil, err
	}
	panickedByPackage := map[string][]string{}
	for _, run := range listTestRuns(packages, overlayPath) {
		// A panic ends the test binary, so the package's other tests need another run.
		for {
			run.skippedTests = panickedByPackage[run.packagePath]
			result, err := run.runTests(ctx)
			if err != nil {
				return nil, err
			}
			if len(result.failedTests) == 0 {
				break
			}
			if !result.hasPanicked || slices.Contains(panicGuards, m.check) {
				return run.qualifyNames(result.failedTests), run.checkBaseline(ctx, result.failedTests)
			}
			panickedByPackage[run.packagePath] = append(run.skippedTests, result.failedTests...)
		}
	}
	if len(panickedByPackage) > 0 {
		return nil, fmt.Errorf("no assertion fails, but these tests panic: %v", panickedByPackage)
	}
	return nil, errors.New("no test fails")
}
