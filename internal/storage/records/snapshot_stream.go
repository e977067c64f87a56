package records

import (
	"crypto/sha256"
	"sync"

	"pinegate.example/cordon/internal/wire"
)

const (
	// A step ends after about stepCostPerKey for each key that it may pass, which are at least minStepKeyCount.
	minStepKeyCount, stepCostPerKey = 128, 128
	// A window ends at the larger of minWindowMemtables times the size of a memtable, and the log divided by
	// maxWindowCount. Each window reads the log once, and a restart repeats the current one.
	minWindowMemtables, maxWindowCount = 128, 4
)

// chunkStream computes the chunks of a snapshot in order, one chunkWindow after another.
type chunkStream struct {
	// mutex lets the installation of a later snapshot close the window.
	mutex   sync.Mutex
	scanner *chunkScanner
	// isOfInstaller is true for the stream of a BaseInstaller.
	isOfInstaller bool
	// window is nil between two windows. finishedCost is that of the chunks before it.
	window       *chunkWindow
	finishedCost uint64
	isAbandoned  bool
}

// runStep does a few milliseconds of work, and visits the chunks that this completes. A chunk is valid during visit. The
// error is ErrHistoryMissing if a later snapshot has been installed. The stream must not be used after an error.
func (s *chunkStream) runStep(visit func(described *wire.SnapshotChunk, chunk []byte) error) (isComplete bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isAbandoned {
		return false, ErrHistoryMissing
	}
	keyCount := max(s.scanner.collection.store.limits.getStepEntryCount()/2, minStepKeyCount)
	for remainingCost := stepCostPerKey * keyCount; remainingCost > 0 && err == nil && (s.window != nil || !s.scanner.isExhausted); {
		var cost int
		switch w := s.window; {
		case w == nil:
			err = s.openWindow()
		case !w.isSealed:
			cost, err = s.scanChunk(remainingCost/stepCostPerKey + 1)
		case len(w.ungatheredRegions) > 0:
			cost, err = w.gatherRegion()
		case len(w.skeletons) > 0:
			cost, err = s.visitNextChunk(visit)
		default:
			s.finishedCost += w.cost
			s.closeWindow()
		}
		remainingCost -= cost
	}
	if err != nil {
		s.closeWindow()
	}
	return err == nil && s.window == nil && s.scanner.isExhausted, err
}

func (s *chunkStream) openWindow() error {
	c := s.scanner.collection
	window, err := c.newChunkWindow()
	if err == nil {
		s.window = window
		c.openStreams.Store(s, nil)
	}
	return err
}

// closeWindow frees the spill file. The caller holds mutex.
func (s *chunkStream) closeWindow() {
	if s.window != nil {
		_ = s.window.spill.file.Close() // Its content is no longer needed.
		s.scanner.collection.store.spilledCost.Add(-int64(s.window.cost))
		s.window = nil
		s.scanner.collection.openStreams.Delete(s)
	}
}

// abandonWindow frees the spill file, and makes any further step fail.
func (s *chunkStream) abandonWindow() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isAbandoned = true
	s.closeWindow()
}

// abandonStreams calls abandonWindow for each stream with a spill file that isSelected accepts.
func (c *collection) abandonStreams(isSelected func(*chunkStream) bool) {
	for key := range c.openStreams.Range {
		if stream, _ := key.(*chunkStream); isSelected(stream) {
			stream.abandonWindow()
		}
	}
}

// scanChunk passes up to maxKeyCount keys, and adds the scanner's chunk to the window if that completes it.
func (s *chunkStream) scanChunk(maxKeyCount int) (cost int, err error) {
	scanner, w, store := s.scanner, s.window, s.scanner.collection.store
	remainingKeyCount, err := scanner.scanKeys(maxKeyCount)
	if cost = stepCostPerKey * max(maxKeyCount-remainingKeyCount, 1); err != nil || !scanner.isChunkComplete() {
		return cost, err
	}
	if scanner.encoder.Cost > 0 {
		described := &wire.SnapshotChunk{Cost: scanner.encoder.Cost, LogEnd: scanner.logEnd}
		if !scanner.isExhausted {
			described.NextKey, described.NextPosition = scanner.nextKey, scanner.nextPosition
		}
		err = w.addChunk(described, scanner.encoder.Chunk, scanner.gatherer.values)
		store.spilledCost.Add(int64(described.Cost))
		scanner.moveAfter(scanner.chunkIndex, described)
	}
	start, end := w.log.getRange()
	maxCost := max(minWindowMemtables*store.limits.MemtableBytes, (end-start)/maxWindowCount)
	lacksSpace := w.cost >= minSpillBytes && uint64(store.spilledCost.Load()) >= w.spill.maxBytes
	if scanner.isExhausted || w.cost >= uint64(maxCost) || lacksSpace {
		w.sealChunks()
	}
	return cost, err
}

func (s *chunkStream) visitNextChunk(visit func(*wire.SnapshotChunk, []byte) error) (cost int, err error) {
	described, chunk, err := s.window.assembleChunk()
	if err != nil {
		return 0, err
	}
	hash := sha256.Sum256(chunk)
	described.Hash = hash[:]
	return int(described.Cost), visit(described, chunk)
}

// estimateProgress returns a cost that grows about evenly with the work, to that of all chunks.
func (s *chunkStream) estimateProgress() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.window == nil {
		return s.finishedCost
	}
	return s.finishedCost + s.window.estimateProgress()
}
