package sessionkeys

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const (
	testCollection = 7
	testKeyEpoch   = 1
	testHeight     = 5
)

var testCluster = ledger.ClusterID{Company: 1}

// cluster runs the exchanges of one cluster on the simulated network, whose links take 0.1 ms.
type cluster struct {
	*simnet.Network
	t         testing.TB
	random    *rand.ChaCha8
	key       *seal.CollectionKey
	executors []*executor
	// proofCount and requestCount count the messages that were sent.
	proofCount, requestCount int
}

type executor struct {
	*simnet.Host
	exchange *Exchange
	shares   []*thresholddh.Share
	// stored has the encapsulations of the stored blocks, by height.
	stored map[uint64][]byte
}

func newCluster(t testing.TB, seed uint64, faultCount int) *cluster {
	parameters := ledger.Parameters{ShardCount: 2, OrdererFaults: 1, ExecutorFaults: faultCount, FilterFaults: 1}
	c := &cluster{Network: simnet.New(seed, parameters), t: t, random: rand.NewChaCha8([32]byte{byte(seed)})}
	c.DefaultConditions = simnet.Conditions{MinDelay: 100 * time.Microsecond, MaxDelay: 100 * time.Microsecond}
	c.MaxJobDelay = 100 * time.Microsecond
	c.key = require.Value(seal.NewCollectionKey(require.Value(seal.GenerateCollectionSecret(c.random))))
	c.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		c.proofCount += len(message.GetExecutor().GetPartialValues().GetProof()) / thresholddh.ProofSize
		if message.GetExecutor().GetPartialRequest() != nil {
			c.requestCount++
		}
	}
	for index, share := range c.splitKey(parameters.ExecutorCount()) {
		e := &executor{shares: []*thresholddh.Share{share}, stored: map[uint64][]byte{}}
		e.Host = c.AddHost(testCluster.Executor(index), func(env node.Env) (node.Machine, error) {
			e.exchange = New(env, testCluster.Executor(index), parameters.ExecutorCount())
			e.exchange.AddKey(Key{
				Collection: testCollection, KeyEpoch: testKeyEpoch, Shares: e.shares, DeriveSession: c.deriveSession,
				LoadEncapsulations:         func(height uint64) ([]byte, error) { return e.stored[height], nil },
				ListUnstoredEncapsulations: func(uint64) []seal.Encapsulation { return nil },
			})
			handleMessage := func(from ledger.NodeID, message *wire.Message) { e.exchange.HandleMessage(from, message) }
			return &simnet.Script{OnMessage: handleMessage}, nil
		})
		c.executors = append(c.executors, e)
	}
	c.RunFor(time.Second)
	return c
}

func (c *cluster) splitKey(count int) (shares []*thresholddh.Share) {
	split := require.Value(thresholddh.Split(c.random, c.key.GetPrivateKey(), count))
	for index, share := range split.Shares {
		shares = append(shares, require.Value(thresholddh.NewShare(index, share, split.VerificationKeys, c.key.GetPublicKey())))
	}
	return shares
}

func (c *cluster) deriveSession(encapsulation seal.Encapsulation, sharedPoint [32]byte) *seal.Session {
	return require.Value(c.key.DeriveSession(encapsulation, sharedPoint, nil))
}

// batch has encapsulations, and the clients' sessions of the valid ones.
type batch struct {
	encapsulations []seal.Encapsulation
	expected       map[seal.Encapsulation]*seal.Session
}

func (c *cluster) newBatch(count int) *batch {
	b := &batch{expected: map[seal.Encapsulation]*seal.Session{}}
	for range count {
		session := require.Value(seal.NewSession(c.random, c.key.GetPublicKey(), nil))
		encapsulation := seal.Encapsulation(session.GetEncapsulation())
		b.encapsulations, b.expected[encapsulation] = append(b.encapsulations, encapsulation), session
	}
	return b
}

// resolution is a lease that fails the test if it completes twice or with a wrong session.
type resolution struct {
	*Lease
	isComplete bool
}

func (c *cluster) resolveBatch(e *executor, b *batch) *resolution {
	r := &resolution{}
	r.Lease = e.exchange.Resolve(testCollection, testKeyEpoch, b.encapsulations, func(getSession SessionFunc) {
		for _, encapsulation := range b.encapsulations {
			actual, expected := getSession(encapsulation), b.expected[encapsulation]
			if r.isComplete || (actual == nil) != (expected == nil) || actual != nil && deriveSeed(actual) != deriveSeed(expected) {
				c.t.Fatalf("%s completes twice, or has a wrong session for encapsulation %x", e.GetID(), encapsulation)
			}
		}
		r.isComplete = true
	})
	return r
}

func (c *cluster) commitBatch(b *batch, executors ...*executor) (resolutions []*resolution) {
	for _, e := range executors {
		r := c.resolveBatch(e, b)
		r.SetCommitted(testHeight)
		resolutions = append(resolutions, r)
	}
	return resolutions
}

func (c *cluster) requireComplete(timeout time.Duration, resolutions []*resolution) {
	c.t.Helper()
	isIncomplete := func(r *resolution) bool { return !r.isComplete }
	if !c.RunUntil(timeout, func() bool { return !slices.ContainsFunc(resolutions, isIncomplete) }) {
		c.t.Fatalf("a lease is incomplete after %s of virtual time", timeout)
	}
	require.NoError(c.t, c.CheckFailures())
}

// requireReported requires that exactly the executors in expected were reported for misbehavior.
func (c *cluster) requireReported(expected ...*executor) {
	c.t.Helper()
	for _, e := range c.executors {
		isReported := slices.ContainsFunc(c.Misbehaviors, func(report simnet.Misbehavior) bool { return report.Peer == e.GetID() })
		if isReported != slices.Contains(expected, e) {
			c.t.Fatalf("%s is reported: %v; all reports: %v", e.GetID(), isReported, c.Misbehaviors)
		}
	}
}

func (e *executor) getSharing() sharing {
	return sharing{key: e.exchange.keys[keyID{testCollection, testKeyEpoch}]}
}

func (e *executor) storeBlock(b *batch) {
	for _, encapsulation := range b.encapsulations {
		e.stored[testHeight] = append(e.stored[testHeight], encapsulation[:]...)
	}
}

// deriveSeed returns a value that only equal sessions have in common.
func deriveSeed(session *seal.Session) (seed seal.SaltSeed) {
	session.DeriveSaltSeed(&seed, ledger.SubmissionID{})
	return seed
}
