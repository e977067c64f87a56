package executor

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The header and the collection's keys outlast an erasure. If they gave the seed, a guess of the erased value could be tested.
func TestSaltSeedNeedsSecretOfSubmission(t *testing.T) {
	for writerIndex, name := range []string{"first transaction writes the shard", "second transaction writes the shard"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, getFixture(), 1, maker)
			value, executor, transactions := []byte("diagnosis: positive"), getExecutorID(1, 0), make([]*contract.Transaction, 2)
			transactions[writerIndex] = buildTransaction("a", newPut(formatKeyOnShard(w, 0, 0), nil), newPut(formatKeyOnShard(w, 1, 1), value))
			transactions[1-writerIndex] = buildTransaction("b", newPut(formatKeyOnShard(w, 0, 2), nil), newGet(0, formatKeyOnShard(w, 1, 3)))
			w.commitBlock(w.all, w.all.sealDraft(w.all.newDraft(maker, transactions...)))
			w.waitUntilIdle()
			encoded, _, err := records.NewStore(w.stores[executor]).GetBlock(uint64(w.all.collection.ID), w.all.header.Height)
			var record wire.BlockRecord
			if err != nil || record.UnmarshalVT(encoded) != nil || !bytes.Contains(encoded, value) {
				t.Fatalf("the record lacks the value; the error is %v", err)
			}
			member := w.GetMember(maker)
			config := require.Value(member.BuildNodeConfig(provisiontest.NewEnvironment(w.suite), executor, provisiontest.GetUnusedAddress))
			keys := require.Value(loadKeyrings(config, member.Directory))[w.all.collection.ID]
			public := sha256.Sum256(ledger.FrameMessage("record salts", w.all.header.Hash[:]))
			for _, guess := range []ledger.Hash{public, keys.ComputeSaltMAC(0, public)} {
				if bytes.HasPrefix(guess[:], record.SaltSeed) {
					t.Errorf("the salt seed %x follows from the header and the keys", record.SaltSeed)
				}
			}
		})
	}
}

func TestSaltSeedOfBlockWithoutTransactionIsNotPublic(t *testing.T) {
	w := newWorld(t, getFixture(), 1, maker)
	w.commitBlock(w.all, w.all.sealDraft(w.all.newDraft(maker, buildTransaction("a", newPut(formatKeyOnShard(w, 0, 0), nil)))))
	w.waitUntilIdle()
	encoded, _, err := records.NewStore(w.stores[getExecutorID(1, 0)]).GetBlock(uint64(w.all.collection.ID), w.all.header.Height)
	var record wire.BlockRecord
	require.NoError(t, errors.Join(err, record.UnmarshalVT(encoded)))
	if public := sha256.Sum256(ledger.FrameMessage("record salts", w.all.header.Hash[:])); bytes.HasPrefix(public[:], record.SaltSeed) {
		t.Errorf("the salt seed %x follows from the header", record.SaltSeed)
	}
}
