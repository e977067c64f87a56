package orderer

import (
	"bytes"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// buildRelease returns the first bundle, which answers one submission at the subject's height.
func (c *testCluster) buildRelease(encodedSubmission []byte) *wire.Release {
	return c.buildBundleRelease(1, c.subject.history.delivered.Height, encodedSubmission)
}

func (c *testCluster) buildBundleRelease(sequence, height uint64, encodedSubmissions ...[]byte) *wire.Release {
	bundle := &wire.Bundle{}
	for _, encoded := range encodedSubmissions {
		id := ledger.ComputeSubmissionID(encoded)
		bundle.Submissions = append(bundle.Submissions, &wire.SubmissionReplies{SubmissionId: id[:], Replies: [][]byte{{1}}})
	}
	statement := &wire.Statement{Collection: uint64(c.subject.collection.ID), Company: 1, Sequence: sequence, Height: height}
	body := submission.BuildBundle(bundle, statement)
	signer := requireValue(c.Suite.NewShareSigner(getConsortium().GetMember(1).Clusters[0].ReleaseShares[0]))
	share := crypto.Share{Signature: signer.Sign(ledger.FrameStatement(wire.Encode(statement)))}
	signature := requireValue(requireValue(c.GetReleaseVerifier(ownCluster)).Combine([]crypto.Share{share}))
	return &wire.Release{Statement: wire.Encode(statement), Body: body, Signature: signature}
}

func (c *testCluster) sendRelease(filterIndex int, release *wire.Release) {
	c.subject.HandleMessage(ownCluster.Filter(0, filterIndex), &wire.Message{
		Collection: uint64(c.subject.collection.ID), Body: &wire.Message_Release{Release: release},
	})
	c.RunFor(100 * time.Millisecond)
}

// requireMisbehavior requires exactly one report, about peer.
func (c *testCluster) requireMisbehavior(peer ledger.NodeID, expected string) {
	c.t.Helper()
	if len(c.Misbehaviors) != 1 || c.Misbehaviors[0].Peer != peer {
		c.t.Fatalf("misbehavior reports are %v, expected one about %s", c.Misbehaviors, peer)
	}
	checkError(c.t, c.Misbehaviors[0].Cause, expected)
}

func TestInvalidReleaseDoesNotConsumeTheReceipt(t *testing.T) {
	for expected, forge := range map[string]func(*wire.Release){
		"threshold signature": func(r *wire.Release) { r.Signature[0] ^= 1 },
		"does not match":      func(r *wire.Release) { r.Body[len(r.Body)-1] ^= 1 },
		"field count": func(r *wire.Release) {
			r.Body = append(r.Body, bytes.Repeat(wire.Encode(&wire.Bundle{Submissions: []*wire.SubmissionReplies{{}}}), 3*ledger.MaxTransactionsPerBlock)...)
			digest := ledger.ComputeBodyDigest(r.Body)
			r.Statement = append(r.Statement, wire.Encode(&wire.Statement{BodyDigest: digest[:]})...)
		},
	} {
		t.Run(expected, func(t *testing.T) {
			c := startCluster(t)
			encoded := c.encodeSubmission(privateName, 1, nil)
			c.submit(firstClient, privateName, encoded)
			c.RunFor(100 * time.Millisecond)
			forged, valid := c.buildRelease(encoded), c.buildRelease(encoded)
			forge(forged)
			c.sendRelease(0, forged)
			c.requireMisbehavior(ownCluster.Filter(0, 0), expected)
			c.sendRelease(1, valid)
			if expected == "threshold signature" {
				c.checkAnswers(valid, "forged unverified", "valid")
			} else {
				c.checkAnswers(valid, "valid unverified")
			}
		})
	}
}

func TestMessageFromNonMemberIsDropped(t *testing.T) {
	c := startCluster(t)
	outsider := ledger.ClusterID{Company: 2}.Orderer(0)
	batches := &wire.Batches{Batches: [][]byte{c.buildBatch(privateName, 1, nil).Encoded}, Overdue: true}
	c.subject.HandleMessage(outsider, &wire.Message{Collection: uint64(c.subject.collection.ID), Body: &wire.Message_Batches{Batches: batches}})
	c.RunFor(time.Second)
	c.checkPosition(0)
	c.requireMisbehavior(outsider, "not shared")
}

func TestLateReplyReachesItsClient(t *testing.T) {
	c := startCluster(t)
	c.checkAdmission(firstClient, nil, reasonNone)
	c.RunFor(10 * time.Minute)
	c.sendRelease(0, c.buildRelease(c.lastSubmission))
	if len(c.clientMessages) != 1 || c.clientMessages[0].GetReceipts() == nil {
		t.Errorf("the client got %v, expected one receipt", c.clientMessages)
	}
}

func TestCopyWithoutBodyDoesNotConsumeTheReceipt(t *testing.T) {
	for delay := time.Duration(0); delay < 80*time.Millisecond; delay += 2 * time.Millisecond {
		c := startCluster(t)
		c.checkAdmission(firstClient, nil, reasonNone)
		c.RunFor(100 * time.Millisecond)
		c.MaxJobDelay = 20 * time.Millisecond
		stripped := c.buildRelease(c.lastSubmission)
		stripped.Body = nil
		checkError(t, c.subject.releases.HandleRelease(ownCluster.Filter(0, 0), stripped), "")
		c.RunFor(delay)
		c.sendRelease(1, c.buildRelease(c.lastSubmission))
		if len(c.clientMessages) != 1 || len(c.Misbehaviors) != 0 {
			t.Fatalf("delay %v: client messages %v, reports %v; expected one receipt", delay, c.clientMessages, c.Misbehaviors)
		}
	}
}
