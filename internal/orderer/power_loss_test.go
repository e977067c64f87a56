package orderer

import (
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/wire"
)

// The tests in this file run the orderers on the production store and its log tail, over disks that lose unsynced writes.

const (
	storeDirectory = "/store"
	logTailPath    = storeDirectory + "/LOG-TAIL"
)

type crashableDisk struct {
	entries  *vfs.MemFS
	segments *files.MemoryDirectory
}

func newCrashableDisk() crashableDisk {
	return crashableDisk{vfs.NewCrashableMem(), files.NewMemoryDirectory()}
}

type crashableStore struct {
	*pebblekv.Store
	segments files.Directory
}

func (s crashableStore) GetFiles() files.Directory { return s.segments }

// openStore calls observe before each operation on the log tail.
func (d crashableDisk) openStore(t *testing.T, observe func(errorfs.Op)) (kv.Store, error) {
	options := pebblekv.LogOptions()
	options.FileSystem = errorfs.Wrap(d.entries, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == logTailPath {
			observe(operation)
		}
		return nil
	}))
	store, err := pebblekv.Open(storeDirectory, options)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return crashableStore{store, d.segments}, store.EnableLogTail()
}

// powerLoss holds the disks of all voters after a power loss, and what the voters had sent before it.
type powerLoss struct {
	disks                            [4]crashableDisk
	notarizeHeights, finalizeHeights [4]uint64
	// finalizeOffsets has the offset in the log tail of the write that preceded each voter's last finalize vote.
	finalizeOffsets [4]int64
	deliveredHashes map[uint64]ledger.Hash
}

func (c *testCluster) restartOnStores(stores [4]kv.Store) {
	c.storeOverrides = stores
	for _, o := range c.orderers {
		c.FindHost(o.self).Crash()
	}
	for _, o := range c.orderers {
		c.FindHost(o.self).Restart()
	}
	c.subject = c.orderers[c.subject.self.Index()].findLog(privateName)
}

// recordPowerLosses orders blockCount blocks. It returns a power loss during each sync of a log tail, and one after the last delivery.
func recordPowerLosses(t *testing.T, blockCount uint64) (losses []powerLoss) {
	c, random := startCluster(t), rand.New(rand.NewPCG(1, 1))
	current, isRecording := powerLoss{deliveredHashes: map[uint64]ledger.Hash{}}, false
	addLoss := func(unsyncedPercent int) {
		for _, o := range c.orderers {
			if delivered := o.findLog(privateName).history.delivered; delivered.Height > 0 {
				current.deliveredHashes[delivered.Height] = delivered.Hash
			}
		}
		loss := current
		loss.deliveredHashes = maps.Clone(current.deliveredHashes)
		for index, disk := range current.disks {
			entries := disk.entries.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random})
			loss.disks[index] = crashableDisk{entries, disk.segments.Clone()}
			loss.disks[index].segments.Crash(func(int) int { return 0 })
		}
		losses = append(losses, loss)
	}
	var stores [4]kv.Store
	var writeOffsets [4]int64
	for index := range stores {
		current.disks[index] = newCrashableDisk()
		stores[index] = require.Value(current.disks[index].openStore(t, func(operation errorfs.Op) {
			if operation.Kind == errorfs.OpFileWriteAt {
				writeOffsets[index] = operation.Offset
			} else if operation.Kind == errorfs.OpFileSyncData && isRecording {
				addLoss(100 * random.IntN(2))
			}
		}))
		require.NoError(t, InitializeStore(stores[index], c.Directory))
	}
	c.restartOnStores(stores)
	c.RunFor(time.Second)
	c.OnSend = func(from *simnet.Host, _ ledger.NodeID, message *wire.Message) {
		switch votes, index := message.GetVotes(), from.GetID().Index(); {
		case len(votes.GetSignatures()) != 1:
		case votes.Kind == wire.VoteKind_VOTE_KIND_NOTARIZE:
			current.notarizeHeights[index] = votes.Height
		case votes.Kind == wire.VoteKind_VOTE_KIND_FINALIZE:
			current.finalizeHeights[index], current.finalizeOffsets[index] = votes.Height, writeOffsets[index]
		}
	}
	isRecording = true
	for height := range blockCount {
		c.checkAdmission(firstClient, nil, reasonNone)
		c.RunUntil(time.Second, func() bool { return c.subject.history.delivered.Height > height })
	}
	isRecording = false
	c.checkPosition(blockCount)
	addLoss(0)
	return losses
}

// restartCluster gives each voter whose store is corrupt an empty disk, and returns their number.
func (loss powerLoss) restartCluster(t *testing.T) (_ *testCluster, corruptCount int) {
	c := startCluster(t)
	var stores [4]kv.Store
	var isCorrupt [4]bool
	for index, disk := range loss.disks {
		var err error
		if stores[index], err = disk.openStore(t, func(errorfs.Op) {}); errors.Is(err, kv.ErrCorrupt) {
			isCorrupt[index], corruptCount = true, corruptCount+1
			stores[index], err = newCrashableDisk().openStore(t, func(errorfs.Op) {})
		}
		require.NoError(t, err)
	}
	c.restartOnStores(stores)
	for index, o := range c.orderers {
		if isCorrupt[index] {
			continue
		}
		record := &wire.VotingRecord{}
		require.Value(o.findLog(privateName).store.readOptional(keyVotingRecord, record))
		if record.VotedHeight < loss.notarizeHeights[index] || record.Notarization.GetHeight() < loss.finalizeHeights[index] {
			t.Errorf("%s voted to notarize block %d and to finalize block %d, but its record has the heights %d and %d",
				o.self, loss.notarizeHeights[index], loss.finalizeHeights[index], record.VotedHeight, record.Notarization.GetHeight())
		}
	}
	return c, corruptCount
}

func (loss powerLoss) checkDeliveredBlocks(t *testing.T, c *testCluster) {
	c.RunFor(20 * time.Second)
	for _, o := range c.orderers {
		log := o.findLog(privateName)
		if wait := log.describeRecoveryWait(); wait != "" {
			t.Errorf("%s still waits for %s", o.self, wait)
		}
		for height, hash := range loss.deliveredHashes {
			if log.history.delivered.Height < height || log.history.getHeader(height).Hash != hash {
				t.Errorf("%s lacks the block that was delivered at height %d", o.self, height)
			}
		}
	}
}

func TestPowerLossOfAllVotersDuringEverySyncKeepsVotesAndBlocks(t *testing.T) {
	const blockCount = 2
	losses := recordPowerLosses(t, blockCount)
	if minCount := 2 * 3 * blockCount; len(losses) < minCount {
		t.Fatalf("the log tails had %d syncs, expected at least %d", len(losses), minCount)
	}
	for _, loss := range losses {
		t.Run("", func(t *testing.T) {
			c, corruptCount := loss.restartCluster(t)
			if corruptCount > 0 {
				t.Errorf("%d stores report corruption", corruptCount)
			}
			loss.checkDeliveredBlocks(t, c)
		})
	}
}

func TestDamagedFinalizeVoteAtTheEndOfTheLogIsNotTakenForTornWrite(t *testing.T) {
	const blockCount = 2
	losses := recordPowerLosses(t, blockCount)
	loss, index := losses[len(losses)-1], 0
	for loss.finalizeHeights[index] != blockCount {
		index++
	}
	file := require.Value(loss.disks[index].entries.OpenReadWrite(logTailPath, vfs.WriteCategoryUnspecified))
	content := require.Value(io.ReadAll(file))
	content[loss.finalizeOffsets[index]+100] ^= 1
	require.Value(file.WriteAt(content, 0))
	require.NoError(t, file.Close())
	c, corruptCount := loss.restartCluster(t)
	if corruptCount != 1 {
		t.Errorf("%d stores report corruption, expected 1", corruptCount)
	}
	loss.checkDeliveredBlocks(t, c)
}
