package nodestate

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// FileName is that of the state which replaces an applied update in its directory.
const FileName = "state.json"

const (
	formatVersion = 1
	maxFileBytes  = 64 << 20
)

// signedState is the content of a file.
type signedState struct {
	FormatVersion int   `json:"format_version"`
	State         State `json:"state"`
	// Certificate is the node's TLS certificate, whose key made Signature. Filters have no other key.
	Certificate []byte `json:"certificate"`
	Signature   []byte `json:"signature"`
}

func frameState(state State) []byte {
	content, _ := json.Marshal(state) // Every field is encodable.
	return ledger.FrameMessage("node-state", content)
}

// Save signs state with identity and writes it to path, creating parent directories. It replaces no file but a state.
func Save(path string, state State, identity *wire.TlsIdentity) error {
	content, err := encodeState(state, identity)
	if err != nil {
		return err
	}
	return SaveEncoded(path, content, state.Node)
}

func encodeState(state State, identity *wire.TlsIdentity) ([]byte, error) {
	signature, err := transport.SignAsNode(identity, frameState(state))
	if err != nil {
		return nil, err
	}
	content, err := json.MarshalIndent(signedState{formatVersion, state, identity.Certificate, signature}, "", "  ")
	return append(content, '\n'), err
}

// SaveEncoded is Save for a result of EncodeCurrent, which must describe node. Only Load verifies the signature.
func SaveEncoded(path string, content []byte, node ledger.NodeID) error {
	var signed signedState
	if json.Unmarshal(content, &signed) != nil || signed.State.Node != node {
		return errors.New("the content is not a state of that node")
	}
	if !durable.IsAbsent(path) && !isStateFile(path) {
		return errors.New("the path exists, and is not a node state")
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.ReplaceFile(path, content, 0o644)
}

func isStateFile(path string) bool {
	if info, err := os.Lstat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	var signed signedState
	content, err := boundedfile.Read(path, maxFileBytes)
	return err == nil && json.Unmarshal(content, &signed) == nil && signed.State.Node != 0
}

// Load returns the state at path, which must be signed with a current certificate of its node in directory.
// With transport.ErrLaterGeneration, it returns the state too.
func Load(path string, directory *ledger.Directory) (State, error) {
	content, err := boundedfile.Read(path, maxFileBytes)
	if err != nil {
		return State{}, err
	}
	state, err := decodeState(content, directory)
	if err != nil {
		return state, fmt.Errorf("%s: %w", path, err)
	}
	return state, nil
}

func decodeState(content []byte, directory *ledger.Directory) (State, error) {
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	var signed signedState
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	// The decoder's error would quote the file.
	isDecoded := decoder.Decode(&signed) == nil && json.Valid(content)
	if signed.FormatVersion > formatVersion {
		return State{}, fmt.Errorf("format_version is %d, but this program reads version %d", signed.FormatVersion, formatVersion)
	}
	if !isDecoded || signed.FormatVersion != formatVersion {
		return State{}, errors.New("it is not a complete node state from \"cordon node apply\" or \"cordon node state\"")
	}
	signed.State.Certificate = signed.Certificate
	if err := transport.VerifyNodeSignature(directory, signed.State.Node, signed.Certificate, frameState(signed.State), signed.Signature); errors.Is(err, transport.ErrLaterGeneration) {
		return signed.State, cmp.Or(signed.State.checkFields(), err)
	} else if err != nil {
		return State{}, err
	}
	return signed.State, signed.State.checkFields()
}

// ListFiles replaces each directory in paths with its JSON files, and with the states in its subdirectories.
// Some directories may have none, since the updates of a resharing omit some tiers.
func ListFiles(paths []string) (files []string, _ error) {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		found := []string{path}
		if info.IsDir() {
			if found, err = listDirectory(path); err != nil {
				return nil, err
			}
		}
		files = append(files, found...)
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("%s has no file *.json or */%s", strings.Join(paths, ", "), FileName)
	}
	return slices.Compact(slices.Sorted(slices.Values(files))), nil
}

func listDirectory(directory string) (files []string, _ error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if entry.IsDir() {
			path = filepath.Join(path, FileName)
		}
		if filepath.Ext(path) == ".json" && !durable.IsAbsent(path) {
			files = append(files, path)
		}
	}
	return files, err
}
