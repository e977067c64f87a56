package script

import (
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// listedRecords is memoryRecords for a transaction that lists every key.
type listedRecords struct{ memoryRecords }

func (r *listedRecords) BindDiscoveredKey(key Key, _ int) (int, error) {
	r.names = append(r.names, key.Collection+":"+key.Name)
	return len(r.names) - 1, nil
}

func compileSetProgram(t testing.TB, body string) *Program {
	return compileProgram(t, `
PROTECTED_PREFIXES = ["set/", "other/"]
PURGEABLE_PREFIXES = ["set/personal", "set/b#", "set/c#page{"]
def run_keys(args): return [write("w"), write_under("set/"), write_under("open/"), read_under("other/"), read_under("set/", "all")]
def run(ctx, args):
    s = ctx.sorted_set("set/a")
    `+strings.ReplaceAll(body, "\n", "\n    "))
}

// runOnRecords returns the value or the error of a call.
func runOnRecords(program *Program, stored map[string]string, arguments any) string {
	call := newCall(string(require.Value(json.Marshal(arguments))))
	call.Records = &listedRecords{memoryRecords{stored: stored}}
	value, _, failure := program.Run(call, &Budget{Steps: MaxSteps})
	if failure != nil {
		return failure.Message
	}
	return string(value)
}

func TestSortedSetMatchesASortedSlice(t *testing.T) {
	program := compileSetProgram(t, `changes = [s.add(member) for member in args["added"]] + [s.remove(member) for member in args["removed"]]
popped = []
for member in s.range(args["start"]):
    if len(popped) == args["pop_count"]:
        break
    popped.append(member)
    s.remove(member)
return [changes, popped, len(s), s.first(), args["start"] in s, list(s.range(args["start"], args["start"] + 500))]`)
	const memberLimit = 40_000
	random, stored, model, maxRecordCount := rand.New(rand.NewPCG(1, 2)), map[string]string{}, []int{}, 0
	for round := 0; round < 60 || len(model) > 0; round++ {
		added, removed, changes, start, popCount := []int{}, []int{}, []bool{}, random.IntN(memberLimit), random.IntN(100)
		if round >= 60 && round%3 == 0 {
			start, popCount = 0, 300
		}
		for index := 0; index < 200 && round < 60; index++ {
			member := random.IntN(memberLimit)
			position, found := slices.BinarySearch(model, member)
			if added, changes = append(added, member), append(changes, !found); !found {
				model = slices.Insert(model, position, member)
			}
		}
		for range min(len(model), 20) {
			member := model[random.IntN(len(model))] + random.IntN(2)
			position, found := slices.BinarySearch(model, member)
			if removed, changes = append(removed, member), append(changes, found); found {
				model = slices.Delete(model, position, position+1)
			}
		}
		first, _ := slices.BinarySearch(model, start)
		popped := append([]int{}, model[first:min(first+popCount, len(model))]...)
		model = slices.Delete(model, first, first+len(popped))
		end, _ := slices.BinarySearch(model, start+500)
		var least any
		if len(model) > 0 {
			least = model[0]
		}
		expected := require.Value(json.Marshal([]any{changes, popped, len(model), least, slices.Contains(model, start), model[first:end]}))
		actual := runOnRecords(program, stored, map[string]any{"added": added, "removed": removed, "start": start, "pop_count": popCount})
		if actual != string(expected) {
			t.Fatalf("round %d returned %s, expected %s", round, actual, expected)
		}
		maxRecordCount = max(maxRecordCount, len(stored))
		for key := range stored {
			if ledger.ComputeShardHash([]byte(key[1:])) != ledger.ComputeShardHash([]byte("set/a")) {
				t.Fatalf("the record %s is not on the root's shard", key)
			}
		}
	}
	if len(stored) > 0 || maxRecordCount < 2*maxPageMembers {
		t.Errorf("the empty set has %d records, and had at most %d; expected none, after a tree of three levels", len(stored), maxRecordCount)
	}
}

func TestSortedSetOperationsAndErrors(t *testing.T) {
	for body, expected := range map[string]string{
		`[s.add(m) for m in [("b", 10), ["b", 9], ("a", 11), ("c", 0)]]; return [list(s), s.first("b"), s.first(("b", 10)), list(s.range(None, "b")), s.first("d")]`: `[[["a",11],["b",9],["b",10],["c",0]],["b",9],["b",10],[["a",11]],null]`,
		`s.add(1); return [m for m in s if m < 4 and s.add(m + 1)]`:           "[1,2,3]",
		`s.add(1); return [bool(s), 1 in ctx.sorted_set("set/a"), sorted(s)]`: "[true,true,[1]]",
		`s.add(1); s.remove(1); s.add("a"); return s.first()`:                 `"a"`,
		`return list(ctx.sorted_set("set/a", "all"))`:                         `["x"]`,
		`s.add(("a", 1)); s.add(("b", "1"))`:                                  `have the type (string, int), not (string, string)`,
		`s.add("a"); return 1 in s`:                                           `have the type string, not int`,
		`s.add(1.5)`:                                                          "it has a float",
		`s.add((1, (2, 3)))`:                                                  "it has a tuple",
		`s.add("a" * 511)`:                                                    "member of 513 bytes as JSON exceeds 512",
		`ctx.sorted_set("w")`:                                                 `run_keys must return write_under("w") or read_under("w")`,
		`ctx.sorted_set("set/a#page{set/a}1")`:                                "contains #page",
		`ctx.sorted_set("other/a").add(1)`:                                    `run_keys does not return write_under("other/a")`,
		`ctx.sorted_set("set/a", "all").remove("x")`:                          `run_keys does not return write_under("set/a")`,
		`ctx.sorted_set("open/a").add(1)`:                                     "must be under PROTECTED_PREFIXES",
		`ctx.sorted_set("set/personal/a").add(1)`:                             "not under PURGEABLE_PREFIXES",
		`ctx.sorted_set("set/b").add(1)`:                                      "not under PURGEABLE_PREFIXES",
		`ctx.sorted_set("set/c").add(1)`:                                      "not under PURGEABLE_PREFIXES",
		`s.add(1); return [s.add(m + 1) for m in s]`:                          "exceeded the limit",
		`ctx.delete("set/a"); s.add(1)`:                                       `"set/a" belongs to the sorted set "set/a"`,
		`s.add(1); ctx.put("set/a", "x")`:                                     `belongs to the sorted set "set/a"`,
		`ctx.put_json("set/a#page{set/a}1", {})`:                              `belongs to the sorted set "set/a"`,
		`ctx.sorted_set("set/d", "all"); ctx.put("set/d", "x"); ctx.put("set/ab", "y"); return "stored"`: `"stored"`,
		`return s`: "has no JSON encoding",
	} {
		stored := map[string]string{"all:set/a": `{"size":1,"type":"string","last_page":0,"members":["x"]}`}
		if actual := runOnRecords(compileSetProgram(t, body), stored, nil); !strings.Contains(actual, expected) {
			t.Errorf("%s returned %s, expected %s", body, actual, expected)
		}
	}
}

func TestUnopenedSetCannotBeDamaged(t *testing.T) {
	stored := map[string]string{}
	runOnRecords(compileSetProgram(t, `[ctx.sorted_set("set/e").add(index) for index in range(100)]`), stored, nil)
	for _, body := range []string{`ctx.delete("set/e")`, `ctx.put("set/e", "x")`, `ctx.delete("set/e#page{set/e}1")`, `ctx.put("set/f", ctx.get("set/e"))`} {
		if actual := runOnRecords(compileSetProgram(t, body), stored, nil); !strings.Contains(actual, "that of a sorted set") || len(stored) != 4 {
			t.Errorf("%s returned %s and left %d records, expected a failure and 4", body, actual, len(stored))
		}
	}
	if actual := runOnRecords(compileSetProgram(t, `ctx.put_json("set/f", {"size": 1, "type": "box"}); ctx.delete("set/f")`), stored, nil); actual != "null" {
		t.Errorf("the write of an ordinary record returned %s", actual)
	}
}

func TestForeignRecordsAreNoSortedSet(t *testing.T) {
	const root = `{"size":2,"type":"int","last_page":1,"members":[],"pages":[1]}`
	program, page := compileSetProgram(t, `return [list(s), s.add(1), s.remove(1)]`), ":"+FormatSetPageKey("set/a", 1)
	for _, stored := range []map[string]string{
		{":set/a": "7"}, {":set/a": "{}"}, {":set/a": `{"members":[1]}`}, {":set/a": `{"size":-1,"last_page":0,"members":[1]}`}, {":set/a": root},
		{":set/a": root, page: `{"members":[],"pages":[1]}`}, {":set/a": root, page: `{"members":[]}`},
		{":set/a": root, page: `{"members":[1,2],"pages":[2]}`}, {":set/a": root, page: `{"members":[],"pages":[0]}`},
	} {
		before := maps.Clone(stored)
		if actual := runOnRecords(program, stored, nil); !strings.Contains(actual, "are not those of a sorted set") || !maps.Equal(stored, before) {
			t.Errorf("the records %v give %s", before, actual)
		}
	}
}

// BenchmarkSortedSet moves the first member of a set to its end.
func BenchmarkSortedSet(b *testing.B) {
	program := compileSetProgram(b, `[s.add(("2030-01-01", "lot-%d" % (10000000 + index))) for index in range(args[0], args[1])]
args[2] and s.remove(s.first())`)
	for _, size := range []int{10, 1000, 100_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			stored, end := map[string]string{}, 0
			for ; end < size; end += min(size, 1000) {
				runOnRecords(program, stored, []int{end, end + min(size, 1000), 0})
			}
			for ; b.Loop(); end++ {
				if output := runOnRecords(program, stored, []int{end, end + 1, 1}); output != "null" {
					b.Fatal(output)
				}
			}
		})
	}
}
