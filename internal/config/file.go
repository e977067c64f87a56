package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/storage/durable"
)

const maxFileBytes = 64 << 20

// The decoder's errors quote the offending token, which may be a secret. These
// patterns select the parts that cannot be one.
var (
	positionPattern = regexp.MustCompile(`line \d+:\d+`)
	causePattern    = regexp.MustCompile(`(unknown|duplicate) field "[a-zA-Z_]{1,24}"|invalid value for \w+ field \w+`)
)

func readFile(path string, message versionedMessage) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if len(content) > maxFileBytes {
		return fmt.Errorf("file exceeds %d bytes", maxFileBytes)
	}
	return decodeMessage(content, message)
}

type versionedMessage interface {
	proto.Message
	GetFormatVersion() uint32
}

func decodeMessage(content []byte, message versionedMessage) error {
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	err := protojson.Unmarshal(content, message)
	// Another version may have other fields, so its number explains an error best.
	isVersionKnown := err == nil || protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(content, message) == nil
	if version := message.GetFormatVersion(); isVersionKnown && version != FormatVersion {
		return fmt.Errorf("format_version is %d, but this program reads version %d", version, FormatVersion)
	}
	if err != nil {
		return redactDecodeError(err)
	}
	return nil
}

func redactDecodeError(err error) error {
	cause := causePattern.FindString(err.Error())
	if cause == "" {
		cause = "invalid JSON"
	}
	if position := positionPattern.FindString(err.Error()); position != "" {
		cause += " at " + position
	}
	return errors.New(cause)
}

func encodeMessage(message proto.Message) ([]byte, error) {
	content, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(message)
	return append(content, '\n'), err
}

// writeFile replaces path atomically, with mode 0600.
func writeFile(path string, message proto.Message) error {
	content, err := encodeMessage(message)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.ReplaceFile(path, content, 0o600)
}
