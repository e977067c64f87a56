package specfile_test

import (
	"reflect"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/specfile"
	"pinegate.example/cordon/internal/ledger"
)

func TestDefaultsAndImpliedCollections(t *testing.T) {
	const clean = "companies: &everyone [a, b]\nfilter_faults: 0\ncollections:\n  - members: *everyone\n  - {name: vault, members: [b]}\n"
	expected := provision.Spec{
		ShardCount: 1, OrdererFaults: 1, ExecutorFaults: 1, CheckpointBytes: ledger.DefaultCheckpointBytes,
		Companies: []string{"a", "b"},
		Collections: []provision.Collection{
			{Name: "a+b", Members: []string{"a", "b"}},
			{Name: "vault", Members: []string{"b"}},
			{Name: "a", Members: []string{"a"}},
		},
	}
	for _, content := range []string{clean, "\uFEFF" + clean, strings.ReplaceAll(clean, "\n", "\r\n"), "---\n" + clean + "---\n"} {
		if spec, err := specfile.Parse("c.yaml", []byte(content)); err != nil || !reflect.DeepEqual(spec, expected) {
			t.Errorf("Parse(%q) = %+v, %v; expected %+v", content, spec, err, expected)
		}
	}
}

func TestMistakeNamesFileLineAndCause(t *testing.T) {
	const header = "companies: [a, b]\ncollections:\n"
	for content, expected := range map[string]string{
		"":                                       "line 1: file is empty",
		"shards: 2":                              "line 1: companies has 0 names",
		"companies: a, b":                        "line 1: companies must be a list",
		"companies:\n - a\n - Maker A":           `line 3: company name "Maker A" is invalid`,
		"companies:\n - a\n - a":                 `line 3: company "a" is listed twice`,
		"companies: [a]\nshard: 2":               `line 2: unknown field "shard"`,
		"companies: [a, null]":                   "line 1: an item of companies is null",
		"companies: [a]\ncollections: ~":         "line 2: collections is null",
		"collections: [{name: }]":                "line 1: name: expected a plain name",
		"companies: [a]\nshards: 2\nshards: 3":   `line 3: field "shards" is already set on line 2`,
		"companies: [a]\nshards: 65":             "line 2: shards is 65, expected 1 to 64",
		"companies: [a]\nshards: 2.5":            `line 2: shards is "2.5", expected a whole number`,
		"companies: [a]\n\nfilter_faults: 8":     "line 3: filter_faults is 8, expected 0 to 7",
		"companies: [a]\ncheckpoint_bytes: 1":    "line 2: checkpoint_bytes is 1",
		"companies: [a]\n---\nshards: 2":         "line 2: a second YAML document",
		"companies:\n\t- a":                      "line 2: found character",
		header + " - [a, b]":                     `line 3: expected "field: value" pairs`,
		header + " - name: x":                    "line 3: collection 1 has no members",
		header + " - members:\n   - a\n   - c":   `line 5: unknown member "c"`,
		header + " - members: [a, a]":            `line 3: member "a" is listed twice`,
		header + " - members: [a]\n   name: x:y": `line 4: collection name "x:y" is invalid`,

		header + " - members: [a, b]\n   name: a":           `line 4: name "a" is also that of the collection of a`,
		header + " - members: [a, b]\n - members: [b, a]\n": `line 4: collections "a+b" and "b+a" have the same members`,
	} {
		if _, err := specfile.Parse("c.yaml", []byte(content)); err == nil || !strings.HasPrefix(err.Error(), "c.yaml: "+expected) {
			t.Errorf("Parse(%q) returned %v, expected %q", content, err, expected)
		}
	}
}

func TestExampleIsValid(t *testing.T) {
	if spec, err := specfile.Load("../../../examples/consortium.yaml"); err != nil || len(spec.Collections) != 6 {
		t.Errorf("example has %d collections and error %v, expected 6 and none", len(spec.Collections), err)
	}
}
