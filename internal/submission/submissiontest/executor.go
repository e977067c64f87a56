package submissiontest

import (
	"bytes"
	"crypto/rand"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/crypto/merkle"
	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// Executor stands in for all executors of one company, without shards, versions or contracts.
type Executor struct {
	Directory *ledger.Directory
	Openers   map[ledger.CollectionID]*submission.Opener
	// Intercept, if set, may return a reason for not executing an admitted transaction.
	Intercept func(*submission.Opened) wire.Reason
	// ClockEra is that of every block.
	ClockEra uint32
	// ReportedFormat is that of every answer to a key check.
	ReportedFormat ledger.Format

	t       testing.TB
	signers map[ledger.ClusterID][]crypto.Signer

	mutex     sync.Mutex
	positions map[ledger.CollectionID]uint64
	keyEpochs map[ledger.CollectionID]uint32
	records   map[recordKey]*wire.Value
	outcomes  map[recordKey]*wire.Outcome

	answerQuery func(*wire.Query) *wire.QueryPage
}

type recordKey struct {
	collection ledger.CollectionID
	name       string
}

// NewExecutor returns the executor of company, with no records.
func NewExecutor(t testing.TB, consortium *provision.Consortium, company ledger.CompanyID) *Executor {
	e := &Executor{
		Directory: consortium.GetMember(company).Directory,
		Openers:   map[ledger.CollectionID]*submission.Opener{},
		t:         t,
		signers:   map[ledger.ClusterID][]crypto.Signer{},
		positions: map[ledger.CollectionID]uint64{},
		keyEpochs: map[ledger.CollectionID]uint32{},
		records:   map[recordKey]*wire.Value{},
		outcomes:  map[recordKey]*wire.Outcome{},
	}
	for _, config := range consortium.Nodes {
		id := ledger.NodeID(config.Node)
		if id.Role() != ledger.RoleExecutor || id.Cluster().Company != company {
			continue
		}
		signer, err := e.Directory.Suite.NewShareSigner(config.ReleaseShare)
		transporttest.RequireNoError(t, err)
		e.signers[id.Cluster()] = append(e.signers[id.Cluster()], signer)
	}
	for _, collection := range e.Directory.Collections {
		key := require.Value(seal.NewCollectionKey(consortium.GetMember(company).GetAgreement(collection.ID).Secret))
		e.Openers[collection.ID] = submission.NewOpener(e.Directory, collection, key, 0)
	}
	return e
}

// RotateKey gives the named collection a random key in keyEpoch, and returns its Opener.
func (e *Executor) RotateKey(name string, keyEpoch uint32) *submission.Opener {
	collection := e.Directory.FindCollection(e.Directory.ComputeCollectionID(name))
	key := require.Value(seal.NewCollectionKey(require.Value(seal.GenerateCollectionSecret(rand.Reader))))
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.Openers[collection.ID] = submission.NewOpener(e.Directory, collection, key, keyEpoch)
	e.keyEpochs[collection.ID] = keyEpoch
	return e.Openers[collection.ID]
}

// SkipPositions advances a collection by count positions, as a restart does.
func (e *Executor) SkipPositions(collection ledger.CollectionID, count uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.positions[collection] += count
}

// SetQueryHandler makes answerQuery build the page of every query.
func (e *Executor) SetQueryHandler(answerQuery func(*wire.Query) *wire.QueryPage) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.answerQuery = answerQuery
}

// AnswerKeyCheck returns an honest orderer's answer to request.
func (e *Executor) AnswerKeyCheck(request *wire.Message) *wire.Message {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	answer := &wire.KeyCheck{AskedAtNs: request.GetKeyCheck().AskedAtNs, KeyEpoch: e.keyEpochs[ledger.CollectionID(request.Collection)]}
	answer.FormatVersion = uint32(e.ReportedFormat)
	return &wire.Message{Collection: request.Collection, Body: &wire.Message_KeyCheck{KeyCheck: answer}}
}

// ExecuteBlock executes submissions, which must decrypt and have one collection and
// replying cluster, as one block, and returns the receipts of each.
func (e *Executor) ExecuteBlock(submissions ...*ledger.Submission) []*wire.Receipts {
	collection := e.Directory.FindCollection(ledger.CollectionID(submissions[0].Envelope.Collection))
	e.mutex.Lock()
	opener := e.Openers[collection.ID]
	e.mutex.Unlock()
	opened := make([]*submission.Opened, len(submissions))
	for index := range submissions {
		opened[index] = opener.Open(submissions[index])
	}

	e.mutex.Lock()
	header := &ledger.Header{Dependencies: collection.Dependencies}
	header.TimestampNs, header.ClockEra = time.Now().UnixNano(), e.ClockEra
	header.FormatVersion = collection.Format.Encode()
	for _, id := range collection.Dependencies {
		header.DependencyPositions = append(header.DependencyPositions, e.positions[id])
	}
	sealer, bundle := opener.NewReplySealer(header), &wire.Bundle{}
	for _, current := range opened {
		id := ledger.ComputeSubmissionID(current.Submission.Encoded)
		entry := &wire.SubmissionReplies{SubmissionId: id[:]}
		for index := range current.Transactions {
			e.positions[collection.ID]++
			outcome := e.executeTransaction(collection, header, current, index)
			entry.Replies = append(entry.Replies, sealer.SealReply(current, index, e.positions[collection.ID], outcome))
		}
		bundle.Submissions = append(bundle.Submissions, entry)
	}
	e.mutex.Unlock()
	return e.SignBundle(collection.ID, submissions[0].GetReplyingCluster(), bundle)
}

func (e *Executor) executeTransaction(collection *ledger.Collection, header *ledger.Header, opened *submission.Opened, index int) *wire.Outcome {
	outcome := &wire.Outcome{Position: e.positions[collection.ID], DependencyPositions: header.DependencyPositions}
	reason := opened.Admit(index, header)
	if reason == wire.Reason_REASON_UNSPECIFIED && e.Intercept != nil {
		reason = e.Intercept(opened)
	}
	if reason != wire.Reason_REASON_UNSPECIFIED {
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_NOT_EXECUTED, Reason: reason}
		return outcome
	}
	transaction := opened.Transactions[index]
	outcomeKey := recordKey{collection.ID, string(opened.ClientKey) + string(transaction.IdempotencyKey)}
	switch first := e.outcomes[outcomeKey]; {
	case first == nil:
		outcome.TransactionDigest, outcome.Result = transaction.Digest[:], e.applyTransaction(collection, transaction)
		e.outcomes[outcomeKey] = outcome
	case bytes.Equal(first.TransactionDigest, transaction.Digest[:]):
		return first
	default:
		outcome.Result = &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: wire.Reason_REASON_IDEMPOTENCY_KEY_REUSED}
	}
	return outcome
}

func (e *Executor) applyTransaction(collection *ledger.Collection, transaction *contract.Transaction) *wire.Result {
	if transaction.Query != nil && e.answerQuery != nil {
		page := &wire.Value{Exists: true, Data: wire.Encode(e.answerQuery(transaction.Query))}
		return &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED, Values: []*wire.Value{page}}
	}
	values := make([]*wire.Value, len(transaction.Keys))
	for index, key := range transaction.Keys {
		if key.Collection == 0 {
			key.Collection = collection.ID
		} else if _, isDependency := collection.FindDependency(key.Collection); !isDependency {
			return &wire.Result{Verdict: wire.Verdict_VERDICT_REFUSED, Reason: wire.Reason_REASON_NOT_A_DEPENDENCY}
		}
		values[index] = e.records[recordKey{key.Collection, string(key.Name)}]
	}
	env := &contract.Environment{Rules: collection.Format.GetRules(), Position: e.positions[collection.ID], Registry: &contract.Registry{}}
	env.Vector.Dependencies = collection.Dependencies
	for _, id := range collection.Dependencies {
		env.Vector.DependencyPositions = append(env.Vector.DependencyPositions, e.positions[id])
	}
	result, writes := transaction.Execute(env, values)
	for _, write := range writes {
		e.records[recordKey{collection.ID, string(transaction.Keys[write.KeyIndex].Name)}] = write.Value
	}
	return result
}

// SignBundle returns the receipts of each submission in bundle, as cluster releases them.
func (e *Executor) SignBundle(collection ledger.CollectionID, cluster ledger.ClusterID, bundle *wire.Bundle) (receipts []*wire.Receipts) {
	statement := &wire.Statement{Collection: uint64(collection), Company: uint32(cluster.Company), Shard: uint32(cluster.Shard), Sequence: 1}
	submission.BuildBundle(bundle, statement)
	encoded := wire.Encode(statement)
	var shares []crypto.Share
	for index, signer := range e.signers[cluster][:e.Directory.ExecutorFaults+1] {
		shares = append(shares, crypto.Share{Index: index, Signature: signer.Sign(ledger.FrameStatement(encoded))})
	}
	verifier, err := e.Directory.GetReleaseVerifier(cluster)
	transporttest.RequireNoError(e.t, err)
	signature, err := verifier.Combine(shares)
	transporttest.RequireNoError(e.t, err)

	var leaves [][]byte
	for _, entry := range bundle.Submissions {
		receipts = append(receipts, &wire.Receipts{
			SubmissionId: entry.SubmissionId, Statement: encoded, Signature: signature, FirstIndex: uint32(len(leaves)), Replies: entry.Replies,
		})
		leaves = append(leaves, entry.Replies...)
	}
	tree := merkle.NewTree(leaves)
	for _, message := range receipts {
		for offset := range message.Replies {
			message.Paths = append(message.Paths, tree.BuildPath(int(message.FirstIndex)+offset))
		}
	}
	return receipts
}
