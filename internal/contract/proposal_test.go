package contract

import (
	"cmp"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestTentativeApprovalCountsOnlyOnceConfirmed(t *testing.T) {
	const source, tentativePosition = `PROTECTED_PREFIXES = ["credit/"]`, 10
	for _, step := range []struct {
		name                            string
		reviewedPosition, writePosition uint64
		isInstalled                     bool
	}{
		{"an earlier write", tentativePosition, 9, true},
		{"a later write", tentativePosition, 11, false},
		{"a write after the other approval", tentativePosition, 13, false},
		{"a review before the watch began", 9, 0, false},
	} {
		c := newTestChain()
		approve := func(company uint32, position uint64, approval *wire.Approval) (isApplied bool) {
			approval.Contract, approval.Source, c.env.Caller.Company, c.env.Position = "c", []byte(source), company, position
			var earlier EarlierWrites
			if step.writePosition < position {
				earlier.MarkerPosition = step.writePosition
			}
			parsed := require.Value(Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Approval: approval})))
			effect := parsed.Approve(&c.env, earlier)
			c.env.Registry = cmp.Or(effect.Registry, c.env.Registry)
			return effect.Result.Verdict == wire.Verdict_VERDICT_APPLIED
		}
		approve(1, tentativePosition, &wire.Approval{Tentative: true})
		approve(2, 12, &wire.Approval{})
		if len(c.env.Registry.installed) > 0 {
			t.Fatalf("with %s, a tentative approval installed the contract", step.name)
		}
		isApplied := approve(1, 14, &wire.Approval{ReviewedPosition: &step.reviewedPosition})
		if isInstalled := len(c.env.Registry.installed) > 0; isInstalled != step.isInstalled || isApplied != isInstalled {
			t.Errorf("with %s, isInstalled is %t and isApplied is %t", step.name, isInstalled, isApplied)
		}
	}
}

func TestFormat1IgnoresTheLaterFieldsOfAnApproval(t *testing.T) {
	// Field 3 of this approval is a string, and not the boolean of format 2.
	encoded := []byte("\x0a\x01k\x1a\x06\x0a\x01c\x1a\x01x")
	if _, err := Parse(encoded); err == nil {
		t.Error("format 2 accepts the field")
	}
	if parsed, err := ParseFormat1(encoded); err != nil || parsed.Digest != ComputeDigest(encoded) || parsed.Approval.Contract != "c" {
		t.Errorf("format 1 returns %v and the error %v", parsed, err)
	}
}

// The SDK may report a refusal, or that nothing was sent, after a tentative approval has applied.
func TestTentativeApprovalKeepsTheConfirmedOne(t *testing.T) {
	const source = `PROTECTED_PREFIXES = ["credit/"]`
	for _, tentativeSource := range []string{source, `PROTECTED_PREFIXES = ["stock/"]`} {
		c := newTestChain()
		c.approve(1, "c", source)
		for range 2 {
			c.executeApproval(1, &wire.Approval{Contract: "c", Source: []byte(tentativeSource), Tentative: true})
		}
		if entry := c.env.Registry.manifest.Contracts[0]; len(entry.Versions) != 0 || len(entry.Approvals) != 2 {
			t.Errorf("the entry is %v, expected one confirmed and one tentative approval", entry)
		}
		if c.approve(2, "c", source); c.env.Registry.installed["c"].version != 1 {
			t.Errorf("after a tentative approval of %s, the other member's approval installs nothing", tentativeSource)
		}
	}
}
