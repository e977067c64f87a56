package keybackup

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/wire"
)

// Suffix ends the name of a key backup.
const Suffix = ".keys"

// Each file is one PEM block of these types, whose content ends with the SHA-256 of the rest.
const (
	secretKeyType = "CORDON RECOVERY SECRET KEY"
	publicKeyType = "CORDON RECOVERY PUBLIC KEY"
	nodeKeysType  = "CORDON NODE KEYS"
	// A block of identityType may follow that of secretKeyType.
	identityType = "CORDON DIRECTORY IDENTITY"

	maxFileBytes = 64 << 20
)

// RecoveryKey is the content of a recovery key's secret file.
type RecoveryKey struct {
	Secret, PublicKey []byte
	// DirectoryIdentity is empty, or the text of an age identity that opens company directories.
	DirectoryIdentity []byte
}

// LoadRecoveryKey reads a secret file of CreateRecoveryKey.
func LoadRecoveryKey(path string) (*RecoveryKey, error) {
	text, err := boundedfile.Read(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	return DecodeRecoveryKey(path, text)
}

// DecodeRecoveryKey is LoadRecoveryKey for a file that was read.
func DecodeRecoveryKey(path string, text []byte) (*RecoveryKey, error) {
	secret, err := decodeBlock(path, text, secretKeyType)
	if err != nil {
		return nil, err
	}
	pair, err := seal.NewCollectionKey(secret)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	_, rest := pem.Decode(text)
	identity, _ := decodeBlock(path, rest, identityType) // The key works without it.
	return &RecoveryKey{Secret: secret, PublicKey: pair.GetPublicKey(), DirectoryIdentity: identity}, nil
}

// CreateRecoveryKey writes a new key pair to two files, which must not exist. directoryIdentity may be empty.
func CreateRecoveryKey(secretPath, publicPath string, directoryIdentity []byte) error {
	secret, publicKey, err := seal.GenerateMessageKey(rand.Reader)
	if err = errors.Join(err, durable.CheckCreatable(secretPath), durable.CheckCreatable(publicPath)); err != nil {
		return err
	}
	text := encodeBlock(secretKeyType, secret)
	if len(directoryIdentity) > 0 {
		text = append(text, encodeBlock(identityType, directoryIdentity)...)
	}
	if err := createFile(secretPath, text); err != nil {
		return err
	}
	return SavePublicKey(publicPath, publicKey)
}

// SavePublicKey creates the public file of a recovery key.
func SavePublicKey(path string, publicKey []byte) error {
	return createFile(path, encodeBlock(publicKeyType, publicKey))
}

// SaveNodeKeys creates outputPath with the result of EncryptNodeKeys.
func SaveNodeKeys(configPath, publicKeyPath, outputPath string) error {
	content, err := EncryptNodeKeys(configPath, publicKeyPath)
	if err != nil {
		return err
	}
	return createFile(outputPath, content)
}

// EncryptNodeKeys returns the content of a key backup: the configuration at configPath, encrypted to the recovery key.
func EncryptNodeKeys(configPath, publicKeyPath string) ([]byte, error) {
	nodeConfig, configErr := config.ReadNodeConfig(configPath)
	publicKey, keyErr := readBlock(publicKeyPath, publicKeyType)
	if err := errors.Join(configErr, keyErr); err != nil {
		return nil, err
	}
	ciphertext, err := seal.EncryptMessage(rand.Reader, publicKey, []byte(nodeKeysType), wire.Encode(nodeConfig))
	if err != nil {
		return nil, err
	}
	return encodeBlock(nodeKeysType, ciphertext), nil
}

// ReplaceNodeKeys writes a result of EncryptNodeKeys to path. It replaces no file but a key backup.
func ReplaceNodeKeys(path string, content []byte) error {
	if _, err := decodeBlock("the node's answer", content, nodeKeysType); err != nil {
		return err
	}
	if _, err := readBlock(path, nodeKeysType); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.ReplaceFile(path, content, 0o600)
}

// LoadNodeKeys decrypts a file of SaveNodeKeys. Anyone with the public key can write one, so the caller must authenticate the result.
func LoadNodeKeys(path, secretKeyPath string) (*wire.NodeConfig, error) {
	ciphertext, fileErr := readBlock(path, nodeKeysType)
	secret, keyErr := readBlock(secretKeyPath, secretKeyType)
	if err := errors.Join(fileErr, keyErr); err != nil {
		return nil, err
	}
	plaintext, err := seal.DecryptMessage(secret, []byte(nodeKeysType), ciphertext)
	nodeConfig := &wire.NodeConfig{}
	if err != nil || nodeConfig.UnmarshalVT(plaintext) != nil {
		return nil, fmt.Errorf("%s was not encrypted to the recovery key %s", path, secretKeyPath)
	}
	return nodeConfig, nil
}

func createFile(path string, content []byte) error {
	return durable.CreateFileWith(path, func(file *os.File) error {
		_, err := file.Write(content)
		return err
	})
}

func encodeBlock(blockType string, content []byte) []byte {
	checksum := sha256.Sum256(content)
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: slices.Concat(content, checksum[:])})
}

func readBlock(path, blockType string) ([]byte, error) {
	text, err := boundedfile.Read(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	return decodeBlock(path, text, blockType)
}

// decodeBlock names source in its errors.
func decodeBlock(source string, text []byte, blockType string) ([]byte, error) {
	block, _ := pem.Decode(text)
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("%s has no PEM block of the type %s", source, blockType)
	}
	content := block.Bytes[:max(len(block.Bytes)-sha256.Size, 0)]
	if checksum := sha256.Sum256(content); !slices.Equal(checksum[:], block.Bytes[len(content):]) {
		return nil, fmt.Errorf("%s fails its checksum", source)
	}
	return content, nil
}
