package sessionkeys

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/crypto/thresholddh"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// proofLatency allows unanimityTimeout and a few messages and jobs, but no retry.
const proofLatency = 5 * time.Millisecond

func TestHealthyClusterNeedsNoProof(t *testing.T) {
	for faultCount := range 3 {
		c := newCluster(t, 1, faultCount)
		b := c.newBatch(2*maxListLength + 1)
		b.encapsulations = append(b.encapsulations, b.encapsulations[0], seal.Encapsulation{}, seal.Encapsulation{2})
		c.requireComplete(unanimityTimeout, c.commitBatch(b, c.executors...))
		if !c.RunUntilQuiescent(time.Second) || c.proofCount+c.requestCount > 0 {
			t.Errorf("g=%d: %d proofs, %d requests and the timers %v, expected none", faultCount, c.proofCount, c.requestCount, c.DescribeTimers())
		}
		if !c.resolveBatch(c.executors[0], b).isComplete {
			t.Errorf("g=%d: the sessions are not cached", faultCount)
		}
	}
}

func TestSilentExecutorCostsOneTimeout(t *testing.T) {
	c := newCluster(t, 2, 1)
	c.executors[0].Pause()
	c.requireComplete(proofLatency, c.commitBatch(c.newBatch(3), c.executors[1:]...))

	// The peer that gets the block much later is asked again at once, and not after the backoff.
	b := c.newBatch(3)
	early := c.commitBatch(b, c.executors[1])
	c.RunFor(10 * time.Second)
	if early[0].isComplete {
		t.Fatal("one executor has derived a session alone")
	}
	c.requireComplete(proofLatency, append(early, c.commitBatch(b, c.executors[2])...))
}

func TestDisconnectedExecutorCostsNoRequest(t *testing.T) {
	c := newCluster(t, 3, 1)
	c.requireComplete(proofLatency, c.commitBatch(c.newBatch(1), c.executors...))
	c.executors[0].Crash()
	c.RunFor(time.Second)
	c.requireComplete(unanimityTimeout/2, c.commitBatch(c.newBatch(3), c.executors[1:]...))
	if c.requestCount > 0 {
		t.Errorf("%d requests were sent", c.requestCount)
	}
}

// A client encrypts under the key that the victim would get from its own value and the liar's wrong one. An executor
// that accepted whatever decrypts would execute that submission, while the other honest one would not.
func TestWrongValueThatFitsCiphertextIsNotUsed(t *testing.T) {
	for _, hasProof := range []bool{false, true} {
		c := newCluster(t, 4, 1)
		liar, victim, other := c.executors[0], c.executors[1], c.executors[2]
		b := c.newBatch(1)
		encapsulation := b.encapsulations[0]
		forged := computeOwnValues(liar.getSharing().key, encapsulation)
		forged.partials = computeOwnValues(liar.getSharing().key, c.newBatch(1).encapsulations[0]).partials
		wrongPoint, _ := victim.shares[0].CombineProven([]*thresholddh.Partial{forged.partials[0], victim.shares[0].ComputePartial(forged.base), nil})
		ciphertext := c.deriveSession(encapsulation, wrongPoint).SealRequest(0, []byte("payment"), nil)

		liar.GetEnv().Send(liar.getSharing().buildValues([]*ownValues{forged}, hasProof), victim.GetID())
		c.RunFor(time.Second)
		c.OnDeliver = func(from, to *simnet.Host, _ *wire.Message) bool { return from != liar.Host || to != victim.Host }
		resolutions := c.commitBatch(b, victim, liar)[:1]
		victim.exchange.Resolve(testCollection, testKeyEpoch, b.encapsulations, func(getSession SessionFunc) {
			if _, err := getSession(encapsulation).OpenRequest(0, ciphertext, nil); err == nil {
				t.Error("the victim decrypts the prepared ciphertext")
			}
		})
		c.RunFor(time.Second)
		c.requireComplete(proofLatency, append(resolutions, c.commitBatch(b, other)...))
		c.requireReported(liar)
	}
}

func TestEncapsulationWithTorsionGivesEveryPairTheSameSession(t *testing.T) {
	for silent := range 3 {
		c := newCluster(t, 5, 1)
		b := c.newBatch(len(curve.EIGHT_TORSION))
		for index, torsion := range curve.EIGHT_TORSION {
			point := require.Value(curve.NewEdwardsPoint().SetMontgomery((*curve.MontgomeryPoint)(&b.encapsulations[index]), 0))
			b.encapsulations[index] = *curve.NewMontgomeryPoint().SetEdwards(point.Add(point, torsion))
			b.expected[b.encapsulations[index]] = require.Value(c.key.OpenSession(b.encapsulations[index][:], nil))
		}
		c.executors[silent].Pause()
		c.requireComplete(proofLatency, c.commitBatch(b, slices.Delete(slices.Clone(c.executors), silent, silent+1)...))
		c.requireReported()
	}
}

// Both honest executors have lost their memory, and only one has stored the block, which it never executes again.
func TestRestartedExecutorCompletesWhileFaultyOneIsSilent(t *testing.T) {
	c := newCluster(t, 6, 1)
	b := c.newBatch(maxListLength + 1)
	c.requireComplete(proofLatency, c.commitBatch(b, c.executors...))
	c.executors[0].Pause()
	c.executors[1].storeBlock(b)
	c.executors[1].Restart()
	c.executors[2].Restart()
	c.RunFor(time.Second)
	c.requireComplete(time.Second, c.commitBatch(b, c.executors[2]))
}

func TestFaultyExecutorCannotPostponeRequestsToOthers(t *testing.T) {
	c := newCluster(t, 11, 1)
	liar, b := c.executors[0], c.newBatch(1)
	c.executors[1].storeBlock(b)
	forged := liar.getSharing().buildValues([]*ownValues{computeOwnValues(liar.getSharing().key, b.encapsulations[0])}, true)
	forged.GetExecutor().GetPartialValues().Proof[0] ^= 1
	for delay := time.Duration(0); delay < time.Second; delay += time.Millisecond {
		c.Schedule(delay, func() { liar.GetEnv().Send(forged, c.executors[2].GetID()) })
	}
	c.requireComplete(100*time.Millisecond, c.commitBatch(b, c.executors[2]))
}

func TestExecutorThatIsSlightlyAheadRequestsNothing(t *testing.T) {
	c := newCluster(t, 12, 1)
	b := c.newBatch(1)
	early := c.commitBatch(b, c.executors[0])
	c.RunFor(initialRetryDelay / 2)
	c.requireComplete(unanimityTimeout, append(early, c.commitBatch(b, c.executors[1:]...)...))
	if c.requestCount > 0 {
		t.Errorf("%d requests were sent", c.requestCount)
	}
}

func TestOnlyEncapsulationsFromFirewallAreAnswered(t *testing.T) {
	c := newCluster(t, 7, 1)
	requester, server := c.executors[0], c.executors[1]
	stored, streamed, invented := c.newBatch(1), c.newBatch(1), c.newBatch(1)
	server.storeBlock(stored)
	c.resolveBatch(server, streamed)
	// The requester's own value for the invented encapsulation must not count as its arrival.
	c.resolveBatch(requester, invented)
	c.RunFor(time.Second)
	var answered []byte
	c.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		if from == server.Host {
			answered = append(answered, message.GetExecutor().GetPartialValues().GetEncapsulations()...)
		}
	}
	request := requester.getSharing().buildRequest(testHeight, slices.Concat(streamed.encapsulations, invented.encapsulations, stored.encapsulations))
	sibling := c.AddHost(ledger.ClusterID{Company: 1, Shard: 1}.Executor(0), new(simnet.Script).Build)
	sibling.GetEnv().Send(request, server.GetID())
	requester.GetEnv().Send(request, server.GetID())
	c.RunFor(time.Second)
	if expected := slices.Concat(streamed.encapsulations[0][:], stored.encapsulations[0][:]); !bytes.Equal(answered, expected) {
		t.Errorf("the server sent values for %x, expected %x", answered, expected)
	}
}

func TestCanceledLeaseLeavesRequestsToAnother(t *testing.T) {
	c := newCluster(t, 8, 1)
	b, e := c.newBatch(2), c.executors[0]
	resolutions := c.commitBatch(b, e, e)
	abandoned := c.resolveBatch(e, c.newBatch(2))
	c.RunFor(time.Second)
	resolutions[0].Cancel()
	abandoned.Cancel()
	c.executors[1].storeBlock(b)
	c.requireComplete(time.Second, resolutions[1:])
	if !c.RunUntilQuiescent(time.Second) || resolutions[0].isComplete || len(e.exchange.pending) > 0 {
		t.Errorf("a canceled lease has completed, or left a timer or one of %d pending sessions", len(e.exchange.pending))
	}
}

func TestFloodIsBoundedAndEvictsNoHonestValue(t *testing.T) {
	c := newCluster(t, 9, 1)
	flooder, victim, b := c.executors[0], c.executors[1], c.newBatch(1)
	c.resolveBatch(c.executors[2], b)
	c.RunFor(time.Second)
	own := computeOwnValues(flooder.getSharing().key, b.encapsulations[0])
	for range 2 * maxEarlyValues {
		require.Value(c.random.Read(own.encapsulation[:]))
		victim.exchange.HandleMessage(flooder.GetID(), flooder.getSharing().buildValues([]*ownValues{own}, false))
		victim.exchange.HandleMessage(flooder.GetID(), flooder.getSharing().buildRequest(1, []seal.Encapsulation{own.encapsulation}))
	}
	peers := victim.exchange.peers
	if peers[0].earlyValues.Len() > maxEarlyValues || len(peers[0].requests) > maxQueuedRequests || peers[1].earlyValues.Len() != 1 {
		t.Errorf("the victim holds %d values and %d requests of the flooder, and %d values of the honest peer",
			peers[0].earlyValues.Len(), len(peers[0].requests), peers[1].earlyValues.Len())
	}
	c.requireComplete(proofLatency, c.commitBatch(b, victim))
}

func TestRequestFloodIsThrottledForItsSenderOnly(t *testing.T) {
	c := newCluster(t, 13, 1)
	flooder, server, b := c.executors[0], c.executors[1], c.newBatch(8)
	c.requireComplete(proofLatency, c.commitBatch(b, c.executors...))
	for height := range uint64(maxQueuedRequests) {
		flooder.GetEnv().Send(flooder.getSharing().buildRequest(height, b.encapsulations), server.GetID())
	}
	const duration = 100 * time.Millisecond
	c.RunFor(duration)
	limit := int((budgetBurst+duration/budgetDivisor)/estimateCost(len(b.encapsulations), 0, 0)) + 1
	if c.proofCount > limit || c.proofCount < limit/2 {
		t.Errorf("the flooder got %d answers in %s, expected a little under %d", c.proofCount, duration, limit)
	}
	c.requireComplete(proofLatency, c.commitBatch(c.newBatch(1), c.executors[1:]...))
}

// Executor 0 is the replacement. The cluster tolerates a stopped executor at every step.
func TestExecutorsSwitchSharingOneAtATime(t *testing.T) {
	c := newCluster(t, 10, 1)
	for index, next := range c.splitKey(3) {
		c.executors[index].shares = append(c.executors[index].shares, next)
		c.executors[index].Restart()
	}
	for _, switching := range c.executors {
		switching.shares = switching.shares[1:]
		switching.Restart()
		c.RunFor(time.Second)
		for stopped := range c.executors {
			c.requireComplete(proofLatency, c.commitBatch(c.newBatch(2), slices.Delete(slices.Clone(c.executors), stopped, stopped+1)...))
		}
	}
	c.requireReported()
}

// corruptValues flips a bit of, or truncates, one field of a message.
func (c *cluster) corruptValues(values *wire.PartialValues) {
	random := c.GetRandom()
	field := []*[]byte{&values.Values, &values.Values, &values.Proof, &values.Encapsulations, &values.SharingId}[random.IntN(5)]
	switch *field = bytes.Clone(*field); {
	case len(*field) == 0:
		*field = make([]byte, thresholddh.ProofSize)
	case random.IntN(4) == 0:
		*field = (*field)[:random.IntN(len(*field))]
	default:
		(*field)[random.IntN(len(*field))] ^= 1 << random.IntN(8)
	}
}

func TestHonestExecutorsAgreeUnderRandomFaults(t *testing.T) {
	require.SkipIfShort(t)
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			faultCount := 1 + int(seed%2)
			c := newCluster(t, seed, faultCount)
			random := c.GetRandom()
			faulty := random.Perm(len(c.executors))[:faultCount]
			c.MaxJobDelay = 5 * time.Millisecond
			c.DefaultConditions = simnet.Conditions{
				MaxDelay: 3 * time.Millisecond, LossProbability: 0.2, DuplicateProbability: 0.2, ReorderProbability: 0.2,
			}
			c.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
				values := message.GetExecutor().GetPartialValues()
				if values != nil && slices.Contains(faulty, from.GetID().Index()) && random.IntN(4) > 0 {
					c.corruptValues(values)
				}
				return true
			}
			all := c.newBatch(24)
			var resolutions []*resolution
			for first := 0; first+6 <= len(all.encapsulations); first += 3 {
				overlapping := &batch{all.encapsulations[first : first+6], all.expected}
				for _, e := range c.executors {
					c.Schedule(time.Duration(random.IntN(30))*time.Millisecond, func() {
						streamed := c.resolveBatch(e, overlapping)
						c.Schedule(time.Duration(random.IntN(10))*time.Millisecond, streamed.Cancel)
						c.Schedule(5*time.Millisecond, func() { resolutions = append(resolutions, c.commitBatch(overlapping, e)...) })
					})
				}
			}
			c.RunFor(50 * time.Millisecond)
			c.requireComplete(time.Minute, resolutions)
			for _, report := range c.Misbehaviors {
				if !slices.Contains(faulty, report.Peer.Index()) {
					t.Errorf("honest executor %s is reported: %v", report.Peer, report.Cause)
				}
			}
			if !c.RunUntilQuiescent(time.Minute) {
				t.Errorf("timers remain: %v", c.DescribeTimers())
			}
		})
	}
}
