package envelope

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"filippo.io/age"

	"pinegate.example/cordon/internal/ledger"
)

// RecordsPrefix starts the name of every result of GetRecordsPath.
const RecordsPrefix = "genesis-"

// GetRecordsPath returns the directory in an executor's update that has a new collection's imported records, if any.
func GetRecordsPath(updateDirectory string, collection ledger.CollectionID) string {
	return filepath.Join(updateDirectory, fmt.Sprintf("%s%016x", RecordsPrefix, uint64(collection)))
}

// AddRecords writes an encrypted copy of the files in source to the new directory destination. It must precede Save.
// The files have no signature, since the executor verifies them against their collection's descriptor.
func (c *Content) AddRecords(source, destination string) error {
	if c.RecordsKey == "" {
		identity, err := age.GenerateX25519Identity()
		if err != nil {
			return err
		}
		c.RecordsKey = identity.String()
	}
	identity, err := age.ParseX25519Identity(c.RecordsKey)
	if err != nil {
		return err
	}
	return convertFiles(source, destination, func(input, output *os.File) error {
		encrypter, err := age.Encrypt(output, identity.Recipient())
		if err != nil {
			return err
		}
		_, copyErr := io.Copy(encrypter, input)
		closeErr := encrypter.Close()
		fileBytes, err := output.Seek(0, io.SeekCurrent)
		c.RecordsBytes += fileBytes
		return errors.Join(copyErr, closeErr, err)
	})
}

// DecryptRecords reverses AddRecords.
func (c *Content) DecryptRecords(source, destination string) error {
	identity, err := age.ParseX25519Identity(c.RecordsKey)
	if err != nil {
		return errors.New("the update was written without imported records")
	}
	return convertFiles(source, destination, func(input, output *os.File) error {
		decrypter, err := age.Decrypt(input, identity)
		if err != nil {
			// The error of age may quote the file.
			return errors.New("it is damaged, or belongs to another update")
		}
		_, err = io.Copy(output, decrypter)
		return err
	})
}

// MeasureRecords returns the total size of the files in a result of GetRecordsPath.
func MeasureRecords(directory string) (byteCount uint64, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return 0, err
		}
		byteCount += uint64(info.Size())
	}
	return byteCount, err
}

func convertFiles(source, destination string, convertFile func(input, output *os.File) error) error {
	entries, err := os.ReadDir(source)
	if err := errors.Join(err, os.MkdirAll(destination, 0o700)); err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(source, entry.Name())
		if !entry.Type().IsRegular() {
			return fmt.Errorf("%s is not a regular file", path)
		}
		input, err := os.Open(path)
		if err != nil {
			return err
		}
		output, err := os.OpenFile(filepath.Join(destination, entry.Name()), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err == nil {
			err = errors.Join(convertFile(input, output), output.Close())
		}
		if err := errors.Join(err, input.Close()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}
