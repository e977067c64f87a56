package executor

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/executor/statedigest"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// getLateFixture has descriptors that lack the dependency on "all".
var getLateFixture = sync.OnceValue(func() *fixture { return newFixture(fastcrypto.NewSuite(), 2, 16<<10, 0, "all") })

// restartWithConfig restarts an executor with config, or with the fixture's if that is nil.
func (w *world) restartWithConfig(id ledger.NodeID, config *wire.NodeConfig) {
	w.oldConfigs = map[ledger.NodeID]*wire.NodeConfig{id: config}
	w.network.FindHost(id).CrashSilently()
	w.network.FindHost(id).Restart()
	w.network.RunFor(time.Second)
}

func (w *world) restartWithoutSharedCollections(id ledger.NodeID) {
	old := proto.CloneOf(w.findConfig(id))
	old.Directory.Collections = slices.DeleteFunc(old.Directory.Collections, func(signed *wire.SignedDescriptor) bool { return len(signed.Signatures) > 1 })
	w.restartWithConfig(id, old)
}

// expectWaitForUpdate requires that an executor is running, and stays below height in the collection "maker".
func (w *world) expectWaitForUpdate(id ledger.NodeID, height uint64) {
	w.t.Helper()
	w.network.RunFor(10 * time.Second)
	if err := w.network.CheckFailures(); err != nil || len(w.network.Misbehaviors) > 0 {
		w.t.Fatalf("failure %v and reports %v, expected none", err, w.network.Misbehaviors)
	}
	if status := w.getStatus(id, "maker"); status.Height >= height || !strings.Contains(status.WaitingFor, "the update") {
		w.t.Fatalf("%s has status %+v, expected a wait for its update below height %d", id, status, height)
	}
}

func TestAddedDependencyMatchesSerialModel(t *testing.T) {
	w := newWorld(t, getLateFixture(), 1, maker)
	log, all := w.private, uint64(w.all.collection.ID)
	read := log.newDraft(maker, log.newTransaction(newCopy(w.all.collection.ID, formatBalanceKey(0), formatBalanceKey(1))))
	read.Minimums = []*wire.MinimumPosition{{Collection: all}}
	write := log.newDraft(maker, log.newTransaction(newAdd(formatBalanceKey(2), 1)))
	w.commitRandomBlocks(20)
	// A random block may have deleted the source of the read.
	w.commitBlock(w.all, w.all.newRequest(newPut(formatBalanceKey(0), []byte(initialBalance))))
	w.commitBlock(log, log.sealDraft(read), log.sealDraft(write))
	log.change = &wire.Change{Collection: uint64(log.collection.ID), AddedDependency: all}
	laterRead, retry := log.sealDraft(read), log.sealDraft(write)
	w.commitBlock(log, laterRead, retry)
	w.commitRandomBlocks(60)
	w.checkAgainstModel()
	receipts := w.collectReceipts(log)
	if r := &receipts[laterRead][0]; r.Result.Verdict != wire.Verdict_VERDICT_APPLIED || !slices.Equal(r.Dependencies, log.header.Dependencies) {
		t.Errorf("the read has result %v and dependencies %v, expected applied with the added one", &r.Result, r.Dependencies)
	}
	if r := &receipts[retry][0]; len(r.Dependencies) > 0 {
		t.Errorf("the retry has dependencies %v, expected the first copy's empty vector", r.Dependencies)
	}

	empty := getExecutorID(0, 0)
	w.stores[empty] = memorykv.New()
	w.restartWithConfig(empty, nil)
	w.commitRandomBlocks(10)
	w.checkAgainstModel()
}

func TestExecutorWaitsForUpdateWithAddedDependency(t *testing.T) {
	w := newWorld(t, getLateFixture(), 1, maker)
	log, slow := w.private, getExecutorID(0, 0)
	w.restartWithoutSharedCollections(slow)
	log.change = &wire.Change{Collection: uint64(log.collection.ID), AddedDependency: uint64(w.all.collection.ID)}
	w.commitBlock(log)
	w.commitBlock(log, log.newRequest(newCopy(w.all.collection.ID, formatBalanceKey(0), formatBalanceKey(0))))
	w.expectWaitForUpdate(slow, log.header.Height)
	w.restartWithConfig(slow, nil)
	w.checkAgainstModel()
}

// rotatedSecret is that of key epoch 2 of "maker" in getRotatedFixture.
var rotatedSecret = bytes.Repeat([]byte{2}, seal.SecretSize)

var getRotatedFixture = sync.OnceValue(func() *fixture { return addRotatedSecret(newFixture(fastcrypto.NewSuite(), 2, 16<<10, 0)) })

// addRotatedSecret gives each executor of f its share of rotatedSecret, and returns f.
func addRotatedSecret(f *fixture) *fixture {
	for _, config := range f.Nodes {
		secret := &wire.CollectionSecret{Collection: uint64(f.Parameters.ComputeCollectionID("maker")), KeyEpoch: 2, Secret: rotatedSecret}
		if id := ledger.NodeID(config.Node); id.Role() == ledger.RoleExecutor {
			config.CollectionSecrets = append(config.CollectionSecrets, require.Value(keyring.Deal(secret, id, f.Parameters.ExecutorCount())))
		}
	}
	return f
}

// rotateKey makes the next block of "maker" start key epoch 2, and returns a session with that key.
func (w *world) rotateKey() *submission.Session {
	log, key := w.private, submission.PublicKey{Epoch: 2, Bytes: require.Value(seal.NewCollectionKey(rotatedSecret)).GetPublicKey()}
	log.change = &wire.Change{Collection: uint64(log.collection.ID), KeyEpoch: key.Epoch, PublicKey: key.Bytes, FormatVersion: ledger.Format2.Encode()}
	return require.Value(submission.NewSessionWithKey(rand.NewChaCha8([32]byte{1}), w.GetMember(maker).Directory, log.collection, key))
}

func TestKeyRotationMatchesSerialModel(t *testing.T) {
	w := newWorld(t, getRotatedFixture(), 1, maker)
	log := w.private
	w.commitRandomBlocks(40)
	first := log.newRequest(newAdd(formatBalanceKey(0), 1))
	w.commitBlock(log, first)
	session, stale := w.rotateKey(), log.sealDraft(first.draft)
	log.session = session
	w.commitBlock(log, stale, log.sealDraft(first.draft))
	w.commitRandomBlocks(60)
	w.checkAgainstModel()
	if key := w.collectReceipts(log)[stale][0].Key; key.Epoch != 2 || !bytes.Equal(key.Bytes, session.Key.Bytes) {
		t.Errorf("the reply to the retired key has the key %v, expected %v", key, session.Key)
	}

	empty := getExecutorID(0, 0)
	checkpoint := w.channels[slices.IndexFunc(w.channels, func(c *channel) bool { return c.log == log })].checkpoint
	record, _, err := records.NewStore(w.stores[empty]).GetBlock(uint64(log.collection.ID), checkpoint.Height)
	digest := require.Value(statedigest.Compute(require.Value(record, err)))
	if mac := require.Value(seal.NewCollectionKey(rotatedSecret)).ComputeMAC(stateMACLabel, digest[:]); !bytes.Equal(mac[:], checkpoint.StateMAC) {
		t.Errorf("the MAC of the checkpoint at block %d is not under the new key", checkpoint.Height)
	}
	w.stores[empty] = memorykv.New()
	w.restartWithConfig(empty, nil)
	w.commitRandomBlocks(10)
	w.checkAgainstModel()
}

func TestExecutorWaitsForUpdateWithKeyEpoch(t *testing.T) {
	w := newWorld(t, getRotatedFixture(), 1, maker)
	log, slow := w.private, getExecutorID(0, 0)
	old := proto.CloneOf(w.findConfig(slow))
	old.CollectionSecrets = old.CollectionSecrets[:len(old.CollectionSecrets)-1]
	w.restartWithConfig(slow, old)
	log.session = w.rotateKey()
	w.commitBlock(log, log.newRequest(newAdd(formatBalanceKey(0), 1)))
	w.expectWaitForUpdate(slow, 1)
	// The stable checkpoint now passes the rotation.
	w.commitRandomBlocks(60)
	w.expectWaitForUpdate(slow, 1)
	w.restartWithConfig(slow, nil)
	w.checkAgainstModel()
}
