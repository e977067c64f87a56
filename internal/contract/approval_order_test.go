package contract

import (
	"bytes"
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// beginApproval takes a base position, as the SDK does. The returned function executes the approval after a restart.
func (c *testChain) beginApproval(company uint32, name, source string) func() *wire.Result {
	c.env.Position++
	approval := &wire.Approval{Contract: name, Source: []byte(source), BasePosition: c.env.Position}
	return func() *wire.Result {
		c.env.Registry = require.Value(newTestChain().env.Registry.Reload(c.loadRecord))
		return c.executeApproval(company, approval)
	}
}

func TestDelayedApprovalChangesNothingAfterALaterOne(t *testing.T) {
	for name, test := range map[string]struct {
		installed, delayed string
		runLater           func(*testChain)
	}{
		"upgrade":                      {"#1", "#2", func(c *testChain) { c.install("c", "#2"); c.install("c", "#3") }},
		"other proposal":               {"#1", "#2", func(c *testChain) { c.beginApproval(1, "c", "#3")() }},
		"withdrawal":                   {"#1", "#2", func(c *testChain) { c.beginApproval(1, "c", "#1")() }},
		"withdrawal without an entry":  {"", "#1", func(c *testChain) { c.beginApproval(1, "c", "")() }},
		"withdrawal that would retire": {"", "", func(c *testChain) { c.install("c", "#1") }},
		"evicted withdrawal": {"", "#1", func(c *testChain) {
			c.beginApproval(1, "c", "")()
			for index := range 3 * maxBasesPerCompany {
				c.beginApproval(1, fmt.Sprint("other", index), "")()
			}
		}},
	} {
		c := newTestChain()
		c.install("c", test.installed)
		executeDelayed := c.beginApproval(1, "c", test.delayed)
		test.runLater(c)
		expected := c.env.Registry.encodedManifest
		result := executeDelayed()
		if result.Reason != wire.Reason_REASON_CONDITION_FAILED || !bytes.Equal(c.env.Registry.encodedManifest, expected) {
			t.Errorf("%s: the delayed approval has the verdict %v, or changed the manifest", name, result.Verdict)
		}
		if count := len(c.env.Registry.manifest.ApprovalBases); count > maxBasesPerCompany+2 {
			t.Errorf("%s: the manifest has %d bases", name, count)
		}
	}
}

func TestConcurrentApprovalsApplyUnlessSuperseded(t *testing.T) {
	c := newTestChain()
	abandoned, first, repeated := c.beginApproval(1, "c", "#0"), c.beginApproval(1, "c", "#1"), c.beginApproval(1, "c", "#1")
	partner, otherName := c.beginApproval(2, "c", "#1"), c.beginApproval(1, "d", "#1")
	for index, execute := range []func() *wire.Result{otherName, abandoned, repeated, first, partner, first} {
		if result := execute(); result.Verdict != wire.Verdict_VERDICT_APPLIED {
			t.Errorf("approval %d: %s", index, result.Message)
		}
	}
	if entry := c.env.Registry.manifest.Contracts[0]; len(entry.Versions) != 1 || len(entry.Approvals) != 0 {
		t.Errorf("the entry is %v, expected one version and no approval", entry)
	}
}
