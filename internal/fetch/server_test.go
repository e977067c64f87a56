package fetch_test

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

// serverTraffic is what the first source has sent to the first receiver, which sends only what a test makes it.
type serverTraffic struct {
	*world
	responseCount, chunkCount, refusalCount int
}

func observeServer(t *testing.T) *serverTraffic {
	s := &serverTraffic{world: newWorld(t, 1)}
	s.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		switch {
		case message.Fetch.GetPart() == wire.FetchPart_FETCH_PART_SIZE:
			s.responseCount++
		case message.Fetch.GetPart() == wire.FetchPart_FETCH_PART_CHUNK:
			s.chunkCount++
		case message.GetFetchControl().GetAction() == wire.FetchAction_FETCH_ACTION_REFUSE:
			s.refusalCount++
		}
	}
	return s
}

func (s *serverTraffic) sendMessage(message *wire.Message) {
	s.receivers[0].Env.Send(message, s.sources[0].Host.GetID())
}

func (s *serverTraffic) sendQuery(requestID uint64) {
	query := buildQuery(0)
	query.Fetch = &wire.FetchHeader{Part: wire.FetchPart_FETCH_PART_QUERY, RequestId: requestID}
	s.sendMessage(query)
}

func TestRepeatedChunkRequestsAtMostDoubleResponse(t *testing.T) {
	s := observeServer(t)
	s.sendQuery(1)
	s.RunFor(10 * time.Millisecond)
	for range 1000 {
		s.sendMessage(wrapControl(wire.FetchAction_FETCH_ACTION_SEND_CHUNKS, 1, 0, 1<<31))
	}
	const responseChunks = dataBytes/fetch.ChunkBytes + 1
	if s.RunFor(time.Second); s.chunkCount < responseChunks || s.chunkCount > 2*responseChunks {
		t.Errorf("%d chunks were sent of a response of %d", s.chunkCount, responseChunks)
	}
}

func TestUnreadResponsesAndWaitingQueriesAreBounded(t *testing.T) {
	const queryCount = 3000
	s := observeServer(t)
	for requestID := range uint64(queryCount) {
		s.sendQuery(requestID)
	}
	if s.RunFor(5 * time.Second); s.responseCount != 16 || s.refusalCount < queryCount-2100 {
		t.Errorf("%d responses of 1 MiB are held, expected 16, and %d queries were refused", s.responseCount, s.refusalCount)
	}
	s.awaitTransfers(50*time.Millisecond, s.receivers[1].Fetcher.StartTransfer(s.buildRequest(s.receivers[1], s.sources[0])))
}

func TestReconnectionsDoNotRaiseServedRate(t *testing.T) {
	s := observeServer(t)
	for requestID := range uint64(200) {
		s.sources[0].Fetcher.HandleLinkChange(s.receivers[0].Host.GetID())
		s.sendQuery(requestID)
		s.RunFor(5 * time.Millisecond)
	}
	if s.responseCount < 40 || s.responseCount > 65 {
		t.Errorf("%d responses of 1 MiB were built in one second, expected up to 64", s.responseCount)
	}
}
