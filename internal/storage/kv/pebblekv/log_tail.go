package pebblekv

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"pinegate.example/cordon/internal/storage/files"
)

// A full sync of a write-ahead log takes two serial fsyncs: of the log, and then of SYNCED-PREFIXES. The file LOG-TAIL
// makes the bytes after the synced prefix durable with one direct write and one fsync, which changes no metadata.
//
// Every sector of the file is valid before the first such write, and a power loss leaves each sector either old or new.
// A valid old sector therefore ends the tail, and an invalid one is damage. After each full sync, the writes start
// again at the first sector, with a new base. See journal/vote-log.md.
const (
	logTailName  = "LOG-TAIL"
	logTailBytes = 1 << 20
	// pageBytes aligns the writes, as direct I/O requires. No two writes of one base share a physical sector.
	pageBytes = 4 << 10

	tailSectorCount    = logTailBytes / sectorBytes
	sectorsPerPage     = pageBytes / sectorBytes
	sectorHeaderBytes  = checksumBytes + 26
	sectorPayloadBytes = sectorBytes - sectorHeaderBytes
)

// tailBase is the synced prefix that a tail continues. The zero value matches no log.
type tailBase struct {
	logNumber uint64
	length    int64
}

// tailSector is the content of one sector of LOG-TAIL.
type tailSector struct {
	// tailID is random, and distinguishes the file from those of other runs.
	tailID uint32
	base   tailBase
	// index is the sector's position in the file, and writeIndex that of the first sector of its write.
	index, writeIndex int
	payload           []byte
}

func (s tailSector) encode(sector []byte) {
	encoded := binary.LittleEndian.AppendUint32(sector[:checksumBytes], s.tailID)
	encoded = binary.LittleEndian.AppendUint64(encoded, s.base.logNumber)
	encoded = binary.LittleEndian.AppendUint64(encoded, uint64(s.base.length))
	for _, field := range [...]int{s.index, s.writeIndex, len(s.payload)} {
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(field))
	}
	clear(sector[len(append(encoded, s.payload...)):])
	binary.LittleEndian.PutUint32(sector, files.ComputeChecksum(sector[checksumBytes:]))
}

func decodeTailSector(sector []byte) (decoded tailSector, isValid bool) {
	order, header := binary.LittleEndian, sector[checksumBytes:]
	payloadBytes := int(order.Uint16(header[24:]))
	if order.Uint32(sector) != files.ComputeChecksum(header) || payloadBytes > sectorPayloadBytes {
		return tailSector{}, false
	}
	return tailSector{
		tailID: order.Uint32(header), base: tailBase{order.Uint64(header[4:]), int64(order.Uint64(header[12:]))},
		index: int(order.Uint16(header[20:])), writeIndex: int(order.Uint16(header[22:])),
		payload: sector[sectorHeaderBytes:][:payloadBytes],
	}, true
}

// logTail writes LOG-TAIL. It is safe for concurrent use. The zero value is disabled.
type logTail struct {
	// suspensionCount is positive while every sync must be a full one.
	suspensionCount atomic.Int32

	mutex sync.Mutex
	// The owner of the tail uses the other fields without the mutex.
	isOwned bool
	// needsWipe makes the owner's release overwrite every sector.
	needsWipe bool

	file      vfs.File
	id        uint32
	buffer    []byte
	base      tailBase
	nextIndex int
}

// EnableLogTail makes Sync cheaper, until Close. It calls MarkApprovedFormat, because v0.2.0 would ignore the writes in LOG-TAIL.
// If the file cannot be written, as on a full disk, it returns the cause, and the store remains usable.
func (s *Store) EnableLogTail() error {
	if err := s.MarkApprovedFormat(logTailFormat); err != nil {
		return err
	}
	s.tail.mutex.Lock()
	defer s.tail.mutex.Unlock()
	if s.tail.file != nil {
		return nil
	}
	path := s.fileSystem.PathJoin(s.directory, logTailName)
	file, err := s.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	requestDirectIO(file)
	s.tail.file, s.tail.id = file, 1+rand.Uint32N(math.MaxUint32) //nolint:gosec // Distinct, but not secret.
	if err := errors.Join(s.tail.writeSectors(nil, tailSectorCount), syncPath(s.fileSystem, s.directory)); err != nil {
		s.tail.file, s.tail.buffer, s.tail.nextIndex = nil, nil, 0
		return errors.Join(err, file.Close(), s.fileSystem.Remove(path))
	}
	s.tail.buffer = nil
	s.reporter.stopOnError(s.prefixes.recordTailID(s.tail.id))
	return nil
}

// acquire starts an empty tail after base, which must be in SYNCED-PREFIXES. It fails if the tail is disabled or has an owner.
func (t *logTail) acquire(base tailBase) (isAcquired bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.file == nil || t.isOwned || base.length == 0 {
		return false
	}
	t.isOwned, t.base, t.nextIndex = true, base, 0
	return true
}

// release ends the ownership. A full sync must have covered every byte in the tail.
func (t *logTail) release() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isOwned = false
	return t.wipeIfNeeded()
}

// requestWipe overwrites every sector, at once or when the present log closes. A short tail leaves the later sectors of a longer one.
func (t *logTail) requestWipe() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.needsWipe = t.file != nil
	return t.wipeIfNeeded()
}

func (t *logTail) wipeIfNeeded() error {
	if !t.needsWipe || t.isOwned {
		return nil
	}
	t.needsWipe, t.base, t.nextIndex = false, tailBase{}, 0
	defer func() { t.buffer = nil }()
	return t.writeSectors(nil, tailSectorCount)
}

func (t *logTail) canAppend(byteCount int) bool {
	return byteCount <= (tailSectorCount-t.nextIndex)*sectorPayloadBytes && t.suspensionCount.Load() == 0
}

// appendAndSync requires canAppend(len(data)).
func (t *logTail) appendAndSync(data []byte) error {
	const pagePayloadBytes = sectorsPerPage * sectorPayloadBytes
	if len(data) == 0 {
		return nil
	}
	return t.writeSectors(data, (len(data)+pagePayloadBytes-1)/pagePayloadBytes*sectorsPerPage)
}

// writeSectors writes and syncs the next sectorCount sectors. Those after the end of data have no payload.
func (t *logTail) writeSectors(data []byte, sectorCount int) error {
	byteCount := sectorCount * sectorBytes
	if len(t.buffer) < byteCount {
		t.buffer = allocateAligned(byteCount)
	}
	for offset := range sectorCount {
		payload := data[:min(len(data), sectorPayloadBytes)]
		data = data[len(payload):]
		tailSector{t.id, t.base, t.nextIndex + offset, t.nextIndex, payload}.encode(t.buffer[offset*sectorBytes:][:sectorBytes])
	}
	if _, err := t.file.WriteAt(t.buffer[:byteCount], int64(t.nextIndex)*sectorBytes); err != nil {
		return err
	}
	t.nextIndex += sectorCount
	return t.file.SyncData()
}

func allocateAligned(byteCount int) []byte {
	buffer := make([]byte, byteCount+pageBytes)
	return buffer[-uintptr(unsafe.Pointer(&buffer[0]))%pageBytes:][:byteCount] //nolint:gosec // Only the address is read.
}

// closeLogTail removes LOG-TAIL, unless a log that Pebble has not closed still needs it.
func (s *Store) closeLogTail() error {
	s.tail.mutex.Lock()
	defer s.tail.mutex.Unlock()
	if s.tail.file == nil {
		return nil
	}
	if err := s.tail.file.Close(); err != nil || s.tail.isOwned {
		return err
	}
	return s.prefixes.removeLogTail()
}
