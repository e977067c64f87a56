package records

import (
	"bytes"
	"errors"

	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
)

// A quarantine cannot trust the kv.Store, so two files of kindChunks repeat what it holds about a genesis. Only Salvage
// uses them. It checks the list against the root, and each chunk that the bounds select is checked against the list.
const (
	// chunkListFile has the chunk list as its only frame.
	chunkListFile = iota
	// chunkBoundsFile has one frame for each chunk.
	chunkBoundsFile
)

func (s *Store) writeChunkFile(collection, number uint64, payloads ...[]byte) error {
	return s.writeFrames(newFileSeries(kindChunks, collection).formatName(number), payloads...)
}

func (s *Store) writeFrames(name string, payloads ...[]byte) error {
	if len(payloads) == 0 || len(payloads[0]) == 0 {
		return nil // There is no chunk.
	}
	var content []byte
	for _, payload := range payloads {
		content = files.AppendFrame(content, payload)
	}
	file, err := s.backend.GetFiles().Create(name)
	if err != nil {
		return err
	}
	return errors.Join(file.Append(content), file.Sync(), file.Close())
}

// readChunkFile returns the payloads before the first damage.
func readChunkFile(directory files.Directory, collection, number uint64) (payloads [][]byte, err error) {
	return readFrames(directory.Open(newFileSeries(kindChunks, collection).formatName(number)))
}

// readFrames is readChunkFile for the results of opening any file, which it closes.
func readFrames(file files.File, openError error) (payloads [][]byte, err error) {
	if err = openError; err == nil {
		_, err = files.ScanFrames(file, 0, func(_ int64, payload []byte) bool {
			payloads = append(payloads, bytes.Clone(payload))
			return true
		})
		err = errors.Join(err, file.Close())
	}
	return payloads, ignoreCorruption(err)
}

func (s *Store) writeChunkBoundsFile(collection uint64, list ChunkList) error {
	var payloads [][]byte
	start, end := buildChunkBoundsKey(collection, 0), buildChunkBoundsKey(collection, list.GetChunkCount())
	err := s.backend.Scan(start, end, func(entry kv.Entry) bool {
		payloads = append(payloads, bytes.Clone(entry.Value))
		return true
	})
	if err != nil {
		return err
	}
	return s.writeChunkFile(collection, chunkBoundsFile, payloads...)
}

func (s *Store) rewriteChunkFiles(collection uint64) error {
	list, err := s.GetIncompleteChunkList(collection)
	if err != nil {
		return err
	}
	return errors.Join(s.writeChunkFile(collection, chunkListFile, list), s.writeChunkBoundsFile(collection, list))
}

// verifyChunkFiles checks the files of each open collection that has a complete genesis with records.
func (s *Store) verifyChunkFiles() error {
	for _, c := range s.listCollections() {
		if len(c.view.Load().genesis) == 0 {
			continue
		}
		list, err := s.GetIncompleteChunkList(c.id)
		if err != nil {
			return err
		}
		for number, frameCount := range [...]int{chunkListFile: 1, chunkBoundsFile: list.GetChunkCount()} {
			payloads, err := readChunkFile(s.backend.GetFiles(), c.id, uint64(number))
			if err != nil {
				return err
			}
			if len(payloads) != frameCount {
				name := newFileSeries(kindChunks, c.id).formatName(uint64(number))
				return files.NewCorruptionError(name, "%d intact frames, expected %d", len(payloads), frameCount)
			}
		}
	}
	return nil
}

func ignoreCorruption(err error) error {
	if errors.Is(err, kv.ErrCorrupt) {
		return nil
	}
	return err
}
