package company

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"pinegate.example/cordon/internal/deploy/keybackup"
	"pinegate.example/cordon/internal/deploy/vault"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
)

// encryptedVersion is the format_version of an encrypted company.json, which v0.4.0 refuses.
const encryptedVersion = 2

// storedState is the content of company.json, unless that is a plain state.
type storedState struct {
	FormatVersion int `json:"format_version"`
	vault.File
}

// Protection is what encrypts a company directory.
type Protection struct {
	Secrets vault.Secrets
	// RecoveryKeyPath is empty, or names the secret file of the company's recovery key.
	RecoveryKeyPath string
}

// readState sets d.state, and d.vaultKey if the state is encrypted.
func (d *Directory) readState(secrets vault.Secrets) error {
	path := filepath.Join(d.path, stateName)
	var stored storedState
	if err := readJSON(path, &stored, &stored.FormatVersion); stored.FormatVersion != encryptedVersion {
		if err != nil {
			return err
		}
		return readJSON(path, &d.state, &d.state.FormatVersion)
	}
	content, key, err := stored.Decrypt(secrets)
	if err != nil {
		// The error of an absent secret must not pass for that of an absent directory.
		return fmt.Errorf("open %s: %s", d.path, err.Error())
	}
	if d.vaultKey = key; json.Unmarshal(content, &d.state) != nil || d.state.FormatVersion != formatVersion {
		return fmt.Errorf("%s is from a later program", path)
	}
	return nil
}

func (d *Directory) saveState() error {
	path := filepath.Join(d.path, stateName)
	if d.vaultKey == nil {
		return writeJSON(path, d.state, 0o600)
	}
	content, err := json.Marshal(d.state)
	if err != nil {
		return err
	}
	file, err := d.vaultKey.Encrypt(content)
	if err != nil {
		return err
	}
	return writeJSON(path, storedState{encryptedVersion, *file}, 0o600)
}

// opensWith reports whether the identity or the recovery key at path decrypts the stored state.
func (d *Directory) opensWith(path string) bool {
	return (&Directory{path: d.path}).readState(vault.Secrets{IdentityPath: path}) == nil
}

// checkRecoveryKeyChange requires that the next recovery key opens the directory, and that the replaced one, which may be stolen, does not.
func (d *Directory) checkRecoveryKeyChange(options RotationOptions) error {
	const remedy = `first run "cordon company protect --secret-key %s" with a new passphrase or --new-identity`
	switch earlier, next := options.RecoveryKeyPath, options.NextRecoveryKeyPath; {
	case !d.IsEncrypted() || next == "" && !options.IsUnpinned:
		return nil
	case next == "":
		return d.checkSoleRecoveryKey(earlier, fmt.Sprintf(remedy, earlier))
	case !d.opensWith(next):
		return fmt.Errorf("nothing was changed, because %s would not open the directory or its backups; "+remedy, next, next)
	case d.opensWith(earlier):
		return fmt.Errorf("nothing was changed, because %s would still open the directory, and so its new keys; "+remedy, earlier, next)
	}
	return nil
}

// checkSoleRecoveryKey requires that no other recovery key than the one at path, such as a lost one, opens the directory.
func (d *Directory) checkSoleRecoveryKey(path, remedy string) error {
	switch recoveryKey, err := keybackup.LoadRecoveryKey(path); {
	case err != nil:
		return err
	case !bytes.Equal(recoveryKey.PublicKey, d.state.RecoveryPublicKey):
		return fmt.Errorf("nothing was changed, because %s is not the directory's recovery key; %s", path, remedy)
	case d.state.ExposedRecipient != "" && d.state.ExposedRecipient == d.vaultKey.GetRecipient():
		return fmt.Errorf("nothing was changed, because the earlier recovery key may have a copy of the directory's identity; %s", remedy)
	}
	return nil
}

// IsEncrypted is false for a directory of v0.4.0 or earlier until Protect, and for that of a development deployment.
func (d *Directory) IsEncrypted() bool { return d.vaultKey != nil }

// Protect encrypts the directory under a new key, so that no earlier secret opens its later states, and describes what opens it.
// Without a path in protection.Secrets, it keeps the file that has opened the directory.
func (d *Directory) Protect(protection Protection) (description string, _ error) {
	if format, err := d.getOfferedFormat(); err != nil {
		return "", err
	} else if format < ledger.Format5 && !d.IsEncrypted() {
		return "", errors.New(`v0.4.0 could no longer open the directory after a rollback; run "cordon collection upgrade" first`)
	}
	if secrets := &protection.Secrets; d.IsEncrypted() && secrets.IdentityPath == "" && secrets.PassphrasePath == "" {
		secrets.IdentityPath, secrets.PassphrasePath = d.vaultKey.Secrets.IdentityPath, d.vaultKey.Secrets.PassphrasePath
	}
	if d.IsEncrypted() && len(d.state.RecoveryPublicKey) == 0 {
		d.state.RecoveryPublicKey = d.vaultKey.RecoveryPublicKey
	}
	earlier, err := os.OpenFile(filepath.Join(d.path, stateName), os.O_WRONLY, 0)
	if err != nil {
		return "", err
	}
	defer earlier.Close()
	if err := d.setProtection(protection); err != nil {
		return "", err
	}
	if err := d.saveState(); err != nil {
		return "", err
	}
	return d.vaultKey.Describe(), errors.Join(overwriteUnlinked(earlier), d.removeTemporaryStates())
}

func (d *Directory) setProtection(protection Protection) (err error) {
	if protection.RecoveryKeyPath != "" {
		recoveryKey, err := keybackup.LoadRecoveryKey(protection.RecoveryKeyPath)
		if err != nil {
			return err
		}
		if d.IsEncrypted() && len(d.state.RecoveryPublicKey) > 0 && !bytes.Equal(recoveryKey.PublicKey, d.state.RecoveryPublicKey) {
			d.state.ExposedRecipient = d.vaultKey.GetRecipient()
		}
		d.state.RecoveryPublicKey = recoveryKey.PublicKey
		if err := d.pinRecoveryKey(protection.RecoveryKeyPath); err != nil {
			return err
		}
	}
	d.vaultKey, err = vault.NewKey(protection.Secrets, d.path, d.state.RecoveryPublicKey)
	return err
}

// overwriteUnlinked zeroes file, unless it still has a name, as in a backup that consists of hard links.
func overwriteUnlinked(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Sys().(*syscall.Stat_t).Nlink > 0 {
		return err
	}
	_, err = file.Write(make([]byte, info.Size()))
	return errors.Join(err, file.Sync())
}

// removeTemporaryStates removes the copies of company.json that killed commands of v0.1.0 have left. saveState removes those of later versions.
func (d *Directory) removeTemporaryStates() error {
	entries, err := os.ReadDir(d.path)
	for _, entry := range entries {
		if isTemporary, _ := filepath.Match("."+stateName+".*", entry.Name()); isTemporary {
			err = errors.Join(err, os.Remove(filepath.Join(d.path, entry.Name())))
		}
	}
	return errors.Join(err, durable.SyncPath(d.path))
}
