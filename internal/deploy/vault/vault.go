package vault

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"filippo.io/age"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/keybackup"
)

const recoveryContext = "company-directory-key"

// Slots has the directory key, encrypted for each secret that opens the directory.
type Slots struct {
	// Operator is an age file for the passphrase or, if Recipient is set, for that identity.
	Operator  []byte `json:"operator"`
	Recipient string `json:"recipient,omitempty"`
	// IdentityPath is where that identity was. It is only a hint.
	IdentityPath string `json:"identity_path,omitempty"`
	// Recovery is empty unless the directory knows the company's recovery key.
	Recovery []byte `json:"recovery,omitempty"`
}

// File is an encrypted state.
type File struct {
	Slots Slots  `json:"slots"`
	State []byte `json:"state"`
}

// Key encrypts the later states of one directory.
type Key struct {
	identity *age.X25519Identity
	slots    Slots
	// Secrets has the passphrase file or the identity file of the operator's slot, if one was used.
	Secrets Secrets
	// RecoveryPublicKey is set if the identity in a recovery key's file has opened the directory.
	RecoveryPublicKey []byte
}

// NewKey returns a new directory key for the operator's secret, which chooseRecipient selects, and for recoveryPublicKey, which may be empty.
func NewKey(secrets Secrets, directoryPath string, recoveryPublicKey []byte) (*Key, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	key := &Key{identity: identity}
	recipient, err := key.chooseRecipient(secrets, directoryPath)
	if err != nil {
		return nil, err
	}
	if key.slots.Operator, err = encrypt([]byte(identity.String()), recipient); err == nil && len(recoveryPublicKey) > 0 {
		key.slots.Recovery, err = seal.EncryptMessage(rand.Reader, recoveryPublicKey, []byte(recoveryContext), []byte(identity.String()))
	}
	return key, err
}

// GetRecipient returns that of the operator's identity, or "" for a passphrase.
func (k *Key) GetRecipient() string { return k.slots.Recipient }

// Describe tells the operator what opens the directory and its backups.
func (k *Key) Describe() string {
	secret := "its passphrase"
	if k.slots.Recipient != "" {
		secret = "the identity " + k.slots.IdentityPath
	}
	switch {
	case len(k.slots.Recovery) > 0:
		return "The directory is encrypted. It opens with " + secret + ", or with the recovery key."
	case k.slots.Recipient != "":
		return "The directory is encrypted, and neither it nor a backup opens without " + secret + ". Keep a copy of that file elsewhere."
	default:
		return "The directory is encrypted, and neither it nor a backup opens without " + secret + "."
	}
}

// Encrypt returns the File with state.
func (k *Key) Encrypt(state []byte) (*File, error) {
	ciphertext, err := encrypt(state, k.identity.Recipient())
	return &File{Slots: k.slots, State: ciphertext}, err
}

func encrypt(plaintext []byte, recipient age.Recipient) ([]byte, error) {
	reader, err := age.EncryptReader(bytes.NewReader(plaintext), recipient)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func decrypt(ciphertext []byte, identities ...age.Identity) ([]byte, error) {
	reader, err := age.Decrypt(bytes.NewReader(ciphertext), identities...)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

// Decrypt returns the state, and the key that encrypts its successors.
func (f *File) Decrypt(secrets Secrets) (state []byte, _ *Key, _ error) {
	key := &Key{slots: f.Slots}
	encodedIdentity, err := key.openSlots(secrets)
	if err != nil {
		return nil, nil, err
	}
	if key.identity, err = age.ParseX25519Identity(string(encodedIdentity)); err == nil {
		state, err = decrypt(f.State, key.identity)
	}
	if err != nil {
		return nil, nil, errors.New("its encrypted state is damaged; restore a backup") // The error of age may quote a key.
	}
	return state, key, nil
}

func (k *Key) openSlots(secrets Secrets) ([]byte, error) {
	var tried []string
	for _, path := range k.listIdentityPaths(secrets) {
		plaintext, err := k.openWithFile(path)
		switch isGiven := path == secrets.IdentityPath; {
		case plaintext != nil:
			return plaintext, nil
		case err != nil && isGiven:
			return nil, err
		case err == nil:
			tried = append(tried, path+" does not open it")
		case errors.Is(err, fs.ErrNotExist):
			tried = append(tried, path+" does not exist")
		default:
			tried = append(tried, err.Error())
		}
	}
	if k.slots.Recipient == "" && (secrets.PassphrasePath != "" || secrets.Prompt != nil && secrets.IdentityPath == "") {
		return k.openWithPassphrase(secrets)
	}
	remedy := "with a passphrase; use a terminal, or pass --passphrase-file"
	if k.slots.Recipient != "" {
		remedy = fmt.Sprintf("to the identity %.80q, which was in %.400q; pass that file as --identity", k.slots.Recipient, k.slots.IdentityPath)
	}
	if len(k.slots.Recovery) > 0 {
		remedy += ", or the recovery key's secret file as --identity"
	} else if k.slots.Recipient != "" {
		remedy += `, or a recovery key that "cordon backup create-key" wrote for the same user on that machine`
	}
	if len(tried) > 0 {
		remedy += " (" + strings.Join(tried, "; ") + ")"
	}
	return nil, errors.New("it is encrypted " + remedy)
}

// openWithFile returns nil without an error if the identity or recovery key at path opens no slot.
func (k *Key) openWithFile(path string) ([]byte, error) {
	identityText, recoveryKey, err := readIdentityFile(path)
	if err != nil {
		return nil, err
	}
	if recoveryKey != nil {
		if plaintext, err := seal.DecryptMessage(recoveryKey.Secret, []byte(recoveryContext), k.slots.Recovery); err == nil {
			return plaintext, nil
		}
		if len(identityText) == 0 {
			return nil, nil
		}
	}
	identity, err := parseIdentity(path, identityText)
	if err != nil {
		return nil, err
	}
	plaintext, err := decrypt(k.slots.Operator, identity)
	if err != nil {
		return nil, nil
	}
	if recoveryKey == nil {
		k.Secrets.IdentityPath = path
	} else {
		k.RecoveryPublicKey = recoveryKey.PublicKey
	}
	return plaintext, nil
}

func (k *Key) openWithPassphrase(secrets Secrets) ([]byte, error) {
	passphrase, err := secrets.readPassphrase("Passphrase of the company directory: ")
	if err != nil {
		return nil, err
	}
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	plaintext, err := decrypt(k.slots.Operator, identity)
	if err != nil {
		return nil, errors.New("the passphrase is wrong")
	}
	k.Secrets.PassphrasePath = secrets.PassphrasePath
	return plaintext, nil
}

// readIdentityFile returns the text of an age identity file, or a recovery key with the copy of one that it may have.
func readIdentityFile(path string) (identityText []byte, _ *keybackup.RecoveryKey, _ error) {
	content, err := readSecretFile(path)
	if err != nil || !bytes.Contains(content, []byte("-----BEGIN")) {
		return content, nil, err
	}
	recoveryKey, err := keybackup.DecodeRecoveryKey(path, content)
	if err != nil {
		return nil, nil, err
	}
	return recoveryKey.DirectoryIdentity, recoveryKey, nil
}
