package orderer

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

// The collections share the segments of bodies, and a backfill writes old blocks to new segments. A sweep therefore
// reads every record that names a body, and removes the segments that none names. It also copies the last bodies out
// of the segments that the previous sweep found sparse, so that a collection which keeps its blocks holds back no other.
const (
	// A sweep starts once the pruned blocks are 1/sweepRatio of the kept ones, so each record is read that many times.
	sweepRatio = 8
	// A segment is sparse if less than 1/sparseRatio of it is in use. Any unused byte suffices if a collection allows purges.
	sparseRatio = 2
	// A step ends at either limit.
	maxSweptRecords = 1024
	maxMovedBytes   = 4 << 20
)

// segmentSweep is one pass over the records. Only the segments that were closed before it began can be removed,
// and a record that is written meanwhile names one of those only if an earlier record, with a lower or equal key, did.
type segmentSweep struct {
	*Orderer
	// lengths and usedBytes have an element for each closed segment, from segment 1.
	lengths, usedBytes []uint32
}

// movedBlock is a block, or a batch of keyUnordered, with a body in a sparse segment.
type movedBlock struct {
	key, record []byte
	content     *wire.StoredBlock
}

func (o *Orderer) startSweepIfDue() {
	var keptCount uint64
	for _, log := range o.logs {
		keptCount += log.history.delivered.Height + 1 - log.store.firstHeight
	}
	isDue := o.unsweptBlockCount*sweepRatio >= keptCount || slices.ContainsFunc(o.logs, (*collectionLog).needsErasure)
	if o.isSweeping || o.dueSweepCount == 0 && (o.unsweptBlockCount == 0 || !isDue) || o.disk.HasAdoptedBodies() {
		return
	}
	o.isSweeping, o.unsweptBlockCount, o.dueSweepCount = true, 0, max(o.dueSweepCount-1, 0)
	o.disk.CloseSegment(func(lengths []uint32) {
		for _, log := range o.logs {
			log.noteSweep(len(lengths), o.disk.CountSegments())
		}
		sweep := &segmentSweep{Orderer: o, lengths: lengths, usedBytes: make([]uint32, len(lengths))}
		sweep.runStep([]byte{keyUnordered})
	})
}

// runStep handles the records from start on. Those of keyUnordered immediately precede those of keyBlock.
func (s *segmentSweep) runStep(start []byte) {
	var next []byte
	var blocks []movedBlock
	s.logs[0].store.runRead(func() (err error) {
		next, blocks, err = s.scanRecords(start)
		return err
	}, func() {
		s.moveBodies(blocks, func() {
			if next != nil {
				s.runStep(next)
			} else {
				s.removeSegments()
			}
		})
	})
}

// scanRecords runs off the event loop. It counts the bodies of all but the returned blocks, and every unordered one. next is nil after the last record.
func (s *segmentSweep) scanRecords(start []byte) (next []byte, blocks []movedBlock, err error) {
	recordCount, movedBytes := 0, 0
	scanErr := s.records.Scan(start, []byte{keyBlock + 1}, func(entry kv.Entry) bool {
		if recordCount++; recordCount > maxSweptRecords || movedBytes >= maxMovedBytes {
			next = bytes.Clone(entry.Key)
			return false
		}
		content := &wire.StoredBlock{}
		if entry.Key[0] == keyUnordered {
			content.Locations = []*wire.BatchLocation{{}}
			err = content.Locations[0].UnmarshalVT(entry.Value)
		} else if entry.Version == versionBlockContent {
			err = content.UnmarshalVT(entry.Value)
		}
		isMoved := slices.ContainsFunc(content.Locations, s.isInSparseSegment)
		// A block may take the location of an unordered batch before that is moved, so only the next sweep frees it.
		if !isMoved || entry.Key[0] == keyUnordered {
			s.countBodies(content)
		}
		if !isMoved {
			return err == nil
		}
		blocks = append(blocks, movedBlock{bytes.Clone(entry.Key), bytes.Clone(entry.Value), content})
		for _, location := range content.Locations {
			movedBytes += int(location.ByteCount)
		}
		return err == nil
	})
	return next, blocks, errors.Join(scanErr, markInconsistent(err))
}

func (s *segmentSweep) isInSparseSegment(location *wire.BatchLocation) bool {
	return s.isSegmentSparse[location.Segment]
}

func (s *segmentSweep) countBodies(content *wire.StoredBlock) {
	for _, location := range content.Locations {
		if index := int(location.Segment) - 1; index >= 0 && index < len(s.lengths) {
			s.usedBytes[index] = min(s.usedBytes[index]+decodeLocation(location).GetEnd()-location.Offset, s.lengths[index])
		}
	}
}

// moveBodies appends the bodies that blocks have in sparse segments, and calls done once that is durable.
func (s *segmentSweep) moveBodies(blocks []movedBlock, done func()) {
	if len(blocks) == 0 {
		done()
		return
	}
	bodies, readBodies := map[*wire.BatchLocation][]byte{}, []func() error(nil)
	for _, block := range blocks {
		for _, location := range block.content.Locations {
			if s.isInSparseSegment(location) && s.findMovableLog(block) != nil {
				readBody := s.disk.PrepareRead(decodeLocation(location))
				readBodies = append(readBodies, func() (err error) {
					bodies[location], err = readBody()
					return err
				})
			}
		}
	}
	s.logs[0].store.runRead(func() (err error) {
		for index := 0; err == nil && index < len(readBodies); index++ {
			err = readBodies[index]()
		}
		return err
	}, func() {
		for _, block := range blocks {
			if s.rewriteBlock(block, bodies); !block.isUnordered() {
				s.countBodies(block.content)
			}
		}
		s.disk.AwaitSync(s.disk.CountWrites(), done)
	})
}

// findMovableLog returns the log of block, unless the block is damaged, or its record has changed since the scan.
func (s *segmentSweep) findMovableLog(block movedBlock) *collectionLog {
	log := s.logByID[ledger.CollectionID(binary.BigEndian.Uint64(block.key[1:]))]
	if log == nil || !block.isUnordered() && log.store.lacksBodies(block.getHeight()) {
		return nil
	}
	if current, _, err := s.disk.GetRecord(block.key, versionBlockContent); err != nil || !bytes.Equal(current, block.record) {
		return nil
	}
	return log
}

func (b movedBlock) isUnordered() bool { return b.key[0] == keyUnordered }

func (b movedBlock) getHeight() uint64 { return binary.BigEndian.Uint64(b.key[1+8:]) }

func (s *segmentSweep) rewriteBlock(block movedBlock, bodies map[*wire.BatchLocation][]byte) {
	log := s.findMovableLog(block)
	if log == nil {
		return
	}
	for index, location := range block.content.Locations {
		if body, isRead := bodies[location]; isRead {
			block.content.Locations[index] = encodeLocation(s.disk.AppendBody(body), int(location.Section))
		}
	}
	if location := block.content.Locations[0]; block.isUnordered() {
		log.store.unorderedLocations[ledger.Hash(block.key[1+8:])] = location
		s.disk.SetRecord(block.key, 0, wire.Encode(location))
		s.dueSweepCount = max(s.dueSweepCount, 1)
		return
	}
	s.disk.SetRecord(block.key, versionBlockContent, wire.Encode(block.content))
	log.store.movedHeight = max(log.store.movedHeight, block.getHeight())
}

// removeSegments leaves an emptied sparse segment to the next sweep while a read may have the old location of a body.
func (s *segmentSweep) removeSegments() {
	isBeingRead := slices.ContainsFunc(s.logs, func(log *collectionLog) bool { return log.store.getProtectedHeight() <= log.store.movedHeight })
	allowsPurges, isErased := slices.ContainsFunc(s.logs, (*collectionLog).allowsPurges), true
	isSparse, unused := map[uint32]bool{}, []uint32(nil)
	for index, length := range s.lengths {
		switch segment := uint32(index + 1); {
		case length == 0:
		case s.usedBytes[index] == 0 && (!isBeingRead || !s.isSegmentSparse[segment]):
			unused = append(unused, segment)
		case s.usedBytes[index] < length/sparseRatio, allowsPurges && s.usedBytes[index] < length:
			isSparse[segment], isErased = true, isErased && !s.isSegmentSparse[segment]
		}
	}
	s.disk.RemoveSegments(unused, func() {
		s.isSweeping, s.isSegmentSparse = false, isSparse
		// Every segment in which the previous sweep found an unused byte is gone.
		for _, log := range s.logs {
			if isErased {
				log.erasure.segmentsErasedPosition = max(log.erasure.segmentsErasedPosition, log.erasure.previousSweptPosition)
			}
			log.publishErasure()
		}
		if s.dueSweepCount > 0 {
			s.startSweepIfDue()
		}
	})
}
