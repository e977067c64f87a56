package client

import (
	"hash/maphash"
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
)

const (
	// maxHintCount bounds the subjects whose sizes one route remembers.
	maxHintCount = 4096
	// hintSampleCount results are remembered of each subject, so that
	// the short last page of a query does not replace the size of its full pages.
	hintSampleCount = 4
	// A query with a limit up to maxShortQueryRows has another subject than the same query without it.
	maxShortQueryRows = 100
)

// resultSubject is a hash of what a transaction reads: its keys, or the range of its query.
// Results with one subject tend to have similar sizes. A collision only causes a wrong reservation.
type resultSubject uint64

var subjectSeed = maphash.MakeSeed()

func (s resultSubject) addName(collection ledger.CollectionID, name []byte) resultSubject {
	parts := [...]uint64{uint64(s), uint64(collection), maphash.Bytes(subjectSeed, name)}
	return resultSubject(maphash.Comparable(subjectSeed, parts))
}

// computeSubject gives all pages of a query one subject. A query for keys has that of a transaction on those keys.
func computeSubject(transaction *contract.Transaction, kind resultKind) resultSubject {
	subject, query := resultSubject(kind), transaction.Query
	source := ledger.CollectionID(query.GetCollection())
	if limit := query.GetRowLimit(); limit > 0 && limit <= maxShortQueryRows {
		subject += resultSubject(resultKindCount)
	}
	switch {
	case kind == resultOfScan:
		return subject.addName(source, query.GetScan().Prefix)
	case kind == resultOfHistory:
		return subject.addName(source, query.GetHistory().Key)
	case kind == resultOfFeed:
		return subject.addName(source, query.GetFeed().Prefix)
	case kind == resultOfGetQuery:
		subject = resultSubject(resultOfRecords)
		for _, key := range query.GetGet().Keys {
			subject = subject.addName(source, key)
		}
	case query != nil:
		return subject.addName(source, query.GetOutcome().GetIdempotencyKey())
	case transaction.Inspection != nil:
		return subject.addName(0, transaction.Inspection.SourceDigest)
	default:
		for index := range transaction.Keys {
			subject = subject.addName(transaction.Keys[index].Collection, transaction.Keys[index].Name)
		}
	}
	return subject
}

// sizeHints remembers the recent result sizes of the subjects that had a large result. The zero value is empty.
type sizeHints struct {
	// sizes is nil until the first large result. Each value starts with the newest size.
	sizes *simplelru.LRU[resultSubject, [hintSampleCount]int]
}

// getMaxBytes returns the largest recent size of subject, or zero if none was large.
func (h *sizeHints) getMaxBytes(subject resultSubject) int {
	if h.sizes == nil {
		return 0
	}
	sizes, _ := h.sizes.Peek(subject)
	return slices.Max(sizes[:])
}

// addSample takes zero for a result that is not large.
func (h *sizeHints) addSample(subject resultSubject, byteCount int) {
	if byteCount == 0 && h.getMaxBytes(subject) == 0 {
		return
	}
	if h.sizes == nil {
		// NewLRU fails only for a size below 1.
		h.sizes, _ = simplelru.NewLRU[resultSubject, [hintSampleCount]int](maxHintCount, nil)
	}
	sizes, _ := h.sizes.Peek(subject)
	copy(sizes[1:], sizes[:])
	sizes[0] = byteCount
	h.sizes.Add(subject, sizes)
}
