package orderer

import (
	"encoding/binary"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/orderer/mempool"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/votelog"
	"pinegate.example/cordon/internal/wire"
)

// A key is one of these bytes and the collection ID.
const (
	// keyUnordered is followed by the digest of a batch in the shard pool, and has its BatchLocation.
	keyUnordered = 'a'
	// keyBlock is followed by a height and a block hash. Its versions are below.
	// A follower's block has only its own shard section and the cross section.
	keyBlock = 'b'
	// keyCommit has the header of each committed height, with the height as its version.
	keyCommit = 'c'
	// keyAttestations has, in the same way, a Delivery with only the attestations.
	keyAttestations = 'd'
	// keyEpochEnd has, with the epoch as its version, a Blocks with the epoch's last header.
	// A voter's also has certificates and the closing blocks.
	keyEpochEnd = 'e'
	// keyFirstHeight has the lowest stored block of a log that started at an anchor, or was pruned.
	keyFirstHeight = 'f'
	// keyDigests has, by height, the BlockDigests of each committed block with batches.
	keyDigests = 'g'
	// keyDamagedBlock is empty. It has a version for each height whose bodies must be fetched again.
	keyDamagedBlock = 'h'
	keyCheckpoint   = 'k'
	// keyHorizon has the height below which the retention deletes blocks.
	keyHorizon = 'i'
	// keyCheckpointHistory has each stable checkpoint, with its height as the version. A restore returns to one of them.
	keyCheckpointHistory = 'j'
	// keyUnconfirmedHeight has, with a shard as its version, the highest backfilled block that omits a body of that shard. See laneWait.
	keyUnconfirmedHeight = 'm'
	// keyCheckpointVote has this orderer's last vote for a checkpoint.
	keyCheckpointVote = 'q'
	// keyCheckpointRecovery is empty. It is present from a start without a voting record until catchUp has the checkpoint.
	keyCheckpointRecovery = 'r'
	// keyReplayHeight holds a state MAC. Its highest version is the height of the stable checkpoint that DiscardCheckpoints deleted.
	keyReplayHeight = 't'
	// keyStarted is empty. It marks a shared collection that had formed a quorum before its first block.
	keyStarted      = 'u'
	keyVotingRecord = 'v'
	// keyStartedMember is empty. It has a version for each member that is known to have the collection.
	keyStartedMember = 'w'
	// keyLateMember has one for each member that is known not to have it yet.
	keyLateMember = 'x'
)

const (
	versionBlockContent = iota
	versionBlockCertificate
)

func buildKey(kind byte, collection ledger.CollectionID) []byte {
	key := make([]byte, 0, 1+8+8+len(ledger.Hash{}))
	return binary.BigEndian.AppendUint64(append(key, kind), uint64(collection))
}

// recordReader decodes one collection's records.
type recordReader struct {
	// source returns exactly one version of a key.
	source interface {
		GetRecord(key []byte, version uint64) (value []byte, found bool, err error)
	}
	parameters ledger.Parameters
	collection *ledger.Collection
}

// logStore is one collection's part of the disk. It implements consensus.Storage.
type logStore struct {
	recordReader
	env  node.Env
	disk *votelog.Log
	// records is the store behind disk, which lacks the buffered writes.
	records kv.Store
	// firstHeight is the lowest stored block, or Collection.GetFirstHeight if no block is missing.
	firstHeight uint64
	// horizon is the lowest block that the orderer must hold, which is Collection.GetFirstHeight without a retention.
	horizon uint64
	// protectedHeights has the lowest block of each running read, and movedHeight is the highest one whose bodies a sweep has moved.
	protectedHeights []uint64
	movedHeight      uint64
	// damagedHeights is ascending. The bodies of those blocks must not be read.
	damagedHeights []uint64
	// deliveredHeight is the highest block whose attestations this run has saved. The records through flushedHeight are synced.
	deliveredHeight, flushedHeight uint64
	// unorderedLocations holds the bodies that saveUnordered wrote, for their blocks to refer to.
	unorderedLocations map[ledger.Hash]*wire.BatchLocation
}

func newLogStore(o *Orderer, collection *ledger.Collection) *logStore {
	return &logStore{
		recordReader: recordReader{o.disk, o.directory.Parameters, collection}, env: o.env, disk: o.disk, records: o.records,
		unorderedLocations: map[ledger.Hash]*wire.BatchLocation{},
	}
}

type unmarshaler interface{ UnmarshalVTUnsafe([]byte) error }

// markInconsistent takes an error in a record that has passed its checksum. That is no disk damage, and never discards the store.
func markInconsistent(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", kv.ErrInconsistent, err)
}

func (r recordReader) buildKey(kind byte) []byte { return buildKey(kind, r.collection.ID) }

func (r recordReader) buildBlockKey(header *ledger.Header) []byte {
	return append(binary.BigEndian.AppendUint64(r.buildKey(keyBlock), header.Height), header.Hash[:]...)
}

// read returns exactly one version of key, which must exist.
func (r recordReader) read(key []byte, version uint64) ([]byte, error) {
	value, found, err := r.source.GetRecord(key, version)
	if err == nil && !found {
		err = markInconsistent(fmt.Errorf("record %q version %d of collection %s is missing", key[0], version, r.collection.Name))
	}
	return value, err
}

func (r recordReader) readMessage(key []byte, version uint64, message unmarshaler) error {
	encoded, err := r.read(key, version)
	if err != nil {
		return err
	}
	return markInconsistent(message.UnmarshalVTUnsafe(encoded))
}

// readOptional decodes the unversioned record of the given kind, if there is one.
func (r recordReader) readOptional(kind byte, message unmarshaler) (found bool, err error) {
	return r.readVersion(r.buildKey(kind), 0, message)
}

// readVersion decodes exactly one version of key, if there is one.
func (r recordReader) readVersion(key []byte, version uint64, message unmarshaler) (found bool, err error) {
	value, found, err := r.source.GetRecord(key, version)
	if !found || err != nil {
		return false, err
	}
	return true, markInconsistent(message.UnmarshalVTUnsafe(value))
}

// readLastHeight returns the highest version of the key of kind, or zero. It runs at the start.
func (s *logStore) readLastHeight(kind byte) (uint64, error) {
	entry, _, err := s.records.Get(s.buildKey(kind), kv.LatestVersion)
	return entry.Version, err
}

// readHeader returns a committed header. It lacks its vector if the base of that precedes the first stored block.
func (r recordReader) readHeader(height uint64) (*ledger.Header, error) {
	if height < r.collection.GetFirstHeight() {
		return ledger.NewGenesisHeader(r.collection), nil
	}
	encoded, err := r.read(r.buildKey(keyCommit), height)
	if err != nil {
		return nil, err
	}
	header, err := r.parameters.ParseHeader(r.collection, encoded)
	if err != nil || header.HasVector() {
		return header, markInconsistent(err)
	}
	baseHeight, _ := header.GetVectorBase()
	encoded, found, err := r.source.GetRecord(r.buildKey(keyCommit), baseHeight)
	if err != nil || !found {
		return header, err
	}
	base, err := r.parameters.ParseHeader(r.collection, encoded)
	if err == nil {
		err = header.ResolveVector(base)
	}
	return header, markInconsistent(err)
}

func (r recordReader) readAttestations(height uint64) ([]*wire.Signature, error) {
	var delivery wire.Delivery
	err := r.readMessage(r.buildKey(keyAttestations), height, &delivery)
	return delivery.Attestations, err
}

func (s *logStore) saveAttestations(height uint64, attestations []*wire.Signature) {
	s.deliveredHeight = max(s.deliveredHeight, height)
	s.disk.SetRecord(s.buildKey(keyAttestations), height, wire.Encode(&wire.Delivery{Attestations: attestations}))
}

// readSnapshot returns the voting state on top of the committed header.
func (s *logStore) readSnapshot(committed *ledger.Header, committee *consensus.Committee) (consensus.Snapshot, error) {
	snapshot := consensus.Snapshot{Committed: committed}
	record := &wire.VotingRecord{}
	found, err := s.readOptional(keyVotingRecord, record)
	if found {
		snapshot.Record = record
	}
	if err == nil && committed.Height > committee.Genesis.Height {
		certificate := &wire.Votes{}
		err = s.readMessage(s.buildBlockKey(committed), versionBlockCertificate, certificate)
		if certificate.Kind == wire.VoteKind_VOTE_KIND_FINALIZE {
			snapshot.Finalization = certificate
		}
	}
	if err == nil {
		snapshot.Blocks, err = s.readUncommittedBlocks(committed.Height + 1)
	}
	return snapshot, err
}

// scanRecords visits the flushed records of one kind from the key suffix start, until visit returns false or an error.
func (s *logStore) scanRecords(kind byte, start []byte, visit func(kv.Entry) (bool, error)) error {
	var visitErr error
	err := s.records.Scan(append(s.buildKey(kind), start...), kv.GetPrefixEnd(s.buildKey(kind)), func(entry kv.Entry) bool {
		var isContinued bool
		isContinued, visitErr = visit(entry)
		return isContinued && visitErr == nil
	})
	return errors.Join(err, visitErr)
}

// readUncommittedBlocks runs at the start of the node or of an epoch, when no block of that epoch is buffered.
func (s *logStore) readUncommittedBlocks(firstHeight uint64) (blocks []*consensus.Block, err error) {
	var certificate *wire.Votes
	err = s.scanRecords(keyBlock, binary.BigEndian.AppendUint64(nil, firstHeight), func(entry kv.Entry) (bool, error) {
		// Versions descend, so a block's certificate comes just before its content.
		if entry.Version == versionBlockCertificate {
			certificate = &wire.Votes{}
			return true, markInconsistent(certificate.UnmarshalVT(entry.Value))
		}
		block, err := s.decodeBlock(entry.Value)
		if err == nil {
			block.Certificate, certificate = certificate, nil
			blocks = append(blocks, block)
		}
		return true, err
	})
	return blocks, err
}

func (s *logStore) SaveRecord(record *wire.VotingRecord) {
	s.disk.SetRecord(s.buildKey(keyVotingRecord), 0, wire.Encode(record))
}

func (s *logStore) SaveBlock(block *consensus.Block) { s.saveContent(block) }

func (s *logStore) SaveCertificate(block *consensus.Block) {
	s.disk.SetRecord(s.buildBlockKey(block.Header), versionBlockCertificate, wire.Encode(block.Certificate))
}

func (s *logStore) SaveCommit(block *consensus.Block) {
	if block.Certificate != nil {
		s.SaveCertificate(block)
	}
	s.saveDigests(block)
	s.disk.SetRecord(s.buildKey(keyCommit), block.Header.Height, block.Header.Encoded)
}

// saveDigests must follow each saveContent of a committed block, since the record is aligned with the block's locations.
func (s *logStore) saveDigests(block *consensus.Block) {
	// Without lanes a follower, whose blocks have no certificate, pools no batch of a shared collection.
	if block.Header.CountBytes() > 0 && (block.Certificate != nil || len(s.collection.Committee) == 1 || block.Header.GetRules().HasLanes) {
		s.disk.SetRecord(s.buildKey(keyDigests), block.Header.Height, wire.Encode(mempool.ListDigests(block)))
	}
}

func (s *logStore) SaveEpochEnd(epoch uint32, proof *wire.Blocks) {
	s.disk.SetRecord(s.buildKey(keyEpochEnd), uint64(epoch), wire.Encode(proof))
}

// readEpochEnd returns the last block of epoch and its proof, or nil if the epoch has not ended by committedHeight.
func (s *logStore) readEpochEnd(epoch uint32, committedHeight uint64) (*ledger.Header, *wire.Blocks, error) {
	value, found, err := s.source.GetRecord(s.buildKey(keyEpochEnd), uint64(epoch))
	if err != nil || !found {
		return nil, nil, err
	}
	proof := &wire.Blocks{}
	if proof.UnmarshalVT(value) != nil || len(proof.Blocks) == 0 {
		return nil, nil, markInconsistent(fmt.Errorf("the end of epoch %d of collection %s is malformed", epoch, s.collection.Name))
	}
	end, err := s.parameters.ParseHeader(s.collection, proof.Blocks[0].Header)
	if err != nil || end.Height > committedHeight {
		return nil, nil, markInconsistent(err)
	}
	return end, proof, nil
}

func (s *logStore) DeleteBlock(block *consensus.Block) {
	s.disk.DeleteRecord(s.buildBlockKey(block.Header), versionBlockCertificate)
	s.disk.DeleteRecord(s.buildBlockKey(block.Header), versionBlockContent)
}

func (s *logStore) Sync(then func()) { s.disk.AwaitSync(s.disk.CountWrites(), then) }
