package specfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/yamlfile"
	"pinegate.example/cordon/internal/ledger"
)

// MaxFileBytes bounds the size of a consortium file.
const MaxFileBytes = yamlfile.MaxFileBytes

// Load reads and validates the consortium file at path.
func Load(path string) (provision.Spec, error) {
	content, err := yamlfile.Read(path)
	if err != nil {
		return provision.Spec{}, fmt.Errorf("read consortium file: %w", err)
	}
	return Parse(path, content)
}

// Parse decodes and validates content, and adds the implied private collections.
// fileName appears only in errors.
func Parse(fileName string, content []byte) (provision.Spec, error) {
	root, err := yamlfile.Decode(content, "a list of companies")
	if err != nil {
		return provision.Spec{}, fmt.Errorf("%s: %w", fileName, err)
	}
	spec, err := parseSpec(root)
	if err != nil {
		return provision.Spec{}, fmt.Errorf("%s: %w", fileName, err)
	}
	spec.AddPrivateCollections()
	if mistake, isInvalid := errors.AsType[*provision.SpecError](spec.Validate()); isInvalid {
		return provision.Spec{}, fmt.Errorf("%s: %w", fileName, yamlfile.NewLineError(findNode(root, mistake.Path), "%w", mistake))
	}
	return spec, nil
}

func parseSpec(root *yaml.Node) (provision.Spec, error) {
	spec := provision.Spec{ShardCount: 1, OrdererFaults: 1, ExecutorFaults: 1, FilterFaults: 1}
	checkpointBytes := ledger.DefaultCheckpointBytes
	var abandonedNames []string
	err := yamlfile.ParseFields(root, map[string]yamlfile.FieldParser{
		"companies":        yamlfile.ParseNamesInto(&spec.Companies),
		"shards":           yamlfile.ParseCountInto(&spec.ShardCount),
		"orderer_faults":   yamlfile.ParseCountInto(&spec.OrdererFaults),
		"executor_faults":  yamlfile.ParseCountInto(&spec.ExecutorFaults),
		"filter_faults":    yamlfile.ParseCountInto(&spec.FilterFaults),
		"checkpoint_bytes": yamlfile.ParseCountInto(&checkpointBytes),
		"abandoned":        yamlfile.ParseNamesInto(&abandonedNames),
		"collections": func(field string, list *yaml.Node) error {
			return yamlfile.ParseList(field, list, func(item *yaml.Node) error {
				collection, err := parseCollection(item)
				spec.Collections = append(spec.Collections, collection)
				return err
			})
		},
	})
	spec.CheckpointBytes = uint64(checkpointBytes)
	for _, name := range abandonedNames {
		index := slices.IndexFunc(spec.Collections, func(c provision.Collection) bool { return c.Name == name && len(c.Members) > 1 })
		if index < 0 {
			return spec, cmp.Or(err, yamlfile.NewLineError(findNode(root, []any{"abandoned"}), "abandoned has %q, which is no shared collection of this file", name))
		}
		spec.Collections[index].IsAbandoned = true
	}
	return spec, err
}

func parseCollection(node *yaml.Node) (collection provision.Collection, err error) {
	err = yamlfile.ParseFields(node, map[string]yamlfile.FieldParser{
		"members": yamlfile.ParseNamesInto(&collection.Members),
		"name":    yamlfile.ParseNameInto(&collection.Name),
	})
	if collection.Name == "" {
		collection.Name = strings.Join(collection.Members, "+")
	}
	return collection, err
}

// findNode returns the node at a provision.SpecError's path, or its nearest existing ancestor.
func findNode(node *yaml.Node, path []any) *yaml.Node {
	for _, step := range path {
		childIndex, isIndex := step.(int)
		if !isIndex {
			for childIndex = 1; childIndex < len(node.Content) && node.Content[childIndex-1].Value != step; {
				childIndex += 2
			}
		}
		if childIndex >= len(node.Content) {
			break
		}
		node = node.Content[childIndex]
	}
	return node
}
