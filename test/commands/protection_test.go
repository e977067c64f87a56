package commands

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// operatorMachine runs commands in a shared working directory, with a configuration directory of its own.
type operatorMachine struct {
	t                     *testing.T
	root, configDirectory string
}

func newOperatorMachine(t *testing.T, root string) operatorMachine {
	require.NoError(t, os.WriteFile(filepath.Join(root, "consortium.yaml"), []byte("companies: [maker]"), 0o600))
	return operatorMachine{t, root, t.TempDir()}
}

// startCommand replaces each @ in line with the working directory.
func (m operatorMachine) startCommand(line string) *harness.Command {
	environment := []string{"XDG_CONFIG_HOME=" + m.configDirectory, "HOME=" + m.configDirectory}
	return harness.StartCommand(m.t, environment, strings.Fields(strings.ReplaceAll(line, "@", m.root+"/"))...)
}

func (m operatorMachine) runCommand(line string) string {
	m.t.Helper()
	return m.startCommand(line).WaitForSuccess()
}

func (m operatorMachine) expectFailure(line, expected string) {
	m.t.Helper()
	if command := m.startCommand(line); command.WaitForExit() == nil || !strings.Contains(command.GetStandardError(), expected) {
		m.t.Errorf("cordon %s printed %q, expected a failure with %q", line, command.GetStandardError(), expected)
	}
}

func (m operatorMachine) writeFile(name, content string) {
	require.NoError(m.t, os.WriteFile(filepath.Join(m.root, name), []byte(content), 0o600))
}

func (m operatorMachine) requireEncrypted(directory string) {
	m.t.Helper()
	for _, path := range require.Value(filepath.Glob(filepath.Join(m.root, directory, "*"))) {
		if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("authority_seed")) {
			m.t.Errorf("%s has the authority key in plaintext", path)
		}
	}
}

const initCommand = "company init --dir @company --config @consortium.yaml --consortium test --name maker"

// The commands are those of a script for v0.4.0.
func TestBackupOfDefaultDirectoryOpensOnAnotherMachine(t *testing.T) {
	lost := newOperatorMachine(t, t.TempDir())
	output := lost.runCommand(initCommand)
	identityPath := regexp.MustCompile(regexp.QuoteMeta(lost.configDirectory) + `.*identity\.txt`).FindString(output)
	if mode := require.Value(os.Stat(identityPath)).Mode(); mode != 0o600 {
		t.Errorf("%s has the mode %s, expected 0600", identityPath, mode)
	}
	lost.requireEncrypted("company")
	require.NoError(t, os.CopyFS(filepath.Join(lost.root, "backup"), os.DirFS(filepath.Join(lost.root, "company"))))
	lost.runCommand("backup create-key --secret-key @recovery.key --public-key @recovery.pub")
	require.NoError(t, os.RemoveAll(lost.configDirectory))

	other := newOperatorMachine(t, lost.root)
	other.expectFailure("company status --dir @backup", identityPath)
	other.expectFailure("company status --dir @backup --identity @recovery.pub", "has no PEM block of the type CORDON RECOVERY SECRET KEY")
	other.runCommand("company status --dir @backup --identity @recovery.key")
	other.runCommand("company protect --dir @backup --identity @recovery.key")
	other.runCommand("company status --dir @backup --identity @recovery.key")
	other.runCommand("company status --dir @backup")
}

func TestPassphraseAndRecoveryKeyOpenDirectory(t *testing.T) {
	m := newOperatorMachine(t, t.TempDir())
	m.runCommand("backup create-key --secret-key @recovery.key --public-key @recovery.pub")
	m.runCommand("backup create-key --secret-key @other.key --public-key @other.pub")
	m.writeFile("short", "seven\n")
	m.expectFailure(initCommand+" --passphrase-file @short", "at least 10 characters")
	m.expectFailure(initCommand+" --identity @company/identity", "is in the company directory")
	m.writeFile("first", "correct horse\n")
	m.runCommand(initCommand + " --passphrase-file @first --secret-key @recovery.key")
	m.requireEncrypted("company")
	m.expectFailure("company status --dir @company", "--passphrase-file")
	m.expectFailure("company status --dir @company --passphrase-file @short", "the passphrase is wrong")
	m.expectFailure("company status --dir @company --passphrase-file @absent", "no such file")
	m.expectFailure("company status --dir @company --identity @other.key", "other.key does not open it")
	m.writeFile("windows", "\uFEFFcorrect horse\r\n")
	m.runCommand("company protect --dir @company --passphrase-file @windows --new-identity @identity")
	m.expectFailure("company status --dir @company --passphrase-file @first --identity @identity", "none of the others can be")
	m.runCommand("company status --dir @company")
	require.NoError(t, os.Remove(filepath.Join(m.root, "identity")))
	m.expectFailure("company status --dir @company --passphrase-file @first", "identity does not exist")
	m.runCommand("company status --dir @company --identity @recovery.key")
	m.runCommand("company protect --dir @company --identity @recovery.key --secret-key @other.key --new-identity @identity")
	m.expectFailure("company status --dir @company --identity @recovery.key", "recovery.key does not open it")
}

func TestDirectoryOfPreviousReleaseIsEncryptedOnlyOnRequest(t *testing.T) {
	m, previous := newOperatorMachine(t, t.TempDir()), harness.BuildRelease(t, harness.Version040)
	runPrevious := func(line string) {
		harness.StartProgram(t, previous, nil, strings.Fields(strings.ReplaceAll(line, "@", m.root+"/"))...).WaitForSuccess()
	}
	m.writeFile("inventory.yaml", "operator_port: 7401")
	runPrevious(initCommand)
	require.NoError(t, os.CopyFS(filepath.Join(m.root, "unfounded"), os.DirFS(filepath.Join(m.root, "company"))))
	runPrevious("company manifest --dir @company --inventory @inventory.yaml --exchange @exchange")
	for _, step := range []string{"propose", "sign", "accept"} {
		runPrevious("collection " + step + " --dir @company --exchange @exchange")
	}
	m.expectFailure("company protect --dir @company", `run "cordon collection upgrade" first`)
	m.runCommand("client issue --dir @company --name app --output @app.json")
	m.runCommand("company manifest --dir @company --exchange @exchange")
	runPrevious("client list --dir @company")

	statePath, linkPath := filepath.Join(m.root, "unfounded", "company.json"), filepath.Join(m.root, "linked-backup.json")
	plain := require.Value(os.ReadFile(statePath))
	m.writeFile("unfounded/.company.json.12345", string(plain))
	m.writeFile("unfounded/.company.json.cordon-12345", string(plain))
	require.NoError(t, os.Link(statePath, linkPath))
	m.runCommand("company protect --dir @unfounded")
	m.requireEncrypted("unfounded")
	if linked, err := os.ReadFile(linkPath); !bytes.Equal(linked, plain) {
		t.Error(errors.Join(errors.New("the backup that is a hard link has changed"), err))
	}
}
