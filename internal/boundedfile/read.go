package boundedfile

import (
	"crypto/tls"
	"fmt"
	"io"
	"os"
)

// MaxPEMBytes bounds a file of certificates or keys.
const MaxPEMBytes = 1 << 20

// Read returns the content of the file at path, or an error if it exceeds maxBytes.
func Read(path string, maxBytes int) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return ReadStream(file, path, maxBytes)
}

// ReadStream is Read for an open input, which its error calls name.
func ReadStream(input io.Reader, name string, maxBytes int) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(input, int64(maxBytes)+1))
	if len(content) > maxBytes {
		return nil, fmt.Errorf("%s exceeds the limit of %d bytes", name, maxBytes)
	}
	return content, err
}

// LoadKeyPair is tls.LoadX509KeyPair for files of at most MaxPEMBytes.
func LoadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := Read(certificatePath, MaxPEMBytes)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := Read(keyPath, MaxPEMBytes)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
