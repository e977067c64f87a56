package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCheck(t *testing.T) {
	const expectedStdout = xmlPath + ": 6 events\n" + jsonPath + ": 6 events\n"
	if stdout, stderr, err := runVaccine("check", xmlPath, jsonPath); stdout != expectedStdout || stderr != "" || err != nil {
		t.Errorf("valid files: stdout %q, stderr %q, error %v", stdout, stderr, err)
	}

	invalidPath, missingPath := filepath.Join(t.TempDir(), "invalid.xml"), filepath.Join(t.TempDir(), "missing.xml")
	if err := os.WriteFile(invalidPath, []byte("\n<ObjectEvent/>"), 0o600); err != nil {
		t.Fatal(err)
	}
	expectedStderr := invalidPath + ": line 2: ObjectEvent has no eventTime\n" + missingPath + ": no such file or directory\n"
	if stdout, stderr, err := runVaccine("check", invalidPath, xmlPath, missingPath, jsonPath); stdout != expectedStdout || stderr != expectedStderr || err == nil {
		t.Errorf("invalid files: stdout %q, stderr %q, error %v", stdout, stderr, err)
	}
}

func TestEmptyCompanySelectsNoOtherProfile(t *testing.T) {
	t.Setenv("CORDON_PROFILE", "other.json")
	if _, _, err := runVaccine("events", "--as="); err == nil || !strings.Contains(err.Error(), "no identity") {
		t.Errorf("the error is %v, expected one about the identity", err)
	}
}
