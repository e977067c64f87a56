package confidentiality

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/keyring/keyringtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// A decryptor gets the disks and the traffic of a company's orderers, and the configurations of some executors of all companies.
func TestSecretsOfOneExecutorPerClusterOpenNothing(t *testing.T) {
	c := startConsortium(t)
	c.plantMarkers()
	collected := collectEvidence(t, c.Deployment)
	for company := range c.clients {
		t.Run(company, func(t *testing.T) { c.checkStolenSecrets(t, company, collected) })
	}
}

type openedCounts struct{ requestCount, replyCount int }

func (c *consortium) checkStolenSecrets(t *testing.T, company string, collected map[string]evidence) {
	executor := c.FindNode(company + "-s1-executor0")
	directory := require.Value(ledger.NewDirectory(require.Value(config.ReadNodeConfig(executor.GetConfigPath())).Directory, crypto.NewSuite()))
	var submissions []*ledger.Submission
	replies := map[ledger.SubmissionID]*wire.Reply{}
	for _, orderer := range c.SelectNodes(func(n local.Node) bool { return n.Company == company && n.ID.Role() == ledger.RoleOrderer }) {
		e := collected[orderer.Name]
		stored, sent := e.findStoredSubmissions(directory), e.listSubmissions(directory)
		if len(stored) < len(directory.Collections) {
			t.Fatalf("control: the disk of %s has %d submissions in %d collections", orderer.Name, len(stored), len(directory.Collections))
		}
		submissions = slices.AppendSeq(append(submissions, stored...), maps.Values(sent))
		maps.Copy(replies, e.listReplies())
	}
	slices.SortFunc(submissions, func(a, b *ledger.Submission) int { return bytes.Compare(a.Encoded, b.Encoded) })
	submissions = slices.CompactFunc(submissions, func(a, b *ledger.Submission) bool { return bytes.Equal(a.Encoded, b.Encoded) })
	if len(replies) < len(directory.Collections) {
		t.Fatalf("control: the orderers have sent %d replies in %d collections", len(replies), len(directory.Collections))
	}
	countOpened := func(isStolen func(ledger.NodeID) bool) (counts openedCounts) {
		decryptor := newDecryptor(directory, c.SelectNodes(func(n local.Node) bool { return n.ID.Role() != ledger.RoleExecutor || isStolen(n.ID) }))
		for _, each := range submissions {
			if decryptor.Open(each) != nil {
				counts.requestCount++
			}
			if reply := replies[ledger.ComputeSubmissionID(each.Encoded)]; reply != nil && decryptor.OpenReply(each, reply) != nil {
				counts.replyCount++
			}
		}
		return counts
	}

	// The stolen executors have different indexes, so their shares would combine if two clusters had the same polynomial.
	for offset := range directory.ExecutorCount() {
		counts := countOpened(func(id ledger.NodeID) bool {
			return id.Index() == (offset+int(id.Cluster().Company)+id.Cluster().Shard)%directory.ExecutorCount()
		})
		if counts != (openedCounts{}) {
			t.Errorf("one executor of every cluster opens %+v", counts)
		}
	}
	for _, collection := range directory.Collections {
		if paths := require.Value(keyringtest.FindWholeKey(c.Directory, collection.PublicKey)); len(paths) > 0 {
			t.Errorf("the whole key of %s is in %v", collection.Name, paths)
		}
	}

	cluster, expected := executor.ID.Cluster(), openedCounts{len(submissions), len(replies)}
	if counts := countOpened(func(id ledger.NodeID) bool { return id.Cluster() == cluster && id.Index() != 1 }); counts != expected {
		t.Errorf("control: two executors of one cluster open %+v, expected %+v", counts, expected)
	}
}

// findStoredSubmissions searches the bytes of the node's store, without regard to its format. Wherever it
// finds a collection's ID, it tries to read the surrounding bytes as a length-prefixed submission.
func (e evidence) findStoredSubmissions(directory *ledger.Directory) (submissions []*ledger.Submission) {
	const maxPrefixBytes = 8
	content := e[sourceStore]
	for _, collection := range directory.Collections {
		id := binary.LittleEndian.AppendUint64(nil, uint64(collection.ID))
		for offset := 0; ; offset++ {
			distance := bytes.Index(content[offset:], id)
			if distance < 0 {
				break
			}
			offset += distance
			for start := max(offset-maxPrefixBytes, 0); start < offset; start++ {
				encoded, _ := protowire.ConsumeBytes(content[start:])
				found, err := ledger.ParseSubmission(collection, encoded)
				if err == nil && found.HasValidSizes() && bytes.Equal(wire.Encode(&found.Body), encoded) {
					submissions = append(submissions, found)
				}
			}
		}
	}
	return submissions
}

// listReplies returns the replies that the node has sent to clients, each to a submission with one transaction.
func (e evidence) listReplies() map[ledger.SubmissionID]*wire.Reply {
	replies := map[ledger.SubmissionID]*wire.Reply{}
	for _, message := range e.listMessages() {
		for _, receipts := range submission.ListAnswers(message) {
			reply := &wire.Reply{}
			replies[ledger.SubmissionID(receipts.SubmissionId)] = require.Value(reply, reply.UnmarshalVT(receipts.Replies[0]))
		}
	}
	return replies
}
