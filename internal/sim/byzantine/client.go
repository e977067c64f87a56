package byzantine

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// ClientOptions describe a faulty client.
type ClientOptions struct {
	Directory *ledger.Directory
	Company   ledger.CompanyID
	// SigningSeed and Credentials are a valid identity of Company.
	SigningSeed []byte
	Credentials []*wire.SignedCredential
	// GuardedKey is a record of every collection whose changes the test detects. Only
	// submissions that must not execute write it; the others write keys of their own.
	GuardedKey []byte
	// GetMinBlockTime returns a lower bound on the timestamps of a collection's later blocks in its
	// present clock era. It may be nil if the orderers' clocks are right.
	GetMinBlockTime func(*ledger.Collection) time.Time
	// FloodCount is the number of submissions in one flood.
	FloodCount int
	Seed       uint64
}

// Client builds the messages of a faulty client. It is not safe for concurrent use.
type Client struct {
	options ClientOptions
	random  *rand.Rand
	// impostor has the credentials with another signing key, and forger has changed credentials.
	identity, impostor, forger *submission.Identity
	sessions                   map[ledger.CollectionID]*submission.Session
	observed                   sample[Addressed]
	// now is the time of the running BuildMessages call.
	now time.Time
}

// Addressed is a message for any orderer of a cluster.
type Addressed struct {
	Cluster ledger.ClusterID
	Message *wire.Message
}

// ClientVariant is one kind of misbehavior of a client.
type ClientVariant struct {
	Name  string
	build func(*Client, *ledger.Collection) []Addressed
}

// ClientVariants lists every variant of a client.
var ClientVariants = []ClientVariant{
	{"malformed", (*Client).buildMalformed},
	{"replayed", (*Client).buildReplayed},
	{"mis-sharded", (*Client).buildMisSharded},
	{"oversized", (*Client).buildOversized},
	{"unauthorized", (*Client).buildUnauthorized},
	{"unreachable-minimum", (*Client).buildUnreachableMinimum},
	{"flooding", (*Client).buildFlood},
}

// NewClient returns a faulty client.
func NewClient(options ClientOptions) (*Client, error) {
	source := rand.NewChaCha8(ledger.ComputeHash("faulty-client", binary.BigEndian.AppendUint64(nil, options.Seed)))
	c := &Client{options: options, random: rand.New(source), sessions: map[ledger.CollectionID]*submission.Session{}}
	suite := options.Directory.Suite
	var forged []*wire.SignedCredential
	for _, signed := range options.Credentials {
		forged = append(forged, &wire.SignedCredential{Credential: signed.Credential, Signature: mutateBytes(c.random, signed.Signature)})
	}
	var err error
	if c.identity, err = submission.NewIdentity(suite, options.SigningSeed, options.Credentials); err != nil {
		return nil, err
	}
	if c.impostor, err = submission.NewIdentity(suite, drawBytes(c.random, len(options.SigningSeed)), options.Credentials); err != nil {
		return nil, err
	}
	if c.forger, err = submission.NewIdentity(suite, options.SigningSeed, forged); err != nil {
		return nil, err
	}
	for _, collection := range options.Directory.Collections {
		if c.sessions[collection.ID], err = submission.NewSession(source, options.Directory, collection); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// Observe lets the client replay a copy of another client's message to cluster.
func (c *Client) Observe(cluster ledger.ClusterID, message *wire.Message) {
	c.observed.add(c.random, Addressed{cluster, CloneMessage(message)})
}

// BuildMessages returns the messages of one act of variant, in a collection of its company.
func (c *Client) BuildMessages(variant ClientVariant, collection *ledger.Collection, now time.Time) []Addressed {
	c.now = now
	return variant.build(c, collection)
}

// buildDraft returns a well-formed draft that writes key.
func (c *Client) buildDraft(key []byte) *submission.Draft {
	put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: key, Value: []byte(wrongValue)}}}
	encoded := wire.Encode(&wire.Transaction{IdempotencyKey: drawBytes(c.random, 16), Operations: []*wire.Operation{put}})
	return &submission.Draft{
		Cluster: ledger.ClusterID{Company: c.options.Company, Shard: ledger.ComputeShard(key, c.options.Directory.ShardCount)},
		Now:     c.now, Expiry: c.now.Add(time.Minute), Transactions: []*contract.Transaction{wrapTransaction(encoded)},
		IsKeyClaimed: true,
	}
}

func (c *Client) buildValidDraft() *submission.Draft {
	return c.buildDraft(fmt.Appendf(nil, "faulty-client/%d", c.random.IntN(16)))
}

// wrapTransaction returns a transaction with the given encoding, which need not be valid.
func wrapTransaction(encoded []byte) *contract.Transaction {
	return &contract.Transaction{Encoded: encoded, Digest: contract.ComputeDigest(encoded)}
}

func (c *Client) sealDraft(identity *submission.Identity, collection *ledger.Collection, draft *submission.Draft) Addressed {
	sealed, err := identity.Seal(c.sessions[collection.ID], draft)
	if err != nil {
		panic(fmt.Sprintf("seal a draft for %s: %v", collection.Name, err))
	}
	return Addressed{draft.Cluster, &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}}
}

// buildMalformed breaks each layer in turn: the transaction, the envelope, the submission and the message.
func (c *Client) buildMalformed(collection *ledger.Collection) []Addressed {
	draft := c.buildValidDraft()
	draft.Transactions[0] = wrapTransaction(mutateBytes(c.random, draft.Transactions[0].Encoded))
	messages := []Addressed{c.sealDraft(c.identity, collection, draft)}
	for _, mutate := range []func(*wire.Message){
		func(m *wire.Message) {
			m.Body = &wire.Message_Submission{Submission: EditEnvelope(m.GetSubmission(), func(e *wire.Envelope) { mutateMessage(c.random, e) })}
		},
		func(m *wire.Message) { mutateBody(c.random, m) },
		func(m *wire.Message) { mutateMessage(c.random, m) },
	} {
		addressed := c.sealDraft(c.identity, collection, c.buildValidDraft())
		mutate(addressed.Message)
		messages = append(messages, addressed)
	}
	return messages
}

func (c *Client) buildReplayed(collection *ledger.Collection) []Addressed {
	own := c.sealDraft(c.identity, collection, c.buildValidDraft())
	c.observed.add(c.random, own)
	return []Addressed{own, own, drawElement(c.random, c.observed...)}
}

// buildMisSharded names the wrong section or shard in the envelope, or sends to the wrong cluster.
func (c *Client) buildMisSharded(collection *ledger.Collection) []Addressed {
	draft, shardCount := c.buildDraft(c.options.GuardedKey), c.options.Directory.ShardCount
	homeShard := draft.Cluster.Shard
	draft.Cluster.Shard = c.random.IntN(shardCount)
	draft.IsCrossShard = draft.Cluster.Shard == homeShard || c.random.IntN(2) == 0
	addressed := c.sealDraft(c.identity, collection, draft)
	return []Addressed{addressed, {ledger.ClusterID{Company: c.options.Company, Shard: c.random.IntN(shardCount)}, addressed.Message}}
}

// buildOversized exceeds the limit of a key, of the transaction count or of a submission.
func (c *Client) buildOversized(collection *ledger.Collection) []Addressed {
	longKey := c.sealDraft(c.identity, collection, c.buildDraft(drawBytes(c.random, ledger.MaxKeyBytes+1)))
	other := c.sealDraft(c.identity, collection, c.buildDraft(c.options.GuardedKey))
	encoded := other.Message.GetSubmission()
	if c.random.IntN(8) == 0 {
		encoded = append(encoded, wire.Encode(&wire.Submission{Ciphertext: make([]byte, ledger.MaxSubmissionBytes)})...)
	} else {
		encoded = EditEnvelope(encoded, func(envelope *wire.Envelope) { envelope.TransactionCount = ledger.MaxTransactionsPerSubmission + 1 })
	}
	other.Message.Body = &wire.Message_Submission{Submission: encoded}
	return []Addressed{longKey, other}
}

// buildUnauthorized signs with the wrong key, presents a forged credential, and submits after the expiry.
func (c *Client) buildUnauthorized(collection *ledger.Collection) []Addressed {
	expired := c.buildDraft(c.options.GuardedKey)
	blockTime := c.now
	if getMinimum := c.options.GetMinBlockTime; getMinimum != nil && getMinimum(collection).Before(blockTime) {
		blockTime = getMinimum(collection)
	}
	expired.Expiry = blockTime.Add(-2 * time.Minute)
	return []Addressed{
		c.sealDraft(c.impostor, collection, c.buildDraft(c.options.GuardedKey)),
		c.sealDraft(c.forger, collection, c.buildDraft(c.options.GuardedKey)),
		c.sealDraft(c.identity, collection, expired),
	}
}

// buildUnreachableMinimum names a position that a dependency never reaches, or a collection that is no dependency.
func (c *Client) buildUnreachableMinimum(collection *ledger.Collection) []Addressed {
	draft := c.buildDraft(c.options.GuardedKey)
	draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(collection.ID), Position: 1 << 60}}
	if len(collection.Dependencies) > 0 {
		draft.Minimums[0].Collection = uint64(drawElement(c.random, collection.Dependencies...))
	}
	return []Addressed{c.sealDraft(c.identity, collection, draft)}
}

// buildFlood returns ClientOptions.FloodCount valid submissions to collection.
func (c *Client) buildFlood(collection *ledger.Collection) []Addressed {
	messages := make([]Addressed, c.options.FloodCount)
	for index := range messages {
		messages[index] = c.sealDraft(c.identity, collection, c.buildValidDraft())
	}
	return messages
}
