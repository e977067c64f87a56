package submission_test

import (
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// format1Vectors holds submissions, with the verdicts and the replies of commit 834a111. Never regenerate them.
type format1Vectors struct {
	Directory, Secret []byte
	TimestampNs       int64
	Cases             []format1Case
}

type format1Case struct {
	Name       string
	Submission []byte
	Reasons    []string
	Replies    [][]byte
}

func TestFormat1RepliesAreUnchanged(t *testing.T) {
	var vectors format1Vectors
	var encodedDirectory wire.Directory
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile("testdata/format1.json")), &vectors))
	require.NoError(t, encodedDirectory.UnmarshalVT(vectors.Directory))
	directory := require.Value(ledger.NewDirectory(&encodedDirectory, crypto.NewSuite()))
	collection := directory.FindCollection(directory.ComputeCollectionID("maker"))
	collection.Committee = append(collection.Committee, ledger.ClusterID{Company: rival})
	opener := submission.NewOpener(directory, collection, require.Value(seal.NewCollectionKey(vectors.Secret)), 0)
	header := &ledger.Header{Dependencies: collection.Dependencies}
	header.TimestampNs, header.DependencyPositions = vectors.TimestampNs, []uint64{3, 4}

	for _, expected := range vectors.Cases {
		actual := format1Case{Name: expected.Name, Submission: expected.Submission}
		opened := opener.OpenFormat1(require.Value(ledger.ParseSubmission(collection, expected.Submission)))
		if opened != nil && opened.Admit(0, header) == admitted {
			t.Errorf("%s: admitted before Authenticate", expected.Name)
		}
		opener.Authenticate([]*submission.Opened{opened})
		for index := 0; opened != nil && index < len(opened.Transactions); index++ {
			result := &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: opened.Admit(index, header)}
			if result.Reason == admitted {
				result.Verdict, result.Values = wire.Verdict_VERDICT_APPLIED, []*wire.Value{{Exists: true, Data: []byte("1")}}
			}
			outcome := &wire.Outcome{Position: 9, DependencyPositions: header.DependencyPositions, Result: result}
			actual.Reasons = append(actual.Reasons, result.Reason.String())
			actual.Replies = append(actual.Replies, opener.NewReplySealer(header).SealReply(opened, index, uint64(10+index), outcome))
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: got %v and %x, expected %v and %x", expected.Name, actual.Reasons, actual.Replies, expected.Reasons, expected.Replies)
		}
		if opened != nil && actual.Reasons[0] == admitted.String() {
			opened.Submission.Envelope.Company = uint32(rival)
			if reason := opened.Admit(0, header); reason != wire.Reason_REASON_UNAUTHORIZED {
				t.Errorf("%s: the reason is %s if another member replies, expected unauthorized", expected.Name, reason)
			}
		}
	}
}
