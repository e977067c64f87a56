package submission

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
)

// maxSpareKeyCount covers a submission with the largest value or query page.
const maxSpareKeyCount = 24

// buildSessionContext binds a session's keys to one collection of one consortium.
func buildSessionContext(directory *ledger.Directory, collection *ledger.Collection) []byte {
	return ledger.FrameMessage("session", binary.BigEndian.AppendUint64(slices.Clone(directory.ConsortiumID), uint64(collection.ID)))
}

// Session is a client process's encryption state for one collection and key epoch. It uses an encapsulation
// for at most ledger.BytesPerEncapsulation bytes of requests and reserved results, and then starts another.
// Any identities may share it. It is safe for concurrent use.
type Session struct {
	// Roots may be replaced before the session's first use, to share it among the collection's sessions.
	Roots *DependencyRoots
	// Key is read-only.
	Key PublicKey

	collection    *ledger.Collection
	context       []byte
	lastStatement atomic.Pointer[clusterStatement]

	mutex  sync.Mutex
	random io.Reader
	// current has one encapsulation, which can protect remainingBytes more.
	current        encapsulatedKeys
	remainingBytes int
	counter        uint64
	announced      announcedKeys
	// spareKeys have encrypted nothing. PrepareKeys adds missingSpareCount more.
	spareKeys         seal.SessionList
	missingSpareCount int
}

// encapsulatedKeys are the keys of one submission, with their concatenated encapsulations. Neither is modified.
type encapsulatedKeys struct {
	keys           seal.SessionList
	encapsulations []byte
}

// NewSession is NewSessionWithKey with the descriptor's key.
func NewSession(random io.Reader, directory *ledger.Directory, collection *ledger.Collection) (*Session, error) {
	return NewSessionWithKey(random, directory, collection, PublicKey{Bytes: collection.PublicKey})
}

// NewSessionWithKey starts a session with the executors of collection. The session retains random.
func NewSessionWithKey(random io.Reader, directory *ledger.Directory, collection *ledger.Collection, key PublicKey) (*Session, error) {
	s := &Session{
		Roots: new(DependencyRoots), Key: key,
		collection: collection, context: buildSessionContext(directory, collection), random: random,
	}
	keys, err := s.encapsulateKeys(random)
	if err != nil {
		return nil, err
	}
	s.setCurrent(keys)
	return s, nil
}

// allocateKeys returns the keys and the counter of a submission with byteCount bytes of ciphertext and results.
func (s *Session) allocateKeys(byteCount int, now time.Time) (_ encapsulatedKeys, counter uint64, err error) {
	if byteCount > ledger.BytesPerEncapsulation {
		keys, err := s.allocateExclusiveKeys(ledger.CountRequiredEncapsulations(byteCount))
		return keys, 0, err
	}
	s.mutex.Lock()
	if byteCount > s.remainingBytes {
		if keys := s.announced.takeKey(now); keys != nil {
			s.setCurrent(keys)
		}
	}
	if byteCount > s.remainingBytes && len(s.spareKeys) == 0 {
		// A key exchange takes as long as sealing several submissions, so it must not hold the mutex.
		s.mutex.Unlock()
		keys, err := s.deriveKeys(1, 1)
		if err != nil {
			return encapsulatedKeys{}, 0, err
		}
		s.mutex.Lock()
		s.spareKeys = append(s.spareKeys[:min(len(s.spareKeys), maxSpareKeyCount-1)], keys[0])
	}
	defer s.mutex.Unlock()
	if lastIndex := len(s.spareKeys) - 1; byteCount > s.remainingBytes {
		s.setCurrent(s.spareKeys[lastIndex])
		s.spareKeys = slices.Delete(s.spareKeys, lastIndex, lastIndex+1)
	}
	s.remainingBytes -= byteCount
	s.counter++
	return s.current, s.counter, nil
}

func (s *Session) setCurrent(keys *seal.Session) {
	s.current = encapsulatedKeys{seal.SessionList{keys}, keys.GetEncapsulation()}
	s.remainingBytes, s.counter = ledger.BytesPerEncapsulation, 0
}

// allocateExclusiveKeys returns count keys that no other submission uses.
func (s *Session) allocateExclusiveKeys(count int) (result encapsulatedKeys, err error) {
	s.mutex.Lock()
	keptCount := max(len(s.spareKeys)-count, 0)
	result.keys = slices.Clone(s.spareKeys[keptCount:])
	s.spareKeys = slices.Delete(s.spareKeys, keptCount, len(s.spareKeys))
	s.missingSpareCount = max(s.missingSpareCount, min(count, maxSpareKeyCount)-keptCount)
	s.mutex.Unlock()
	newKeys, err := s.deriveKeys(count-len(result.keys), runtime.GOMAXPROCS(0))
	if err != nil {
		return result, err
	}
	result.keys = append(result.keys, newKeys...)
	for _, keys := range result.keys {
		result.encapsulations = append(result.encapsulations, keys.GetEncapsulation()...)
	}
	return result, nil
}

// PrepareKeys derives the keys for another submission as large as the last one that needed its own, so
// that the next page of a query does not wait for them. After an error, Seal derives them and reports it.
func (s *Session) PrepareKeys() {
	s.mutex.Lock()
	count := s.missingSpareCount
	s.missingSpareCount = 0
	s.mutex.Unlock()
	if keys, err := s.deriveKeys(count, 1); err == nil && count > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.spareKeys = append(s.spareKeys, keys[:min(count, maxSpareKeyCount-len(s.spareKeys))]...)
	}
}

// deriveKeys returns count new keys, from up to goroutineCount goroutines. It holds the mutex only to read their seeds.
func (s *Session) deriveKeys(count, goroutineCount int) (seal.SessionList, error) {
	if count == 0 {
		return nil, nil
	}
	seeds := make([]byte, count*seal.SecretSize)
	s.mutex.Lock()
	_, err := io.ReadFull(s.random, seeds)
	s.mutex.Unlock()
	if err != nil {
		return nil, fmt.Errorf("read the seeds of %d encapsulations: %w", count, err)
	}
	keys := make(seal.SessionList, count)
	if count == 1 {
		keys[0], err = s.encapsulateKeys(bytes.NewReader(seeds))
		return keys, err
	}
	var group errgroup.Group
	group.SetLimit(goroutineCount)
	for index := range count {
		group.Go(func() (err error) {
			keys[index], err = s.encapsulateKeys(bytes.NewReader(seeds[index*seal.SecretSize:][:seal.SecretSize]))
			return err
		})
	}
	return keys, group.Wait()
}

func (s *Session) encapsulateKeys(random io.Reader) (*seal.Session, error) {
	keys, err := seal.NewSession(random, s.Key.Bytes, s.context)
	if err != nil {
		return nil, fmt.Errorf("start session with collection %q: %w", s.collection.Name, err)
	}
	return keys, nil
}
