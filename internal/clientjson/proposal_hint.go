package clientjson

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"pinegate.example/cordon/client"
)

// invisibleDifferences lists what can distinguish two sources that look alike. Each entry applies after those before it.
var invisibleDifferences = []struct {
	description string
	normalizer  *strings.Replacer
}{
	{"line endings (CRLF, LF or CR)", strings.NewReplacer("\r\n", "\n", "\r", "\n")},
	{"a byte-order mark, and possibly line endings", strings.NewReplacer("\uFEFF", "")},
	{"whitespace", strings.NewReplacer(" ", "", "\t", "", "\n", "")},
}

// ExplainProposals returns advice if members have approved different sources of contract, and otherwise "".
func ExplainProposals(ctx context.Context, ledger *client.Client, collection string, contract *client.Contract) string {
	proposals := slices.DeleteFunc(slices.Clone(contract.Proposals), func(p client.Proposal) bool { return len(p.ApprovedBy) == 0 })
	if len(proposals) < 2 {
		return ""
	}
	own, other := proposals[0], proposals[1]
	for _, proposal := range proposals[1:] {
		if slices.Contains(proposal.ApprovedBy, ledger.GetCompany()) {
			own, other = proposal, proposals[0]
		}
	}
	if other.Digest == fmt.Sprintf("%x", sha256.Sum256(nil)) {
		return fmt.Sprintf("%s approved the retirement of %s, and %s a source. To agree to the retirement, run: cordon contract retire %s %[2]s",
			strings.Join(other.ApprovedBy, ", "), contract.Name, strings.Join(own.ApprovedBy, ", "), collection)
	}
	// Without the sources, the advice is only less specific.
	difference := ""
	ownSource, ownErr := ledger.GetContractSource(ctx, collection, own.Digest)
	otherSource, otherErr := ledger.GetContractSource(ctx, collection, other.Digest)
	if ownErr == nil && otherErr == nil {
		difference = describeDifference(string(ownSource), string(otherSource))
	}
	return fmt.Sprintf("the source of %s that %s approved differs from that of %s%s. Every member must approve the same "+
		"bytes; to get the latter, run: cordon contract show %s %[1]s --raw --digest %[6]s",
		contract.Name, strings.Join(own.ApprovedBy, ", "), strings.Join(other.ApprovedBy, ", "), difference, collection, other.Digest)
}

func describeDifference(first, second string) string {
	for _, difference := range invisibleDifferences {
		first, second = difference.normalizer.Replace(first), difference.normalizer.Replace(second)
		if first == second {
			return " only in " + difference.description
		}
	}
	return ""
}
