package script

import (
	"cmp"
	"fmt"
	"io/fs"
	"strings"
	"testing"
)

var testLibraries = map[string]string{
	"lib/a.star":       "\uFEFFload('../../common/b.star', 'B')\r\nNAME = 'a'\r\ndef get_name(): return NAME + B[0]\r\ndef divide(x): return 1 // x",
	"../common/b.star": "B = ['b']\ndef hidden_keys(args): return []\ndef hidden(ctx, args): pass\n",
	"cycle.star":       "load('cycle.star', 'x')\n",
	"prefixes.star":    "PROTECTED_PREFIXES = ['a/']\nx = 1\n",
	"header.star":      "x = '''\n-- other.star --\n'''\n",
	"invisible.star":   "x = 1\ny = '\u202e'\n",
}

func bundleTestSource(source string) ([]byte, error) {
	return Bundle("c.star", []byte(source), func(path string) ([]byte, error) {
		if text, found := testLibraries[path]; found {
			return []byte(text), nil
		}
		return nil, fs.ErrNotExist
	})
}

func TestLibraries(t *testing.T) {
	const loads = "load('lib/a.star', 'get_name', 'divide')\nload('./../common/b.star', 'hidden', 'hidden_keys', LIST = 'B')\nNAME = 'main'\n"
	for source, expected := range map[string]string{
		loads + wrapBody("return [NAME, get_name(), LIST]"):        `["main","ab",["b"]]`,
		loads + wrapBody("divide(0)"):                              "lib/a.star:4:25: in divide: floored division by zero",
		loads + wrapBody("LIST.append(1)"):                         "frozen",
		loads + wrapBody("return B"):                               "c.star:6:12: undefined: B",
		"load('missing.star', 'x')":                                "c.star:1:1: load the library: file does not exist",
		"load('/etc/x.star', 'x')":                                 "is not a relative path",
		"load('keys.json', 'x')":                                   "is not a relative path",
		"load('lib/a.star', 'other')":                              `the library "lib/a.star" does not define other`,
		"load('lib/a.star', '#$+')":                                "is not a name",
		"load('cycle.star', 'x')":                                  "cycle.star:1:1: the library \"cycle.star\" loads itself",
		"load('prefixes.star', 'x')":                               "PROTECTED_PREFIXES has an effect only if",
		"load('../common/b.star', PROTECTED_PREFIXES = 'B')":       "PROTECTED_PREFIXES has an effect only if",
		"load('header.star', 'x')":                                 "would begin another library",
		"load('invisible.star', 'x')":                              "invisible.star:2:6: the source has the control character",
		"load('a.star', 'x')\n-- a.star --\nx = 1\n-- b.star --\n": `has the library "b.star" twice, or no file loads it`,
		"load('a.star', 'x')\n-- a.star --\nx = 1\n-- a.star --\n": `has the library "a.star" twice, or no file loads it`,
		"load('a.star', 'x')\n-- b.star --\nx = 1\n":               `lacks the library "a.star"`,
		// An earlier format may have installed this.
		"TEXT = '''\n-- a.star --\n'''\n" + wrapBody("return TEXT"): `"\u000a-- a.star --\u000a"`,
	} {
		bundle, err := bundleTestSource(source)
		actual, _, _ := runSource(string(bundle), "null")
		if err = cmp.Or(err, CheckSourceText("c.star", bundle)); err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("%q gives %s, expected %s", source, actual, expected)
		}
	}

	bundle, _ := bundleTestSource(loads + wrapBody("pass"))
	if again, _ := bundleTestSource(string(bundle)); string(again) != string(bundle) {
		t.Errorf("bundling %q again gives %q", bundle, again)
	}
	if functions := fmt.Sprint(compileProgram(t, string(bundle)).Functions); functions != "[run]" {
		t.Errorf("the entry points are %s; a loaded function is none", functions)
	}
}

func TestEarlierFormatsHaveNoLibrariesOrSortedSets(t *testing.T) {
	for source, expected := range map[string]string{
		"load('a.star', 'x')\n":                      "c.star:1:1: this statement is not supported; a contract is one file without load",
		"load('a.star', 'x')\n-- a.star --\nx = 1\n": "c.star:2:13: invalid syntax",
		wrapBody("ctx.sorted_set('a')"):              "c.star:3:9: no type has a method sorted_set",
	} {
		for _, budget := range []Budget{{UsesFormat1Dialect: true}, {UsesFormat2Dialect: true}, {UsesFormat4Dialect: true}} {
			budget.Steps = MaxSteps
			if _, failure := Compile("c.star", []byte(source), &budget); failure == nil || failure.StableMessage != expected {
				t.Errorf("%q with %+v gives %#v, expected %s", source, budget, failure, expected)
			}
		}
	}
}
