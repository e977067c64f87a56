package orderer

import (
	"encoding/binary"
	"testing"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// concurrentlyWrittenStore applies batch before the read that follows remainingReadCount others.
type concurrentlyWrittenStore struct {
	kv.Store
	batch              *kv.Batch
	remainingReadCount int
}

func (s *concurrentlyWrittenStore) Get(key []byte, maxVersion uint64) (kv.Entry, bool, error) {
	if s.remainingReadCount--; s.remainingReadCount == -1 {
		if err := s.Apply(s.batch); err != nil {
			return kv.Entry{}, false, err
		}
	}
	return s.Store.Get(key, maxVersion)
}

func TestCertifiedHeadersAreWholeDuringPruning(t *testing.T) {
	const horizon, lastHeight = 4, 6
	spec := provision.Spec{ShardCount: 1, OrdererFaults: 1, Companies: []string{"a"}}
	spec.AddPrivateCollections()
	directory := provisiontest.NewConsortium(fastcrypto.NewSuite(), spec).GetMember(1).Directory
	log := recordReader{nil, directory.Parameters, directory.Collections[0]}
	var blocks, pruning kv.Batch
	blocks.Set(log.buildKey(keyHorizon), 0, binary.BigEndian.AppendUint64(nil, horizon))
	pruning.Set(log.buildKey(keyFirstHeight), 0, binary.BigEndian.AppendUint64(nil, horizon))
	for header := ledger.NewGenesisHeader(log.collection); header.Height < lastHeight; {
		header = directory.NewHeader(header, &wire.Header{Term: 1, TimestampNs: header.TimestampNs + 1, Sections: []*wire.SectionSummary{{}, {}}})
		blocks.Set(log.buildKey(keyCommit), header.Height, header.Encoded)
		blocks.Set(log.buildBlockKey(header), versionBlockCertificate, wire.Encode(&wire.Votes{Height: header.Height}))
		if header.Height < horizon {
			pruning.Delete(log.buildKey(keyCommit), header.Height)
			pruning.Delete(log.buildBlockKey(header), versionBlockCertificate)
		}
	}
	for readCount := range 3 * lastHeight {
		store := &concurrentlyWrittenStore{memorykv.New(), &pruning, readCount}
		require.NoError(t, store.Apply(&blocks))
		page, err := ReadCertifiedHeaders(store, log.parameters, log.collection, 1, lastHeight)
		if count := len(page.GetBlocks()); err != nil || count == 0 || page.Blocks[count-1].Certificate.Height != lastHeight {
			t.Errorf("with a pruning after %d reads, the page has %d blocks and the error %v", readCount, count, err)
		}
	}
}
