package orderer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// submitOverConnection submits from a new client, and returns the submission once it is delivered.
func (c *testCluster) submitOverConnection() []byte {
	script, encoded := &simnet.Script{}, c.encodeSubmission(privateName, 1, nil)
	c.AddClient(ownCluster.Company, script.Build)
	script.Env.Send(&wire.Message{Collection: uint64(c.subject.collection.ID), Body: &wire.Message_Submission{Submission: encoded}}, c.subject.self)
	c.RunFor(200 * time.Millisecond)
	c.clientMessages = nil
	return encoded
}

// checkAnswers compares a description of each message to a client with expected.
func (c *testCluster) checkAnswers(valid *wire.Release, expected ...string) {
	c.t.Helper()
	var actual []string
	for _, message := range c.clientMessages {
		description := "valid"
		if !bytes.Equal(message.GetReceipts().GetSignature(), valid.Signature) {
			description = "forged"
		}
		if message.GetReceipts().GetIsUnverified() {
			description += " unverified"
		}
		actual = append(actual, description)
	}
	if !slices.Equal(actual, expected) {
		c.t.Errorf("the client got %q, expected %q", actual, expected)
	}
}

func forgeSignature(valid *wire.Release) *wire.Release {
	return &wire.Release{Statement: valid.Statement, Body: valid.Body, Signature: make([]byte, len(valid.Signature))}
}

func TestFirstCopyIsForwardedOnce(t *testing.T) {
	c := startCluster(t)
	valid := c.buildRelease(c.submitOverConnection())
	checkError(t, c.subject.releases.HandleRelease(ownCluster.Filter(0, 0), valid), "")
	c.checkAnswers(valid, "valid unverified")
	if !c.subject.intake.HasWaiters() || c.subject.intake.GetAnsweredHeight() != 0 {
		t.Error("an unverified copy has changed the intake")
	}
	c.sendRelease(1, valid)
	if c.checkAnswers(valid, "valid unverified"); c.subject.intake.HasWaiters() {
		t.Error("the waiter outlives the verification")
	}
}

func TestForgedFirstCopyIsFollowedByVerifiedCopy(t *testing.T) {
	c := startCluster(t)
	valid := c.buildRelease(c.submitOverConnection())
	c.sendRelease(0, forgeSignature(valid))
	c.sendRelease(1, valid)
	c.checkAnswers(valid, "forged unverified", "valid")

	// The filter's suspension ends, but its copies are not forwarded again.
	c.RunFor(time.Minute)
	encoded := c.submitOverConnection()
	valid = c.buildBundleRelease(2, c.subject.history.delivered.Height, encoded)
	c.sendRelease(0, forgeSignature(valid))
	c.sendRelease(1, valid)
	if c.checkAnswers(valid, "valid unverified"); len(c.Misbehaviors) != 2 {
		t.Errorf("misbehavior reports are %v, expected 2", c.Misbehaviors)
	}
}

func TestOversizedForgeryIsNotForwarded(t *testing.T) {
	for name, replies := range map[string][][]byte{"reply count": {{1}, {1}}, "reply size": {make([]byte, 2<<20)}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			encoded := c.submitOverConnection()
			valid, id := c.buildRelease(encoded), ledger.ComputeSubmissionID(encoded)
			forged, statement := forgeSignature(valid), &wire.Statement{Collection: uint64(c.subject.collection.ID), Company: 1, Sequence: 1, Height: 1}
			forged.Body = submission.BuildBundle(&wire.Bundle{Submissions: []*wire.SubmissionReplies{{SubmissionId: id[:], Replies: replies}}}, statement)
			forged.Statement = wire.Encode(statement)
			c.sendRelease(0, forged)
			c.sendRelease(1, valid)
			c.checkAnswers(valid, "valid unverified")
		})
	}
}
