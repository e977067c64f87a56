package statesync

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/executor/apply"
	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// If every peer sends the same wire.StepList, an honest one has, and no peer offers a record before its base. That
// is what a transfer would otherwise learn by fetching all records once more. One peer can therefore only cause that fetch.

const (
	// A retention has four steps, so only a base that is held back for long exceeds maxListedStepCount.
	maxListedStepCount = 128
	stepListTimeout    = time.Second
)

// fetchStepList passes done the list for span on which all peers agree, or nil.
func (r *Replica) fetchStepList(span recordSpan, done func(*wire.StepList)) {
	s := r.scope
	if r.hasUsedStepList || len(s.peers) == 0 || len(s.listRecentSources()) < len(s.peers) {
		done(nil)
		return
	}
	var requests []*fetch.Transfer
	var lists []*wire.StepList
	var timer node.Timer
	finish := func(agreed *wire.StepList) {
		timer.Stop()
		for _, request := range requests {
			request.Cancel()
		}
		r.hasUsedStepList = agreed != nil
		done(agreed)
	}
	timer = s.env.NewTimer(func() { finish(nil) })
	timer.Reset(stepListTimeout)
	for _, peer := range s.peers {
		requests = append(requests, s.fetcher.StartTransfer(fetch.Request{
			Collection: s.collection.ID, Priority: fetch.PriorityCatchUp, MaxBytes: pageBytes, HandleFailure: func() { finish(nil) },
			// A peer can return with an earlier version.
			ListSources: func() []ledger.NodeID {
				return slices.DeleteFunc(s.listRecentSources(), func(other ledger.NodeID) bool { return other != peer })
			},
			BuildQuery: func(ledger.NodeID) *wire.Message {
				request := &wire.StepListRequest{Height: span.lastHeight, LowestHeight: span.baseHeight}
				return wrapMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_StepListRequest{StepListRequest: request}})
			},
			HandleResponse: func(_ ledger.NodeID, response *wire.Message) error {
				list := proto.CloneOf(response.GetExecutor().GetStepList())
				if lists = append(lists, list); list == nil || !proto.Equal(list, lists[0]) {
					finish(nil)
				} else if len(lists) == len(s.peers) {
					finish(list)
				}
				return nil
			},
		}))
	}
}

func listStepEnds(list *wire.StepList) (ends []chainCursor) {
	for _, end := range list.Ends {
		ends = append(ends, chainCursor{end.Height, end.Digest})
	}
	return ends
}

// loadStepList answers a StepListRequest. It runs off the event loop.
func (p *peerReader) loadStepList(height, lowestHeight, storedHeight uint64) (_ *wire.ExecutorMessage, costBytes int, _ error) {
	list := &wire.StepList{Base: p.getBase()}
	if height > storedHeight || p.getHistoryGap() != nil {
		return nil, 0, nil
	}
	heights, err := p.listStepHeights(height, max(lowestHeight, list.Base.GetHeight()))
	for index := 0; err == nil && index < len(heights); index++ {
		var child *wire.BlockRecord
		child, err = p.loadRecordWithoutWrites(heights[index] + 1)
		list.Ends = append(list.Ends, &wire.ChainPoint{Height: heights[index], Digest: child.PreviousDigest})
		costBytes += recordCostBytes + child.SizeVT()
	}
	if errors.Is(err, records.ErrHistoryMissing) || list.Base.GetHeight() != p.getBase().GetHeight() {
		return nil, costBytes, nil
	}
	return &wire.ExecutorMessage{Body: &wire.ExecutorMessage_StepList{StepList: list}}, costBytes, err
}

// listStepHeights returns the ends of the steps above lowestHeight whose successor starts by height, in descending order. The error may be records.ErrHistoryMissing.
func (p *peerReader) listStepHeights(height, lowestHeight uint64) (heights []uint64, _ error) {
	record, err := p.loadRecordWithoutWrites(height)
	if err != nil {
		return nil, err
	}
	header, err := p.directory.ParseHeader(p.collection, record.Header)
	if err != nil {
		return nil, records.ErrHistoryMissing // This executor may lack an update.
	}
	// The horizon at a point's position has the points before it.
	for position := header.GetLastPosition(); len(heights) <= maxListedStepCount; {
		horizon, err := apply.Loader{Store: p.store, Collection: p.collection.ID}.LoadHorizon(position)
		if err != nil {
			return nil, err
		}
		points := append([]*wire.HorizonPoint{horizon.Earliest}, horizon.Candidates...)
		for _, point := range slices.Backward(points) {
			if point.GetHeight() <= lowestHeight {
				return heights, nil
			}
			heights, position = append(heights, point.Height), point.Position
		}
	}
	return nil, records.ErrHistoryMissing
}

// loadRecordWithoutWrites returns records.ErrHistoryMissing, and an empty record, unless the block is stored.
func (s scope) loadRecordWithoutWrites(height uint64) (*wire.BlockRecord, error) {
	record := &wire.BlockRecord{}
	encoded, found, err := s.store.GetBlockWithoutWrites(s.getID(), height)
	if err != nil || !found {
		return record, cmp.Or(err, records.ErrHistoryMissing)
	}
	return record, record.UnmarshalVTUnsafe(encoded)
}
