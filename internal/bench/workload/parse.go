package workload

import (
	"cmp"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"pinegate.example/cordon/internal/strictjson"
)

// requiredFields lists, for the field that holds an object or an array of
// objects, the fields that each object must have. The root has the empty name.
var requiredFields = map[string][]string{
	"":             {"shards", "initial_balance", "clients", "companies", "collections", "phases"},
	"collections":  {"name", "members", "records"},
	"phases":       {"name", "duration_s", "rate", "mix"},
	"mix":          {"weight", "operation", "collections", "keys", "shard_span", "distribution"},
	"distribution": {"kind"},
}

// Load reads and validates the workload file at path.
func Load(path string) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read workload: %w", err)
	}
	defer func() { _ = file.Close() }()
	w, err := Parse(file)
	if err != nil {
		return nil, fmt.Errorf("workload %s: %w", path, err)
	}
	return w, nil
}

// Parse decodes and validates a workload. It rejects unknown, repeated, null and missing fields.
func Parse(reader io.Reader) (*Workload, error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(unicode.UTF8.NewDecoder())), MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > MaxFileBytes {
		return nil, fmt.Errorf("the file exceeds %d bytes", MaxFileBytes)
	}
	w := &Workload{OrdererFaults: 1, ExecutorFaults: 1, FilterFaults: 1}
	var document any
	if err := cmp.Or(strictjson.Unmarshal(text, w), strictjson.Unmarshal(text, &document)); err != nil {
		return nil, err
	}
	if err := checkRequiredFields(document, "", "$"); err != nil {
		return nil, err
	}
	if err := w.Validate(); err != nil {
		return nil, err
	}
	return w, nil
}

// checkRequiredFields walks value, which is held by the field fieldName at path.
func checkRequiredFields(value any, fieldName, path string) error {
	switch value := value.(type) {
	case []any:
		for index, element := range value {
			if err := checkRequiredFields(element, fieldName, fmt.Sprintf("%s[%d]", path, index)); err != nil {
				return err
			}
		}
	case map[string]any:
		for _, name := range requiredFields[fieldName] {
			if value[name] == nil {
				return fmt.Errorf("%s: field %q is missing", path, name)
			}
			if err := checkRequiredFields(value[name], name, path+"."+name); err != nil {
				return err
			}
		}
	}
	return nil
}
