package fetch_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

func TestDataCrossLimitedLinkOnce(t *testing.T) {
	for _, copyTime := range []time.Duration{100 * time.Millisecond, time.Second, time.Minute} {
		for _, delay := range []time.Duration{time.Millisecond, 50 * time.Millisecond} {
			t.Run(fmt.Sprint(copyTime, " and a delay of ", delay), func(t *testing.T) {
				w := newWorld(t, 1)
				w.DefaultConditions = simnet.Conditions{MinDelay: delay, MaxDelay: delay}
				link := w.limitLink(copyTime, w.sources...)
				w.fetchData(copyTime*5/4 + 24*delay)
				w.requireCopies(link, 1.1)
			})
		}
	}
}

func TestLinkThatBecomesSlowCausesNoSecondCopy(t *testing.T) {
	w := newWorld(t, 1)
	link := w.limitLink(100*time.Millisecond, w.sources...)
	for range w.sources {
		w.fetchData(time.Second)
	}
	link.SetBandwidth(dataBytes / 20)
	w.fetchData(25 * time.Second)
	w.requireCopies(link, 5.2)
}

func TestFaultySourceIsOvertakenAndThenAvoided(t *testing.T) {
	alterParts := func(alter func(*wire.FetchHeader) bool) func(*world) {
		return func(w *world) {
			w.OnDeliver = func(from, _ *simnet.Host, message *wire.Message) bool {
				return from != w.sources[0].Host || message.Fetch == nil || alter(message.Fetch)
			}
		}
	}
	for name, test := range map[string]struct {
		injectFault func(*world)
		isReported  bool
	}{
		"silent":            {injectFault: func(w *world) { w.sources[0].Response = nil }},
		"trickles":          {injectFault: func(w *world) { w.limitLink(15*time.Second, w.sources[0]) }},
		"withholds a chunk": {injectFault: alterParts(func(header *wire.FetchHeader) bool { return header.ChunkIndex != 100 })},
		"other data":        {func(w *world) { w.sources[0].Response = wrapData(make([]byte, dataBytes)) }, true},
		"too large":         {func(w *world) { w.sources[0].Response = wrapData(w.data, w.data) }, true},
		"changes the size":  {alterParts(func(header *wire.FetchHeader) bool { header.ByteCount += header.ChunkIndex; return true }), true},
		"unrequested chunk": {alterParts(func(header *wire.FetchHeader) bool { header.ChunkIndex += 50; return true }), true},
		"short chunk":       {alterParts(func(header *wire.FetchHeader) bool { header.Data = nil; return true }), true},
		"no message":        {alterParts(func(header *wire.FetchHeader) bool { header.Data = make([]byte, len(header.Data)); return true }), true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			test.injectFault(w)
			w.fetchData(300 * time.Millisecond)
			for range 10 {
				w.fetchData(50 * time.Millisecond)
			}
			if queryCount := len(w.sources[0].Queries); queryCount != 1 || (len(w.Misbehaviors) > 0) != test.isReported {
				t.Errorf("the faulty source got %d queries, expected 1, and the reports are %v", queryCount, w.Misbehaviors)
			}
		})
	}
}

func TestTricklingSourceIsOvertakenBySourceThatLackedTheData(t *testing.T) {
	w := newWorld(t, 1)
	w.limitLink(time.Minute, w.sources[0])
	w.sources[1].Response = wrapData()
	transfer := w.receivers[0].Fetcher.StartTransfer(w.buildRequest(w.receivers[0], w.sources[:2]...))
	w.RunFor(2 * time.Second)
	w.sources[1].Response = wrapData(w.data)
	w.awaitTransfers(5*time.Second, transfer)
}

func TestRequestsToFaultySourceLeaveRoomOnItsLink(t *testing.T) {
	for name, injectFault := range map[string]func(*world){
		"silent":   func(w *world) { w.sources[0].Response = nil },
		"trickles": func(w *world) { w.limitLink(15*time.Second, w.sources[0]) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			injectFault(w)
			for range 100 {
				w.receivers[0].Fetcher.StartTransfer(w.buildRequest(w.receivers[0], w.sources[0]))
			}
			w.RunFor(time.Second)
			w.fetchData(50 * time.Millisecond)
		})
	}
}

func TestTransferSurvivesLossAndReordering(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		w.DefaultConditions = simnet.Conditions{MaxDelay: time.Millisecond, LossProbability: 0.1, DuplicateProbability: 0.05, ReorderProbability: 0.1}
		w.awaitTransfers(time.Minute, w.receivers[0].Fetcher.StartTransfer(w.buildRequest(w.receivers[0], w.sources[0])))
		if len(w.Misbehaviors) > 0 {
			t.Errorf("seed %d: honest peers were reported: %v", seed, w.Misbehaviors)
		}
	}
}

func TestFailureIsReportedOnceEverySourceLacksTheDataOrIsSilent(t *testing.T) {
	w := newWorld(t, 1)
	w.sources[0].Response, w.sources[1].Response = nil, wrapData()
	request := w.buildRequest(w.receivers[0], w.sources[:2]...)
	var transfer *fetch.Transfer
	request.HandleFailure = func() { transfer.Cancel() }
	transfer = w.receivers[0].Fetcher.StartTransfer(request)
	if w.RunFor(5 * time.Second); !transfer.IsActive() {
		t.Error("the request has failed while a source may still be building its response")
	}
	w.awaitTransfers(15*time.Second, transfer)
}

// Each of the four receivers may be getting its own copy over the link.
func TestPushedDataAreFetchedOnlyIfTheyAreLate(t *testing.T) {
	const copyTime = 4 * time.Second
	w := newWorld(t, 1)
	link, request := w.limitLink(copyTime, w.sources...), w.buildRequest(w.receivers[0], w.sources...)
	request.MayBePushed = true
	transfer := w.receivers[0].Fetcher.StartTransfer(request)
	if w.RunFor(4 * copyTime); link.TransferredBytes > 3*fetch.ChunkBytes {
		t.Errorf("the link has carried %d bytes while a push may be in transit", link.TransferredBytes)
	}
	w.awaitTransfers(8*copyTime, transfer)
}

func TestClusterFetchesSharedDataOnce(t *testing.T) {
	const copyTime, shareKey = 2 * time.Second, 8
	for name, test := range map[string]struct {
		firstIndex int
		timeout    time.Duration
	}{"no fault": {0, copyTime * 5 / 4}, "the first claimant fetches nothing": {1, 6 * copyTime}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			link := w.limitLink(copyTime, w.sources...)
			var transfers []*fetch.Transfer
			for _, receiver := range w.receivers[test.firstIndex:] {
				if test.firstIndex > 0 {
					w.receivers[0].Env.Send(wrapControl(wire.FetchAction_FETCH_ACTION_CLAIM, shareKey), receiver.Host.GetID())
				}
				request := w.buildRequest(receiver, slices.Concat(w.receivers, w.sources)...)
				request.ShareKey = shareKey
				transfers = append(transfers, receiver.Fetcher.StartTransfer(request))
			}
			w.awaitTransfers(test.timeout, transfers...)
			w.requireCopies(link, 1.1)
		})
	}
}

// The caller verifies a response only after it has ended the transfer, as a backfill does.
func TestQuickInvalidResponsesDoNotStarveSlowSource(t *testing.T) {
	w := newWorld(t, 1)
	receiver, faulty, isFetched := w.receivers[0], w.sources[0].Host.GetID(), false
	w.SetConditions(w.sources[1].Host, receiver.Host, simnet.Conditions{MinDelay: 300 * time.Millisecond, MaxDelay: 300 * time.Millisecond})
	request := w.buildRequest(receiver, w.sources[:2]...)
	request.HandleResponse = func(source ledger.NodeID, _ *wire.Message) error {
		if isFetched = source != faulty; !isFetched {
			receiver.Fetcher.RejectPeer(source, errors.New("the data differ"))
			receiver.Fetcher.StartTransfer(request)
		}
		return nil
	}
	if receiver.Fetcher.StartTransfer(request); !w.RunUntil(time.Minute, func() bool { return isFetched }) {
		t.Errorf("the honest response has not arrived after %d invalid ones", len(w.Misbehaviors))
	}
}

func TestUnfinishedResponsesOfOnePeerAreBounded(t *testing.T) {
	w, receivedBytes := newWorld(t, 1), map[uint64]int{}
	w.OnDeliver = func(_, _ *simnet.Host, message *wire.Message) bool {
		if control := message.GetFetchControl(); control.GetAction() == wire.FetchAction_FETCH_ACTION_CLOSE {
			delete(receivedBytes, control.Id)
		} else if index := message.Fetch.GetChunkIndex(); index == dataBytes/fetch.ChunkBytes {
			return false
		} else if index > 0 {
			receivedBytes[message.Fetch.RequestId] += len(message.Fetch.Data)
		}
		return true
	}
	for range 100 {
		w.receivers[0].Fetcher.StartTransfer(w.buildRequest(w.receivers[0], w.sources[0]))
	}
	if w.RunFor(10 * time.Second); len(receivedBytes) < 16 || len(receivedBytes) > 32 {
		t.Errorf("the receiver holds chunks of %d responses of 1 MiB, expected 16 to 32", len(receivedBytes))
	}
}

// Version 0.4.0 sends such a query before its first connection to a peer.
func TestQueryWithoutHeaderIsIgnoredWithoutBlame(t *testing.T) {
	w := newWorld(t, 1)
	receiver, source := w.receivers[0], w.receivers[1]
	source.Response = wrapData([]byte("one small block"))
	answerCount := 0
	w.OnSend = func(from *simnet.Host, _ ledger.NodeID, _ *wire.Message) {
		if from == source.Host {
			answerCount++
		}
	}
	request := w.buildRequest(receiver, source)
	receiver.Host.GetEnv().Send(request.BuildQuery(source.Host.GetID()), source.Host.GetID())
	if w.RunFor(time.Second); len(source.Queries) != 1 || answerCount != 0 || len(w.Misbehaviors) != 0 {
		t.Errorf("%d queries caused %d answers and the reports %v, expected one query without either", len(source.Queries), answerCount, w.Misbehaviors)
	}
}

func TestQuickMinimalResponsesGetOnlyTheirShareOfTime(t *testing.T) {
	const pageTime, duration = 200 * time.Millisecond, 10 * time.Second
	w, pageCount := newWorld(t, 1), 0
	w.limitLink(pageTime, w.sources...)
	w.sources[0].Response = wrapData([]byte("one small block"))
	request := w.buildRequest(w.receivers[0], w.sources[:3]...)
	request.HandleResponse = func(_ ledger.NodeID, response *wire.Message) error {
		pageCount += response.SizeVT() / dataBytes
		w.receivers[0].Fetcher.StartTransfer(request)
		return nil
	}
	w.receivers[0].Fetcher.StartTransfer(request)
	if w.RunFor(duration); pageCount < int(duration/pageTime)/2 {
		t.Errorf("the two honest sources sent %d pages in the time for %d", pageCount, duration/pageTime)
	}
}

func TestOneSlowClusterLengthensNoTimeoutForAnother(t *testing.T) {
	w := newWorld(t, 1)
	receiver := w.receivers[0]
	var slow []*fetchtest.Node
	for index := range 2 {
		slow = append(slow, fetchtest.AddNode(w.Network, parameters, ledger.ClusterID{Company: 3}.Orderer(index)))
		slow[index].Response = wrapData(w.data)
		receiver.Env.Send(buildQuery(0), slow[index].Host.GetID())
	}
	w.RunFor(time.Second)
	w.limitLink(2*time.Minute, slow...)
	for _, source := range slow {
		receiver.Fetcher.StartTransfer(w.buildRequest(receiver, source))
	}
	w.RunFor(10 * time.Second)
	w.sources[0].Response = nil
	w.fetchData(300 * time.Millisecond)
}
