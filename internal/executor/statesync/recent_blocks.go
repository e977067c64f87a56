package statesync

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// No checkpoint certifies the most recent blocks. But one of any g+1 peers is honest, so a digest that g+1 peers report
// for a height is that of the result of executing the block. The digest also covers the bundle and the encapsulations:
// until the next stable checkpoint, a filter or a restarted peer may need them from the executor that copied the block.

const (
	// A page ends with the block that reaches pageBytes or maxPageBlocks, or before one of over maxRecentBlockBytes.
	maxPageBlocks       = 256
	maxRecentBlockBytes = 2 * ledger.MaxBlockBytes
)

// recentTransfer fetches one page: first its digests from every peer, and then its blocks from one of them.
type recentTransfer struct {
	scope
	firstHeight uint64
	requests    []*fetch.Transfer
	// reports holds the answer of each peer that has answered or failed, in that order.
	reports         []digestReport
	handleAgreement func(lastHeight uint64) (firstNeededHeight uint64)
	done            func(blocks []*wire.RecentBlock, firstHeight uint64)
}

type digestReport struct {
	peer    ledger.NodeID
	digests []byte
}

// SetStoredHeight announces the last block that this executor has stored.
func (r *Replica) SetStoredHeight(height uint64) { r.storedHeight = height }

func (s scope) listRecentSources() []ledger.NodeID {
	return slices.DeleteFunc(slices.Clone(s.peers), func(peer ledger.NodeID) bool {
		return s.env.IsLinkDown(peer) || s.env.GetWireVersion(peer) < wire.Version5
	})
}

// CanFetchRecentBlocks reports whether g+1 peers are connected, and can answer FetchRecentBlocks.
func (r *Replica) CanFetchRecentBlocks() bool {
	return len(r.scope.listRecentSources()) > len(r.scope.peers)/2
}

// FetchRecentBlocks requires CanFetchRecentBlocks. Once g+1 peers agree on the blocks from firstHeight through lastHeight,
// it asks handleAgreement for the first one that is still needed. It passes done the verified blocks, or none.
func (r *Replica) FetchRecentBlocks(
	firstHeight uint64, handleAgreement func(lastHeight uint64) (firstNeededHeight uint64), done func(blocks []*wire.RecentBlock, firstHeight uint64),
) {
	t := &recentTransfer{scope: r.scope, firstHeight: firstHeight, handleAgreement: handleAgreement, done: done}
	for index, peer := range t.listRecentSources() {
		addReport := func(digests []byte) {
			t.requests[index].Cancel()
			t.reports = append(t.reports, digestReport{peer, digests})
			t.checkReports()
		}
		t.requests = append(t.requests, t.requestPage([]ledger.NodeID{peer}, 0, func(page *wire.RecentBlocks) error {
			if byteCount := len(page.Digests); byteCount%sha256.Size != 0 || byteCount > maxPageBlocks*sha256.Size {
				return fmt.Errorf("the digests from block %d have %d bytes", firstHeight, byteCount)
			}
			addReport(page.Digests)
			return nil
		}, func() { addReport(nil) }))
	}
}

func (t *recentTransfer) requestPage(sources []ledger.NodeID, blockCount int, handlePage func(*wire.RecentBlocks) error, handleFailure func()) *fetch.Transfer {
	maxBytes, expectedBytes := fetch.ChunkBytes+maxPageBlocks*sha256.Size, 0
	if blockCount > 0 {
		maxBytes, expectedBytes = maxBytes+pageBytes+maxRecentBlockBytes, pageBytes
	}
	return t.fetcher.StartTransfer(fetch.Request{
		Collection: t.collection.ID, Priority: fetch.PriorityCatchUp, MaxBytes: maxBytes, ExpectedBytes: expectedBytes, HandleFailure: handleFailure,
		// A peer can return with an earlier version.
		ListSources: func() []ledger.NodeID {
			return slices.DeleteFunc(t.listRecentSources(), func(peer ledger.NodeID) bool { return !slices.Contains(sources, peer) })
		},
		BuildQuery: func(ledger.NodeID) *wire.Message {
			request := &wire.RecentBlocksRequest{FirstHeight: t.firstHeight, BlockCount: uint32(blockCount)}
			return wrapMessage(&wire.ExecutorMessage{Body: &wire.ExecutorMessage_RecentBlocksRequest{RecentBlocksRequest: request}})
		},
		HandleResponse: func(_ ledger.NodeID, response *wire.Message) error {
			if page := response.GetExecutor().GetRecentBlocks(); page != nil {
				return handlePage(page)
			}
			return fetch.ErrUnavailable
		},
	})
}

// checkReports fetches the blocks as soon as g+1 peers agree on one, and ends the transfer if all have answered without that.
func (t *recentTransfer) checkReports() {
	digests, holders := findAgreedDigests(t.reports, len(t.peers)/2+1)
	if len(digests) == 0 && len(t.reports) < len(t.requests) {
		return
	}
	for _, request := range t.requests {
		request.Cancel()
	}
	if len(digests) > 0 {
		endHeight := t.firstHeight + uint64(len(digests)/sha256.Size)
		neededHeight := min(max(t.handleAgreement(endHeight-1), t.firstHeight), endHeight)
		digests, t.firstHeight = digests[(neededHeight-t.firstHeight)*sha256.Size:], neededHeight
	}
	if len(digests) == 0 {
		t.done(nil, 0)
		return
	}
	var request *fetch.Transfer
	request = t.requestPage(holders, len(digests)/sha256.Size, func(page *wire.RecentBlocks) error {
		if len(page.Blocks) != len(digests)/sha256.Size {
			return fetch.ErrUnavailable
		}
		for index, block := range page.Blocks {
			if height := t.firstHeight + uint64(index); !bytes.HasPrefix(digests[index*sha256.Size:], appendBlockDigest(nil, block)) {
				return fmt.Errorf("stored block %d does not match the digest that g+1 executors reported", height)
			}
		}
		t.done(page.Blocks, t.firstHeight)
		return nil
	}, func() {
		request.Cancel()
		t.done(nil, 0)
	})
}

// findAgreedDigests returns the longest list of digests with which quorum reports begin, and the senders of those reports.
func findAgreedDigests(reports []digestReport, quorum int) (digests []byte, holders []ledger.NodeID) {
	for _, candidate := range reports {
		for end := len(digests) + sha256.Size; end <= len(candidate.digests); end += sha256.Size {
			var agreeing []ledger.NodeID
			for _, report := range reports {
				if bytes.HasPrefix(report.digests, candidate.digests[:end]) {
					agreeing = append(agreeing, report.peer)
				}
			}
			if len(agreeing) < quorum {
				break
			}
			digests, holders = candidate.digests[:end], agreeing
		}
	}
	return digests, holders
}

func appendBlockDigest(digests []byte, block *wire.RecentBlock) []byte {
	hasher := sha256.New()
	hasher.Write(binary.BigEndian.AppendUint64(nil, uint64(len(block.GetRecord()))))
	hasher.Write(block.GetRecord())
	hasher.Write(block.GetBundle())
	return hasher.Sum(digests)
}

// loadRecentBlocks answers a RecentBlocksRequest. It runs off the event loop.
func (p *peerReader) loadRecentBlocks(firstHeight uint64, blockCount int, storedHeight uint64) (_ *wire.ExecutorMessage, costBytes int, _ error) {
	page, byteCount, maxCount := &wire.RecentBlocks{}, 0, maxPageBlocks
	if blockCount > 0 {
		maxCount = min(blockCount, maxCount)
	}
	for height := firstHeight; height <= storedHeight && height-firstHeight < uint64(maxCount) && byteCount < pageBytes; height++ {
		block, isComplete, err := p.loadRecentBlock(height)
		byteCount, costBytes = byteCount+block.SizeVT(), costBytes+recordCostBytes+block.SizeVT()
		if err != nil {
			return nil, costBytes, err
		}
		if !isComplete || block.SizeVT() > maxRecentBlockBytes {
			break
		}
		if blockCount == 0 {
			page.Digests = appendBlockDigest(page.Digests, block)
		} else {
			page.Blocks = append(page.Blocks, block)
		}
	}
	return &wire.ExecutorMessage{Body: &wire.ExecutorMessage_RecentBlocks{RecentBlocks: page}}, costBytes, nil
}

// loadRecentBlock finds no bundle for a block of format 1, or for one that an earlier stable checkpoint covers.
func (p *peerReader) loadRecentBlock(height uint64) (block *wire.RecentBlock, isComplete bool, err error) {
	block = &wire.RecentBlock{}
	if block.Bundle, isComplete, err = p.store.GetBundle(p.getID(), height); isComplete {
		block.Record, isComplete, err = p.store.GetBlock(p.getID(), height)
	}
	if errors.Is(err, records.ErrHistoryMissing) {
		return block, false, nil
	}
	return block, isComplete, err
}
