package records

import (
	"slices"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// metadataScrubbedName is a whole key of the kv.Store. It holds the name of the last file that the scrub finished.
const metadataScrubbedName = 'X'

// Scrubber verifies the checksums of all that a Store keeps for good, so that damage is found while
// the other replicas are still intact. It is not safe for concurrent use.
type Scrubber struct {
	store *Store
	// file is nil between files. Its bytes from offset to end are left.
	file        files.File
	offset, end int64
}

// NewScrubber returns a scrubber of the open collections, which resumes after the last file that any finished.
func (s *Store) NewScrubber() *Scrubber { return &Scrubber{store: s} }

// VerifyNext reads about maxBytes, and reports whether they ended a pass. The next call then starts another.
func (s *Scrubber) VerifyNext(maxBytes int64) (isPassFinished bool, err error) {
	if s.file == nil {
		finishedName, _, err := s.store.getMetadata([]byte{metadataScrubbedName})
		if err == nil && len(finishedName) == 0 {
			err = s.store.verifyChunkFiles()
		}
		if err != nil {
			return false, err
		}
		if s.selectFileAfter(string(finishedName)); s.file == nil {
			return true, s.finishFile("")
		}
	}
	s.offset, err = files.VerifyFrames(s.file, s.offset, min(s.offset+maxBytes, s.end))
	if err != nil || s.offset < s.end {
		return false, err
	}
	return false, s.finishFile(s.file.GetName())
}

func (s *Scrubber) finishFile(name string) error {
	var batch kv.Batch
	batch.Set([]byte{metadataScrubbedName}, 0, []byte(name))
	s.file = nil
	return s.store.backend.Apply(&batch)
}

func (s *Scrubber) selectFileAfter(name string) {
	considerFile := func(file files.File, end int64) {
		if file.GetName() > name && (s.file == nil || file.GetName() < s.file.GetName()) {
			s.file, s.offset, s.end = file, 0, end
		}
	}
	for _, c := range s.store.listCollections() {
		c.writeMutex.Lock()
		v := c.view.Load()
		validEnd := v.memtables[0].logEnd
		c.writeMutex.Unlock()
		for _, segment := range c.log.listSegments() {
			considerFile(segment.file, min(segment.getEnd(), validEnd)-segment.start)
		}
		if gap := v.history.GetGap(); gap != nil {
			// A snapshot that an earlier release installed has no list, which its tables then supply.
			if file, err := c.directory.Open(c.formatSnapshotTableName(gap.Snapshot.GetHeight(), chunkListTableIndex)); err == nil {
				if considerFile(file, file.GetSize()); s.file != file {
					_ = file.Close() // Nothing was written.
				}
			}
		}
		tables := slices.Clone(v.snapshotTables)
		for _, run := range v.runsAndGenesis {
			tables = append(tables, run.tables...)
		}
		for _, t := range tables {
			considerFile(t.GetFile(), t.GetFile().GetSize())
		}
	}
}
