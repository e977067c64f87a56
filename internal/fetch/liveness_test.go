package fetch_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// A peer of the receiver's cluster states the size of its response and sends no chunk. The other two lack the data.
func TestStalledResponseDoesNotPostponeOtherSources(t *testing.T) {
	const shareKey = 8
	for name, request := range map[string]fetch.Request{"open claim": {ShareKey: shareKey}, "awaited push": {MayBePushed: true}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			receiver, faulty := w.receivers[0], w.receivers[1]
			faulty.Response = wrapData(w.data)
			w.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
				return from != faulty.Host || message.Fetch.GetPart() != wire.FetchPart_FETCH_PART_CHUNK
			}
			faulty.Env.Send(wrapControl(wire.FetchAction_FETCH_ACTION_CLAIM, shareKey), receiver.Host.GetID())
			built := w.buildRequest(receiver, slices.Concat(w.receivers, w.sources)...)
			built.ShareKey, built.MayBePushed = request.ShareKey, request.MayBePushed
			w.awaitTransfers(time.Second, receiver.Fetcher.StartTransfer(built))
		})
	}
}

// One peer of each cluster loses, delays and repeats its messages, and may fall silent. At first, no honest peer has the data.
func TestTransfersEndUnderRandomFaults(t *testing.T) {
	for seed := range uint64(500) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w, random := newWorld(t, seed), rand.New(rand.NewPCG(seed, 0))
			w.data = w.data[:fetch.ChunkBytes/2<<random.IntN(6)]
			w.DefaultConditions = simnet.Conditions{MaxDelay: time.Millisecond << random.IntN(7)}
			for _, source := range w.sources {
				source.Response = wrapData()
			}
			holder := w.sources[1+random.IntN(len(w.sources)-1)]
			w.Schedule(time.Duration(random.Int64N(int64(time.Second))), func() { holder.Response = wrapData(w.data) })
			injectRandomFaults(w, random, w.receivers[0], w.sources[0])

			var transfers []*fetch.Transfer
			shareKey := random.Uint64N(2) * (1 + random.Uint64N(4))
			for _, receiver := range w.receivers[1:] {
				if random.IntN(2) == 0 {
					w.receivers[0].Env.Send(wrapControl(wire.FetchAction_FETCH_ACTION_CLAIM, shareKey), receiver.Host.GetID())
				}
				request := w.buildRequest(receiver, slices.Concat(w.receivers, w.sources)...)
				request.ShareKey, request.ExpectedBytes = shareKey, random.IntN(3)*len(w.data)
				request.MayBePushed, request.IsReplicated = random.IntN(2) == 0, random.IntN(2) == 0
				transfers = append(transfers, receiver.Fetcher.StartTransfer(request))
			}
			w.awaitTransfers(time.Minute, transfers...)
		})
	}
}

// injectRandomFaults gives the data to faultyNodes, and makes their outgoing links unreliable.
func injectRandomFaults(w *world, random *rand.Rand, faultyNodes ...*fetchtest.Node) {
	remainingCounts := map[*simnet.Host]int{}
	for _, faulty := range faultyNodes {
		faulty.Response, remainingCounts[faulty.Host] = wrapData(w.data), random.IntN(2<<random.IntN(8))
		conditions := simnet.Conditions{
			MaxDelay: time.Millisecond << random.IntN(10), LossProbability: random.Float64() / 2, DuplicateProbability: 0.1, ReorderProbability: 0.1,
		}
		for _, receiver := range w.receivers {
			if receiver != faulty {
				w.SetConditions(faulty.Host, receiver.Host, conditions)
			}
		}
	}
	w.OnDeliver = func(from, _ *simnet.Host, _ *wire.Message) bool {
		remainingCount, isFaulty := remainingCounts[from]
		if isFaulty {
			remainingCounts[from]--
		}
		return !isFaulty || remainingCount > 0
	}
}
