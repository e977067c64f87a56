package workload

import (
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

const validText = `{"name":"test","seed":1,"shards":4,"initial_balance":1000,"clients":5,"companies":["a","b"],
"collections":[{"name":"a","members":["a"],"records":1000},{"name":"all","members":["a","b"],"records":50}],
"phases":[{"name":"peak","duration_s":10,"rate":2000,"mix":[
{"weight":3,"operation":"transfer","collections":["a","all"],"keys":4,"shard_span":3,"distribution":{"kind":"zipf","s":0.99}},
{"weight":1,"operation":"copy","collections":["a"],"keys":1,"shard_span":2,"distribution":{"kind":"uniform"},"reads_from":"all"}]}]}`

func parseText(t *testing.T, text string) *Workload {
	t.Helper()
	w, err := Parse(strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestShippedWorkloadsAreFeasible(t *testing.T) {
	paths, _ := filepath.Glob("../../../workloads/*.json")
	overloadPaths, _ := filepath.Glob("../../../workloads/overload/*.json")
	paths = append(paths, overloadPaths...)
	if len(paths) == 0 {
		t.Fatal("no workload files found")
	}
	for _, path := range paths {
		w, err := Load(path)
		if err == nil {
			_, err = w.BuildSchedules()
		}
		if err != nil {
			t.Error(err)
		}
	}
}

func TestParseAcceptsByteOrderMarks(t *testing.T) {
	parseText(t, "\ufeff"+validText)
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(validText)
	if err != nil {
		t.Fatal(err)
	}
	parseText(t, text)
}

func TestParseNamesTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{`"rate":2000`, `"rate":"2000"`, `line 3: /phases/0/rate has the wrong type`},
		{`"rate":2000`, `"rate":2000,"rate":1`, "line 3: repeated field"},
		{`"rate":2000`, `"rate":2000,"RATE":1`, `unknown field "RATE"`},
		{`"members":["a"]`, `"members":["a"],"document_bytes":null`, "document_bytes is null"},
		{`"rate":2000`, `"rate":2000,`, "line 3: invalid or incomplete JSON"},
		{`"rate":2000`, `"rates":2000`, `unknown field "rates"`},
		{`"rate":2000,`, ``, `$.phases[0]: field "rate" is missing`},
		{`"rate":2000`, `"rate":-1`, `phase "peak": rate is -1`},
		{`"peak"`, `"readback"`, "reserved"},
		{`"clients":5`, `"clients":1`, "clients is 1, outside 2.."},
		{`"seed":1`, `"f":8`, "f is 8"},
		{`"members":["a"]`, `"members":["z"]`, `unknown company "z"`},
		{`"members":["a"]`, `"members":["b","a"]`, "have the same members"},
		{`"transfer"`, `"swap"`, `mix[0]: operation "swap"`},
		{`"transfer"`, `"put"`, "value_bytes is 0"},
		{`"shard_span":3`, `"shard_span":5`, "shard_span 5 exceeds the 4 shards"},
		{`"shard_span":2`, `"shard_span":3`, "shard_span is 3, outside 1..2"},
		{`,"s":0.99`, ``, "s is required"},
		{`"reads_from":"all"`, `"reads_from":"a"`, "not a strict superset"},
		{`"keys":4`, `"keys":4,"submitters":["b"]`, `none of the submitters [b] is a member of "a"`},
	} {
		_, err := Parse(strings.NewReader(strings.Replace(validText, test.original, test.replacement, 1)))
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error %v, expected %q", test.replacement, err, test.expected)
		}
	}
}

func TestScale(t *testing.T) {
	w := parseText(t, validText)
	scaled, err := w.Scale(Scales{Records: 0.001, Rate: 5, Duration: 0.5})
	if err != nil {
		t.Fatal(err)
	}
	if phase := scaled.Phases[0]; scaled.Collections[1].RecordCount != 1 || phase.Rate != 10000 || phase.DurationSeconds != 5 || w.Phases[0].Rate != 2000 {
		t.Errorf("scaled workload is %+v", scaled)
	}
	for _, scales := range []Scales{{0, 1, 1}, {1, -1, 1}, {1e30, 1, 1}} {
		if _, err := w.Scale(scales); err == nil {
			t.Errorf("scales %v were accepted", scales)
		}
	}
}
