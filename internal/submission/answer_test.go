package submission_test

import (
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// sharedBundle is a bundle of which one connection awaits every second submission.
type sharedBundle struct {
	sealed   []*submission.Sealed
	expected []*wire.Receipts
	tree     *merkle.Tree
}

func (f *fixture) executeSharedBundle(awaitedCount int) (b sharedBundle) {
	var parsed []*ledger.Submission
	for index := range 2 * awaitedCount {
		sealed := f.sealTransactions(buildIncrement("a"+strconv.Itoa(index)), buildIncrement("b"+strconv.Itoa(index)))
		if parsed = append(parsed, require.Value(ledger.ParseSubmission(f.private, sealed.Encoded))); index%2 == 0 {
			b.sealed = append(b.sealed, sealed)
		}
	}
	var leaves [][]byte
	for index, receipts := range f.ExecuteBlock(parsed...) {
		if leaves = append(leaves, receipts.Replies...); index%2 == 0 {
			b.expected = append(b.expected, receipts)
		}
	}
	b.tree = merkle.NewTree(leaves)
	return b
}

func (b sharedBundle) buildMessages() []*wire.Message {
	answers := make([]*wire.Receipts, len(b.expected))
	for index, receipts := range b.expected {
		answers[index] = proto.CloneOf(receipts)
		answers[index].Paths = nil
	}
	return ledger.BuildReceiptMessages(1, b.tree, answers)
}

func TestMultiproofsYieldTheSameReceiptsAsPaths(t *testing.T) {
	const awaitedCount = ledger.MaxRepliesPerMultiproof/2 + 3
	bundle := newFixture(t).executeSharedBundle(awaitedCount)
	var answers []submission.Answer
	messages := bundle.buildMessages()
	for _, message := range messages {
		answers = append(answers, submission.ListAnswers(message)...)
	}
	if len(messages) != 2 || len(answers) != awaitedCount {
		t.Fatalf("%d answers in %d messages, expected %d in 2", len(answers), len(messages), awaitedCount)
	}
	for index, answer := range answers {
		if _, err := bundle.sealed[index].OpenAnswer(answer); err != nil || !proto.Equal(answer.Receipts, bundle.expected[index]) {
			t.Errorf("answer %d differs from its receipts, or fails with %v", index, err)
		}
	}
}

func TestChangedMultiproofInvalidatesEveryAnswer(t *testing.T) {
	bundle := newFixture(t).executeSharedBundle(ledger.MaxRepliesPerMultiproof/2 + 1)
	for name, change := range map[string]func(*wire.BundleReceipts){
		"hash":           func(shared *wire.BundleReceipts) { shared.Multiproof[0]++ },
		"reply":          func(shared *wire.BundleReceipts) { shared.Answers[1].Replies[0][5]++ },
		"index":          func(shared *wire.BundleReceipts) { shared.Answers[1].FirstIndex++ },
		"missing answer": func(shared *wire.BundleReceipts) { shared.Answers = shared.Answers[:2] },
		"too many replies": func(shared *wire.BundleReceipts) {
			shared.Answers = append(shared.Answers, proto.CloneOf(bundle.expected[len(shared.Answers)]))
			var indexes []int
			for _, answer := range shared.Answers {
				indexes = append(indexes, int(answer.FirstIndex), int(answer.FirstIndex)+1)
			}
			shared.Multiproof = bundle.tree.BuildMultiproof(indexes)
		},
	} {
		message := bundle.buildMessages()[0]
		change(message.GetBundleReceipts())
		for index, answer := range submission.ListAnswers(message) {
			if _, err := bundle.sealed[index].OpenAnswer(answer); err == nil {
				t.Fatalf("%s: answer %d is valid", name, index)
			}
		}
	}
}
