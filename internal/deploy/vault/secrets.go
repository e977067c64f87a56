package vault

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"filippo.io/age"
	"golang.org/x/text/unicode/norm"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/storage/durable"
)

const (
	minPassphraseLength = 10
	maxSecretFileBytes  = 64 << 10
)

// Secrets is where the operator's secret comes from. With none of them, it is the user's default identity.
type Secrets struct {
	// IdentityPath names an age identity. To open a directory, it may also name a recovery key.
	IdentityPath, PassphrasePath string
	// RecoveryKeyPath is tried too, if the command has it for another purpose.
	RecoveryKeyPath string
	// Prompt is nil without a terminal.
	Prompt func(label string) (string, error)
}

// readSecretFile also reads a pipe, so that a script need not store its secret.
func readSecretFile(path string) ([]byte, error) {
	content, err := boundedfile.Read(path, maxSecretFileBytes)
	return bytes.TrimPrefix(content, []byte("\uFEFF")), err
}

// readPassphrase removes surrounding white space and applies NFC, since keyboards and editors differ in both.
func (s Secrets) readPassphrase(label string) (passphrase string, err error) {
	if s.PassphrasePath == "" {
		passphrase, err = s.Prompt(label)
	} else {
		var content []byte
		content, err = readSecretFile(s.PassphrasePath)
		passphrase = string(content)
	}
	return norm.NFC.String(strings.TrimSpace(passphrase)), err
}

func getDefaultIdentityPath() (string, error) {
	directory, err := os.UserConfigDir()
	if err != nil {
		// A service may run without $HOME.
		if current, userErr := user.Current(); userErr == nil && filepath.IsAbs(current.HomeDir) {
			directory, err = filepath.Join(current.HomeDir, ".config"), nil
		}
	}
	return filepath.Join(directory, "cordon", "identity.txt"), err
}

// listIdentityPaths returns only the given identity if there is one, so that the operator can check a copy.
func (k *Key) listIdentityPaths(secrets Secrets) []string {
	if secrets.IdentityPath != "" {
		return []string{secrets.IdentityPath}
	}
	paths := []string{k.slots.IdentityPath}
	if path, err := getDefaultIdentityPath(); err == nil && k.slots.Recipient != "" {
		paths = append(paths, path)
	}
	return slices.Compact(slices.DeleteFunc(append(paths, secrets.RecoveryKeyPath), func(path string) bool { return path == "" }))
}

// parseIdentity quotes nothing in its error.
func parseIdentity(path string, text []byte) (age.Identity, error) {
	var trimmed strings.Builder
	for line := range strings.Lines(string(text)) {
		trimmed.WriteString(strings.TrimSpace(line) + "\n")
	}
	identities, err := age.ParseIdentities(strings.NewReader(trimmed.String()))
	if err != nil || len(identities) != 1 {
		return nil, fmt.Errorf("%s is neither a file with one age identity nor a recovery key's secret file", path)
	}
	return identities[0], nil
}

// ReadDefaultIdentity returns the path and the content of the user's default identity, or no content if there is none.
// If mayCreate is set, it first tries to create it, so that the result also opens the directories of later commands.
func ReadDefaultIdentity(mayCreate bool) (path string, text []byte, err error) {
	if path, err = getDefaultIdentityPath(); err == nil && mayCreate {
		_, _ = loadOrCreateIdentity(path) // A user who cannot create it has no directory that needs it.
	}
	if err != nil || durable.IsAbsent(path) {
		return "", nil, nil
	}
	text, err = readSecretFile(path)
	return path, text, err
}

func loadOrCreateIdentity(path string) ([]byte, error) {
	if text, err := readSecretFile(path); !errors.Is(err, fs.ErrNotExist) {
		return text, err
	}
	identity, err := age.GenerateX25519Identity()
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700)); err != nil {
		return nil, err
	}
	text := fmt.Appendf(nil, "# Opens Cordon company directories and their backups.\n# public key: %s\n%s\n", identity.Recipient(), identity)
	err = durable.CreateFileWith(path, func(file *os.File) error {
		_, err := file.Write(text)
		return err
	})
	if err != nil && !durable.IsAbsent(path) {
		text, err = readSecretFile(path) // Another command has created it meanwhile.
	}
	// The identity must outlast a crash if the directory does, so its new parents are synced too.
	for parent := path; err == nil && parent != filepath.Dir(parent); {
		parent = filepath.Dir(parent)
		if syncErr := durable.SyncPath(parent); !errors.Is(syncErr, fs.ErrPermission) {
			err = syncErr
		}
	}
	return text, err
}

// chooseRecipient takes the identity or the passphrase file of secrets, or else a prompted passphrase, or else the default identity.
func (k *Key) chooseRecipient(secrets Secrets, directoryPath string) (_ age.Recipient, err error) {
	if secrets.IdentityPath == "" && (secrets.PassphrasePath != "" || secrets.Prompt != nil) {
		return chooseNewPassphrase(secrets, directoryPath)
	}
	path := secrets.IdentityPath
	if path == "" {
		if path, err = getDefaultIdentityPath(); err != nil {
			return nil, fmt.Errorf("the directory needs a secret; pass --identity or --passphrase-file, since %w", err)
		}
	}
	if k.slots.IdentityPath, err = resolveOutside(path, directoryPath); err != nil {
		return nil, err
	}
	text, err := loadOrCreateIdentity(path)
	if err != nil {
		return nil, fmt.Errorf("the directory needs a secret, from --identity or --passphrase-file: %w", err)
	}
	switch identity, _ := parseIdentity(path, text); identity := identity.(type) {
	case *age.X25519Identity:
		k.slots.Recipient = identity.Recipient().String()
		return identity.Recipient(), nil
	case *age.HybridIdentity:
		k.slots.Recipient = identity.Recipient().String()
		return identity.Recipient(), nil
	default:
		return nil, fmt.Errorf("%s is not a file with one age identity", path)
	}
}

func chooseNewPassphrase(secrets Secrets, directoryPath string) (age.Recipient, error) {
	if secrets.PassphrasePath != "" {
		if _, err := resolveOutside(secrets.PassphrasePath, directoryPath); err != nil {
			return nil, err
		}
	}
	passphrase, err := secrets.readPassphrase("New passphrase of the company directory: ")
	if err != nil {
		return nil, err
	}
	if length := utf8.RuneCountInString(passphrase); length < minPassphraseLength || strings.ContainsAny(passphrase, "\r\n\x00") {
		return nil, fmt.Errorf("the passphrase must be one line of UTF-8 with at least %d characters", minPassphraseLength)
	}
	if secrets.PassphrasePath == "" {
		if repeated, err := secrets.readPassphrase("Repeat it: "); err != nil || repeated != passphrase {
			return nil, errors.Join(errors.New("the two passphrases differ"), err)
		}
	}
	return age.NewScryptRecipient(passphrase)
}

// resolveOutside returns the absolute form of path, which must not be in directoryPath.
func resolveOutside(path, directoryPath string) (string, error) {
	absolute, pathErr := filepath.Abs(path)
	directory, directoryErr := filepath.Abs(directoryPath)
	if relative, err := filepath.Rel(directory, absolute); err == nil && filepath.IsLocal(relative) {
		return "", fmt.Errorf("%s is in the company directory, so every backup would hold it; choose another location", path)
	}
	return absolute, errors.Join(pathErr, directoryErr)
}
