package submission_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// Two executors of one cluster differ by the update that adds a partner. A client of that partner sends an expired submission.
func TestReplyDoesNotDependOnKnownCompanies(t *testing.T) {
	f := newFixture(t)
	encoded := proto.CloneOf(f.consortium.Nodes[0].Directory)
	encoded.Companies = slices.DeleteFunc(encoded.Companies, func(company *wire.Company) bool { return company.Id == uint32(rival) })
	encoded.Collections = nil
	earlier := require.Value(ledger.NewDirectory(encoded, f.Directory.Suite))

	draft := f.newDraft(buildIncrement("k"))
	draft.Cluster.Company = rival
	outsider := f.newIdentity(rival, &wire.Credential{Company: uint32(rival)})
	content := outsider.Unseal(require.Value(outsider.Seal(f.session, draft)))
	content.Envelope.Company = uint32(maker)
	parsed := require.Value(ledger.ParseSubmission(f.private, f.session.Reseal(content)))

	header := newHeader()
	header.TimestampNs = draft.Expiry.Add(time.Minute).UnixNano()
	key := require.Value(seal.NewCollectionKey(f.consortium.GetMember(maker).GetAgreement(f.private.ID).Secret))
	var reasons []wire.Reason
	var replies [][]byte
	for _, directory := range []*ledger.Directory{earlier, f.Directory} {
		opener := submission.NewOpener(directory, f.private, key, 0)
		opened := opener.Open(parsed)
		result := &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: opened.Admit(0, header)}
		reasons = append(reasons, result.Reason)
		replies = append(replies, opener.NewReplySealer(header).SealReply(opened, 0, 1, &wire.Outcome{Result: result}))
	}
	if !bytes.Equal(replies[0], replies[1]) {
		t.Errorf("replies differ: the reason is %s before the update and %s after it", reasons[0], reasons[1])
	}
}
