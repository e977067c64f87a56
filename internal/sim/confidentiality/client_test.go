package confidentiality

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// isolatedGap exceeds the longest block interval, so a transaction that follows it waits for no pacing.
const isolatedGap = 300 * time.Millisecond

// newFixedDelayWorld returns a world in which no delay is random, so that two runs can be compared.
func newFixedDelayWorld(t *testing.T, topology sim.Topology) *sim.World {
	w, err := sim.NewWorld(1, topology, sim.Options{})
	require.NoError(t, err)
	w.Network.DefaultConditions, w.Network.MaxJobDelay = simnet.Conditions{MinDelay: 330 * time.Microsecond}, 0
	return w
}

// scriptedClient sends each transaction once. Unlike sim.Client, it shares no randomness with other clients.
type scriptedClient struct {
	t        *testing.T
	world    *sim.World
	company  ledger.CompanyID
	identity *submission.Identity
	script   simnet.Script
	random   *rand.ChaCha8
	sessions map[string]*submission.Session
	sealed   map[ledger.SubmissionID]*submission.Sealed
	// receipts holds each ID and result.
	receipts []string
}

func startClient(t *testing.T, w *sim.World, company string, seed byte) *scriptedClient {
	c := &scriptedClient{
		t: t, world: w, company: w.Topology.GetCompanyID(company), random: rand.NewChaCha8([32]byte{seed}),
		sessions: map[string]*submission.Session{}, sealed: map[ledger.SubmissionID]*submission.Sealed{},
	}
	c.identity = w.Clients[slices.IndexFunc(w.Clients, func(other *sim.Client) bool { return other.Company == c.company })].Identity
	c.script.OnMessage = c.handleMessage
	w.Network.AddClient(c.company, c.script.Build)
	return c
}

func (c *scriptedClient) submit(name string, operations ...*wire.Operation) {
	w, collection := c.world, c.world.FindCollection(name)
	body, err := contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: fmt.Append(nil, c.random.Uint64()), Operations: operations}))
	require.NoError(c.t, err)
	if c.sessions[name] == nil {
		c.sessions[name], err = submission.NewSession(c.random, w.GetDirectory(c.company), collection)
		require.NoError(c.t, err)
	}
	shard, isCrossShard := body.Locate(w.Parameters.ShardCount)
	var minimums []*wire.MinimumPosition
	for _, key := range body.Keys {
		if collection.HasSuperset(key.Collection) {
			minimums = append(minimums, &wire.MinimumPosition{Collection: uint64(key.Collection)})
		}
	}
	sealed, err := c.identity.Seal(c.sessions[name], &submission.Draft{
		Cluster: ledger.ClusterID{Company: c.company, Shard: shard}, IsCrossShard: isCrossShard, IsKeyClaimed: true, Minimums: minimums,
		Now: w.Network.Now(), Expiry: w.Network.Now().Add(time.Minute), Transactions: []*contract.Transaction{body},
	})
	require.NoError(c.t, err)
	c.sealed[sealed.ID] = sealed
	c.script.Env.Send(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}, sealed.Cluster.Orderer(0))
}

func (c *scriptedClient) handleMessage(_ ledger.NodeID, message *wire.Message) {
	answers := submission.ListAnswers(message)
	if len(answers) == 0 {
		c.t.Fatalf("the client received %v", message)
	}
	for _, answer := range answers {
		receipts, err := c.sealed[ledger.SubmissionID(answer.SubmissionId)].VerifyReceipts(c.world.GetDirectory(c.company), answer.Receipts)
		if err != nil && answer.IsUnverified {
			continue // A filter has forged it, and a verified answer follows.
		}
		require.NoError(c.t, err)
		receipt := &receipts[0]
		c.receipts = append(c.receipts, fmt.Sprintf("%d:%d%v %s %x", message.Collection, receipt.Position, receipt.DependencyPositions, receipt.Result.Reason, wire.Encode(&receipt.Result)))
	}
}

func newPut(key, value []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: key, Value: value}}}
}

func newGet(collection ledger.CollectionID, key []byte) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Get{Get: &wire.Get{Collection: uint64(collection), Key: key}}}
}
