package scenarios

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/byzantine"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// rawClient sends exactly the submissions that a test builds, outside the checked
// history. It sees every bundle that leaves a firewall, as a faulty orderer does.
type rawClient struct {
	*scenario
	company    ledger.CompanyID
	identity   *submission.Identity
	publicKey  []byte
	script     simnet.Script
	sessions   map[ledger.CollectionID]*submission.Session
	rejections []wire.RejectionReason
	bundles    []*wire.Release
}

// newRawClient returns a client whose credential ends after credentialLifetime, unless that is zero.
func (s *scenario) newRawClient(company ledger.CompanyID, credentialLifetime time.Duration) *rawClient {
	return s.newRawClientWithKey(company, 0, credentialLifetime)
}

// newRawClientWithKey is newRawClient with a key that depends on keyIndex.
func (s *scenario) newRawClientWithKey(company ledger.CompanyID, keyIndex byte, credentialLifetime time.Duration) *rawClient {
	member := s.Consortium.GetMember(company)
	env := provision.Environment{Random: rand.NewChaCha8([32]byte{byte(company), keyIndex}), Now: s.Network.Now(), Suite: member.Directory.Suite}
	profile, err := member.BuildClientProfile(env, provision.ClientSpec{Name: "raw", Lifetime: credentialLifetime}, func(_, _ ledger.NodeID) string { return "" })
	s.requireNoError(err)
	c := &rawClient{scenario: s, company: company, sessions: map[ledger.CollectionID]*submission.Session{}}
	c.identity, err = submission.NewIdentity(env.Suite, profile.SigningSeed, s.coverAllCollections(member, profile.Credentials))
	s.requireNoError(err)
	c.publicKey, err = crypto.DerivePublicKey(profile.SigningSeed)
	s.requireNoError(err)
	c.script.OnMessage = func(_ ledger.NodeID, message *wire.Message) {
		if rejection := message.GetRejection(); rejection != nil {
			c.rejections = append(c.rejections, rejection.Reason)
		}
	}
	s.Network.AddClient(company, c.script.Build)
	s.SendObservers = append(s.SendObservers, func(_, to ledger.NodeID, message *wire.Message) {
		release := message.GetRelease()
		if to.Role() == ledger.RoleOrderer && len(release.GetBody()) > 0 &&
			!slices.ContainsFunc(c.bundles, func(other *wire.Release) bool { return slices.Equal(other.Statement, release.Statement) }) {
			c.bundles = append(c.bundles, byzantine.CloneMessage(message).GetRelease())
		}
	})
	return c
}

// coverAllCollections adds credentials for the collections that member is not in, as its faulty authority could.
func (s *scenario) coverAllCollections(member *provision.Member, credentials []*wire.SignedCredential) []*wire.SignedCredential {
	authority, err := member.Directory.Suite.NewSigner(member.AuthoritySeed)
	s.requireNoError(err)
	var credential wire.Credential
	s.requireNoError(credential.UnmarshalVT(credentials[0].Credential))
	for _, collection := range s.Collections {
		if !collection.HasMember(member.GetID()) {
			credential.Collection = uint64(collection.ID)
			credentials = append(credentials, submission.IssueCredential(authority, &credential))
		}
	}
	return credentials
}

// findKey returns a key on shard that the checked history does not use.
func (c *rawClient) findKey(shard int) []byte {
	for index := 0; ; index++ {
		if key := fmt.Appendf(nil, "account%d", index); ledger.ComputeShard(key, c.Parameters.ShardCount) == shard {
			return key
		}
	}
}

func newPayment(key []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Add{Add: &wire.Add{Key: key, Amount: 1}}}
}

func newRead(collection ledger.CollectionID, key []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Get{Get: &wire.Get{Collection: uint64(collection), Key: key}}}
}

// newDraft returns a well-placed draft of one transaction, which expires in an hour.
func (c *rawClient) newDraft(idempotencyKey string, operations ...*wire.Operation) *submission.Draft {
	return c.newBodyDraft(&wire.Transaction{IdempotencyKey: []byte(idempotencyKey), Operations: operations})
}

// rawLifetime is the longest that an orderer admits although its clock is behind.
const rawLifetime = ledger.MaxSubmissionLifetime - 2*ledger.MaxClockError

func (c *rawClient) newBodyDraft(body *wire.Transaction) *submission.Draft {
	transaction, err := contract.Parse(wire.Encode(body))
	c.requireNoError(err)
	shard, isCrossShard := transaction.Locate(c.Parameters.ShardCount)
	return &submission.Draft{
		Cluster: ledger.ClusterID{Company: c.company, Shard: shard}, IsCrossShard: isCrossShard, IsKeyClaimed: true,
		Now: c.Network.Now(), Expiry: c.Network.Now().Add(rawLifetime), Transactions: []*contract.Transaction{transaction},
	}
}

// sealDraft uses one session per collection.
func (c *rawClient) sealDraft(collection *ledger.Collection, draft *submission.Draft) *submission.Sealed {
	var err error
	if c.sessions[collection.ID] == nil {
		c.sessions[collection.ID], err = submission.NewSession(c.script.Env.Random(), c.GetDirectory(c.company), collection)
		c.requireNoError(err)
	}
	sealed, err := c.identity.Seal(c.sessions[collection.ID], draft)
	c.requireNoError(err)
	return sealed
}

// sendDraft sends draft to orderer 0 of its cluster.
func (c *rawClient) sendDraft(collection *ledger.Collection, draft *submission.Draft) *submission.Sealed {
	sealed := c.sealDraft(collection, draft)
	c.script.Env.Send(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}, draft.Cluster.Orderer(0))
	return sealed
}

// listReceipts returns the receipts of every copy of a submission, in log order.
func (c *rawClient) listReceipts(id ledger.SubmissionID) (messages []*wire.Receipts) {
	for _, release := range c.bundles {
		var bundle wire.Bundle
		c.requireNoError(bundle.UnmarshalVT(release.Body))
		var leaves [][]byte
		for _, entry := range bundle.Submissions {
			leaves = append(leaves, entry.Replies...)
		}
		firstIndex := 0
		for _, entry := range bundle.Submissions {
			if ledger.SubmissionID(entry.SubmissionId) == id {
				messages = append(messages, &wire.Receipts{
					SubmissionId: id[:], Statement: release.Statement, Signature: release.Signature,
					FirstIndex: uint32(firstIndex), Replies: entry.Replies, Paths: [][]byte{merkle.NewTree(leaves).BuildPath(firstIndex)},
				})
			}
			firstIndex += len(entry.Replies)
		}
	}
	return messages
}

// awaitOutcome returns the verified receipt of the copy of sealed with the given index, and requires its verdict and reason.
func (c *rawClient) awaitOutcome(sealed *submission.Sealed, copyIndex int, verdict wire.Verdict, reason wire.Reason) *submission.Receipt {
	c.t.Helper()
	c.runUntil(fmt.Sprint("the reply to copy ", copyIndex), func() bool { return len(c.listReceipts(sealed.ID)) > copyIndex })
	receipts, err := sealed.VerifyReceipts(c.GetDirectory(sealed.Cluster.Company), c.listReceipts(sealed.ID)[copyIndex])
	c.requireNoError(err)
	result := &receipts[0].Result
	c.requireTrue(result.Verdict == verdict && result.Reason == reason, "copy %d has %v, expected %v and %v", copyIndex, result, verdict, reason)
	c.requireTrue(verdict == wire.Verdict_VERDICT_APPLIED || len(result.Values) == 0, "a result of %v has values", verdict)
	return &receipts[0]
}

func (c *rawClient) awaitApplied(sealed *submission.Sealed, copyIndex int) *submission.Receipt {
	c.t.Helper()
	return c.awaitOutcome(sealed, copyIndex, wire.Verdict_VERDICT_APPLIED, wire.Reason_REASON_UNSPECIFIED)
}

func (c *rawClient) awaitNotExecuted(sealed *submission.Sealed, copyIndex int, reason wire.Reason) {
	c.t.Helper()
	c.awaitOutcome(sealed, copyIndex, wire.Verdict_VERDICT_NOT_EXECUTED, reason)
}

func (c *rawClient) requireValue(collection *ledger.Collection, key []byte, expected string) {
	c.t.Helper()
	actual := c.awaitApplied(c.sendDraft(collection, c.newDraft("read", newRead(0, key))), 0).Result.Values[0].Data
	c.requireTrue(string(actual) == expected, "%s is %q, expected %q", key, actual, expected)
}
