package contract

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestSourceThatIsDisplayedDifferentlyIsRefusedButStillLoads(t *testing.T) {
	const mixed = "the source indents with both tabs and spaces"
	for source, expected := range map[string]string{
		"x = 1 #\x00\ny = 2":             "c.star:1: the source has a NUL",
		"x = 1\r\n#\ry = 2":              "c.star:2:2: the source has the control character U+000D",
		"#\x1b[2K":                       "c.star:1:2: the source has the control character U+001B",
		"#\u0085y = 2":                   "c.star:1:2: the source has the control character U+0085",
		"#\u2028y = 2":                   "c.star:1:2: the source has the control character U+2028",
		"x = '\u202e'":                   "c.star:1:6: the source has the control character U+202E",
		"def f():\n   \t\tpass":          "c.star:2: " + mixed,
		"def f():\n        pass\n\tpass": "c.star:3: " + mixed,
		"def f():\n        if 1: pass\n\telse:\n          pass": "c.star:3: " + mixed,
		"def f():\n  if 1:\n    pass\n  \\\n    pass":           "c.star:4: a line with only a backslash",
	} {
		requirePrefix(t, newTestChain().install("c", source).Message, expected)
		earlier := newTestChain()
		earlier.env.Rules = ledger.Format1.GetRules()
		earlier.install("c", source)
		if require.Value(newTestChain().env.Registry.Reload(earlier.loadRecord)).installed["c"].version != 1 {
			t.Errorf("%q does not install in format 1", source)
		}
	}
}

func TestUnambiguousSourceIsAccepted(t *testing.T) {
	for _, source := range []string{
		"\uFEFFdef f():\r\n\tif 1:\r\n\t\treturn [1,\r\n\t\t        2]\r\n  # é\r\n",
		"def f():\n  return '''\n\ttext\n \t''' + \\\n\t'\\u202e'\t# comment\n\t\n",
	} {
		if result := newTestChain().install("c", source); result.Verdict != wire.Verdict_VERDICT_APPLIED {
			t.Errorf("%q: %s", source, result.Message)
		}
	}
}

func TestWithdrawalAcceptsAnInstalledSourceOfFormat1(t *testing.T) {
	for _, source := range []string{"def f():\n \tpass", "x = list(None)"} {
		c := newTestChain()
		c.env.Rules = ledger.Format1.GetRules()
		c.install("c", source)
		c.env.Rules = ledger.CurrentFormat.GetRules()
		c.approve(1, "c", "#")
		if requireApplied(t, c.approve(1, "c", source)); len(c.env.Registry.manifest.Contracts[0].Approvals) != 0 {
			t.Errorf("approving the installed source %q withdraws nothing", source)
		}
	}
}
