package clientcli

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/reflect/protoreflect"

	"pinegate.example/cordon/internal/clientjson"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/strictjson"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// maxReceiptFileBytes exceeds the largest proof in base 64.
const maxReceiptFileBytes = 16 << 20

// verifiedReceipt is what a receipt proves. A part that it does not disclose is empty.
type verifiedReceipt struct {
	Company           string            `json:"company"`
	Shard             int               `json:"shard"`
	KeyFingerprint    string            `json:"key_fingerprint"`
	KeyGeneration     uint32            `json:"key_generation"`
	IsKeyRetired      bool              `json:"key_retired,omitempty"`
	Collection        string            `json:"collection"`
	Position          uint64            `json:"position,omitempty"`
	Dependencies      map[string]uint64 `json:"dependencies,omitempty"`
	Status            string            `json:"status,omitempty"`
	Result            map[string]any    `json:"result,omitempty"`
	ClientKey         string            `json:"client_key,omitempty"`
	IsRequestWithheld bool              `json:"request_withheld,omitempty"`
	Request           map[string]any    `json:"request,omitempty"`
}

// VerifyReceipt checks a saved receipt against a key file, and prints what it discloses.
func VerifyReceipt(stdin io.Reader, stdout io.Writer, receiptPath, keysPath string, isJSON bool) error {
	directory, fingerprint, err := loadKeyFile(keysPath, stdin)
	if err != nil {
		return err
	}
	content, err := readInput(receiptPath, stdin, maxReceiptFileBytes)
	if err != nil {
		return err
	}
	var file submission.ReceiptFile
	if err := strictjson.Unmarshal(trimByteOrderMark(content), &file); err != nil {
		return fmt.Errorf("%s is not a %s file, which --receipt writes: %w", receiptPath, submission.ReceiptFileFormat, err)
	}
	if file.Format != submission.ReceiptFileFormat {
		return fmt.Errorf("%s is not a %s file, which --receipt writes", receiptPath, submission.ReceiptFileFormat)
	}
	verified, err := verifyReceiptFile(directory, &file)
	if err != nil {
		return fmt.Errorf("%s is NOT a valid receipt under the keys of %s: %w", receiptPath, formatText(directory.Companies[0].Name), err)
	}
	if verified.KeyFingerprint = fingerprint; isJSON {
		return clientjson.WriteLine(stdout, verified)
	}
	return verified.printText(stdout)
}

func verifyReceiptFile(directory *ledger.Directory, file *submission.ReceiptFile) (*verifiedReceipt, error) {
	disclosed, err := submission.VerifyProof(directory, file.Proof)
	if err != nil {
		return nil, err
	}
	if directory.ComputeCollectionID(file.Collection) != disclosed.Collection {
		return nil, fmt.Errorf("the proof is not for collection %q", file.Collection)
	}
	currentKey, err := directory.GetReleaseVerifier(disclosed.Cluster)
	if err != nil {
		return nil, err
	}
	// In an operation, zero stands for the transaction's own collection.
	names := collectionNames{0: file.Collection}
	for _, name := range file.DependencyNames {
		names[directory.ComputeCollectionID(name)] = name
	}
	verified := &verifiedReceipt{
		Company: directory.Companies[0].Name, Shard: disclosed.Cluster.Shard, Collection: file.Collection,
		Position: disclosed.Position, Dependencies: map[string]uint64{}, ClientKey: hex.EncodeToString(disclosed.ClientKey),
		IsRequestWithheld: disclosed.IsRequestWithheld,
		KeyGeneration:     disclosed.KeyGeneration, IsKeyRetired: disclosed.KeyGeneration < currentKey.Generation,
	}
	for id, position := range disclosed.Dependencies {
		verified.Dependencies[names.formatName(id)] = position
	}
	if result := disclosed.Result; result != nil {
		verified.Result = names.describeMessage(result.ProtoReflect())
		verified.Status, _ = verified.Result["verdict"].(string)
		delete(verified.Result, "verdict")
	}
	if disclosed.Transaction != nil {
		var transaction wire.Transaction
		if transaction.UnmarshalVT(disclosed.Transaction) != nil {
			return nil, errors.New("the request is not a valid Transaction message")
		}
		verified.Request = names.describeMessage(transaction.ProtoReflect())
	}
	return verified, nil
}

func (v *verifiedReceipt) printText(stdout io.Writer) error {
	const undisclosed = "(not disclosed)"
	var output bytes.Buffer
	var err error
	printLine := func(label string, value any) { fmt.Fprintf(&output, "%-16s %v\n", label, value) }
	printFields := func(fields map[string]any) {
		for _, name := range slices.Sorted(maps.Keys(fields)) {
			elements, isList := fields[name].([]any)
			if !isList {
				elements = []any{fields[name]}
			}
			for _, element := range elements {
				fmt.Fprintf(&output, "%-16s ", name)
				err = errors.Join(err, clientjson.WriteLine(&output, element))
			}
		}
	}
	fmt.Fprintf(&output, "valid receipt, signed by shard %d of %s\n", v.Shard, formatText(v.Company))
	printLine("key_fingerprint", v.KeyFingerprint)
	if v.IsKeyRetired {
		printLine("key_generation", fmt.Sprintf("%d (retired: whoever has kept enough of its shares can still sign with it)", v.KeyGeneration))
	} else if v.KeyGeneration > 0 {
		printLine("key_generation", v.KeyGeneration)
	}
	printLine("collection", formatText(v.Collection))
	if v.Position == 0 {
		printLine("position", undisclosed)
	} else {
		printLine("position", v.Position)
	}
	for _, name := range slices.Sorted(maps.Keys(v.Dependencies)) {
		printLine("dependency", fmt.Sprintf("%s:%d", formatText(name), v.Dependencies[name]))
	}
	printLine("status", cmp.Or(v.Status, undisclosed))
	printFields(v.Result)
	switch {
	case v.IsRequestWithheld:
		printLine("request", "(withheld: a modified client can get this result for a transaction that has applied)")
	case v.Request == nil:
		printLine("request", undisclosed)
	default:
		printLine("client_key", cmp.Or(v.ClientKey, "(not recorded)"))
		printFields(v.Request)
	}
	if err == nil {
		_, err = output.WriteTo(stdout)
	}
	return err
}

// jsonFieldNames are the bytes fields that hold JSON.
var jsonFieldNames = []protoreflect.FullName{"cordon.v1.Call.arguments", "cordon.v1.Event.data"}

// collectionNames holds the names that a receipt file gives for its IDs.
type collectionNames map[ledger.CollectionID]string

func (n collectionNames) formatName(id ledger.CollectionID) string {
	return cmp.Or(n[id], fmt.Sprintf("0x%016x", uint64(id)))
}

// describeMessage returns every set field of message, so that no kind of operation can go unprinted.
func (n collectionNames) describeMessage(message protoreflect.Message) map[string]any {
	if operation, isOperation := message.Interface().(*wire.Operation); isOperation {
		if purge := contract.DecodePurge(operation.GetDelete()); purge != nil {
			return map[string]any{"purge": n.describeMessage(purge.ProtoReflect())}
		}
	}
	fields := map[string]any{}
	for field, value := range message.Range {
		var described any
		if field.IsList() {
			elements := make([]any, value.List().Len())
			for index := range elements {
				elements[index] = n.describeValue(field, value.List().Get(index))
			}
			described = elements
		} else {
			described = n.describeValue(field, value)
		}
		fields[string(field.Name())] = described
	}
	if unknown := message.GetUnknown(); len(unknown) > 0 {
		fields["unknown_fields_base64"] = []byte(unknown)
	}
	return fields
}

func (n collectionNames) describeValue(field protoreflect.FieldDescriptor, value protoreflect.Value) any {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return n.describeMessage(value.Message())
	case protoreflect.BytesKind:
		if !utf8.Valid(value.Bytes()) {
			return map[string]any{"base64": value.Bytes()}
		}
		if slices.Contains(jsonFieldNames, field.FullName()) && json.Valid(value.Bytes()) {
			return json.RawMessage(value.Bytes())
		}
		return string(value.Bytes())
	case protoreflect.Fixed64Kind:
		return n.formatName(ledger.CollectionID(value.Uint()))
	case protoreflect.EnumKind:
		if known := field.Enum().Values().ByNumber(value.Enum()); known != nil {
			_, name, _ := strings.Cut(string(known.Name()), "_")
			return strings.ToLower(name)
		}
	}
	return value.Interface()
}
