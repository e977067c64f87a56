package records

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/kvtest"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/snapshot"
	"pinegate.example/cordon/internal/wire"
)

// A recovery installs the first snapshot, fetches some of its history, installs the second one and fetches the rest.
const firstSnapshotHeight, secondSnapshotHeight, recoveredHeight = 20, 32, 36

// recoveryFixture is a peer with the whole history.
type recoveryFixture struct {
	t         *testing.T
	random    *rand.Rand
	model     model
	snapshots []servedSnapshot
	// lastRoot is that of the snapshot at recoveredHeight.
	lastRoot []byte
	// The reads of positions in a gap that were answered, and those that were refused.
	answeredCount, refusedCount int
}

func newRecoveryFixture(t *testing.T, seed uint64) *recoveryFixture {
	peer := newStoreWithBlocks(t, memorykv.New(), DefaultLimits(), recoveredHeight)
	f := &recoveryFixture{t: t, random: rand.New(rand.NewPCG(seed, 3)), model: buildModel(listBatchesThrough(recoveredHeight))}
	for _, height := range []uint64{firstSnapshotHeight, secondSnapshotHeight} {
		f.snapshots = append(f.snapshots, serveSnapshot(t, peer, describeSnapshot(height)))
	}
	f.lastRoot = buildSnapshot(t, peer, describeSnapshot(recoveredHeight), nil).Root
	return f
}

// fetchHistory stores up to blockCount blocks of the gap.
func (f *recoveryFixture) fetchHistory(store *Store, blockCount int) {
	for gap := store.GetHistoryGap(testCollection); gap != nil && blockCount > 0; gap = store.GetHistoryGap(testCollection) {
		missing := gap.MissingRanges[f.random.IntN(len(gap.MissingRanges))]
		height := missing.Last.Height
		for ; height > missing.Base.Height && height+3 > missing.Last.Height; height, blockCount = height-1, blockCount-1 {
			require.NoError(f.t, modelBatch{height: height}.writeBatch(store, countStoredBatches(f.t, store)))
		}
		remaining := &wire.BlockRange{Base: missing.Base, Last: getBlockEnd(height)}
		require.NoError(f.t, cmp.Or(store.Maintain(), store.ShrinkHistoryGap(testCollection, remaining)))
	}
}

// catchUp continues from any state that a crash can leave, and ends with a gap if it installs a snapshot.
func (f *recoveryFixture) catchUp(store *Store) {
	for _, served := range f.snapshots {
		height := uint64(countStoredBatches(f.t, store))
		if height >= served.Height {
			continue
		}
		if store.GetHistoryGap(testCollection).GetSnapshot().GetHeight() < served.Height {
			served.installInto(f.t, store, getBlockEnd(height))
		}
		require.NoError(f.t, modelBatch{height: served.Height + 1}.writeBatch(store, int(served.Height)+1))
		f.fetchHistory(store, 6)
	}
	executeThrough(f.t, store, recoveredHeight)
}

func (f *recoveryFixture) finishRecovery(store *Store) {
	f.t.Helper()
	f.catchUp(store)
	f.checkReads(store, 200)
	if !bytes.Equal(serveSnapshot(f.t, store, describeSnapshot(recoveredHeight)).Root, f.lastRoot) {
		f.t.Fatal("the next snapshot differs from the peer's")
	}
	f.fetchHistory(store, recoveredHeight)
	serveSnapshot(f.t, store, describeSnapshot(recoveredHeight))
	require.NoError(f.t, cmp.Or(checkStore(store, listBatchesThrough(recoveredHeight), 0, f.random, 100), scrubAll(store)))
	require.NoError(f.t, store.RemoveReceivedSnapshots(testCollection, recoveredHeight))
	if names := require.Value(store.backend.GetFiles().List(kindSnapshot)); len(names) > 0 {
		f.t.Fatalf("the files %v remain", names)
	}
}

// checkSkipKey compares the count of older versions, as a scan at the target's position gets it.
func (m model) checkSkipKey(store *Store, target *wire.RecordWrite) (mismatch error) {
	end := append(bytes.Clone(target.Key), 0)
	err := store.IterateVersions(testCollection, NamespaceUser, target.Key, end, func(v *VersionIterator) {
		if v.Seek(target.Key, target.Position) {
			versions := m.listFrom(&wire.RecordWrite{Key: target.Key, Position: target.Position}, end)
			if count, _ := v.SkipKey(snapshot.MaxOmittedCount); count != min(len(versions)-1, snapshot.MaxOmittedCount) {
				mismatch = fmt.Errorf("%q has %d older versions at position %d, expected %d", target.Key, count, target.Position, len(versions)-1)
			}
		}
	})
	return cmp.Or(err, mismatch)
}

// checkReads requires that each read of a reached position is correct, or is refused because of the gap.
func (f *recoveryFixture) checkReads(store *Store, sampleCount int) {
	f.t.Helper()
	height := uint64(countStoredBatches(f.t, store))
	gap := store.GetHistoryGap(testCollection)
	checkRead := func(err error, mayBeRefused bool) {
		f.t.Helper()
		if mayBeRefused && errors.Is(err, ErrHistoryMissing) {
			f.refusedCount++
			return
		}
		if require.NoError(f.t, err); mayBeRefused {
			f.answeredCount++
		}
	}
	for range sampleCount {
		version := f.model[f.random.IntN(len(f.model))]
		target := &wire.RecordWrite{Namespace: version.Namespace, Key: version.Key, Position: f.random.Uint64N(getBlockEnd(height).Position + 1)}
		isInGap := target.Position > gap.GetBase().GetPosition() && target.Position < gap.GetSnapshot().GetPosition()
		checkRead(f.model.checkGet(store, target), isInGap)
		checkRead(f.model.checkSkipKey(store, target), isInGap)
		checkRead(f.model.checkMoves(store, nil, target, append(bytes.Clone(target.Key), 0), 1+f.random.IntN(8)), gap != nil)
		if blockHeight := target.Position / positionsPerBlock; blockHeight > 0 {
			isMissing := blockHeight > gap.GetBase().GetHeight() && blockHeight <= gap.GetLast().GetHeight()
			checkRead(modelBatch{height: blockHeight}.checkBatch(store, 0), isMissing)
			vector, err := store.GetDependencyVector(testCollection, target.Position)
			if checkRead(err, isMissing); err == nil && !slices.Contains(vector.DependencyPositions, blockHeight) {
				f.t.Fatalf("the dependency vector of block %d is %v", blockHeight, vector)
			}
		}
	}
}

func TestRecoveryFromSnapshotWithPowerLossAtEveryStep(t *testing.T) {
	require.SkipIfShort(t)
	for _, baseHeight := range []uint64{0, 7} {
		t.Run(fmt.Sprint(baseHeight), func(t *testing.T) {
			t.Parallel()
			f, disk := newRecoveryFixture(t, baseHeight), memorykv.New()
			newStoreWithBlocks(t, disk, tinyLimits, baseHeight)
			f.finishRecovery(NewStoreWithLimits(&kvtest.ObservedStore{Store: disk, BeforeWrite: func() {
				clone := disk.Clone()
				clone.Crash(f.random.IntN(clone.CountUnsyncedBatches() + 1))
				restarted := NewStoreWithLimits(clone, tinyLimits)
				if f.checkReads(restarted, 20); f.random.IntN(32) == 0 {
					f.finishRecovery(restarted)
				}
			}}, tinyLimits))
			if f.answeredCount == 0 || f.refusedCount == 0 {
				t.Errorf("%d reads of a gap were answered and %d refused, expected some of each", f.answeredCount, f.refusedCount)
			}
		})
	}
}

func TestBlocksAndSummariesInHistoryGapAreRefused(t *testing.T) {
	f, store := newRecoveryFixture(t, 1), newStoreWithBlocks(t, memorykv.New(), tinyLimits, 0)
	f.catchUp(store)
	_, _, blockError := store.GetBlock(testCollection, 1)
	_, _, releaseError := store.GetReleaseHeight(testCollection, 10)
	if !errors.Is(blockError, ErrHistoryMissing) || !errors.Is(releaseError, ErrHistoryMissing) {
		t.Errorf("the first block gave %v and its release %v, expected %v", blockError, releaseError, ErrHistoryMissing)
	}
	lastMissing := store.GetHistoryGap(testCollection).Last.Position
	for position, expected := range map[uint64]error{lastMissing: ErrHistoryMissing, lastMissing + 1: nil} {
		err := store.IterateVersions(testCollection, NamespaceSummary, nil, nil, func(v *VersionIterator) {
			v.Seek(encodeNumber(position), kv.LatestVersion)
		})
		if !errors.Is(err, expected) {
			t.Errorf("the seek of position %d gave %v, expected %v", position, err, expected)
		}
	}
}

func TestDamageDuringAndAfterRecoveryFromSnapshotIsRepaired(t *testing.T) {
	require.SkipIfShort(t)
	for name, historyBlockCount := range map[string]int{"during": 6, "after": recoveredHeight} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, entries, original := newRecoveryFixture(t, 1), memorykv.New(), t.TempDir()
			store := newStoreWithBlocks(t, filesOnDisk{entries, original}, tinyLimits, 10)
			f.catchUp(store)
			f.fetchHistory(store, historyBlockCount)
			finishMaintenance(t, store)
			require.NoError(t, store.Sync(testCollection))
			var kinds []string
			for _, name := range require.Value(damagetest.ListFiles(original)) {
				backend := filesOnDisk{entries.Clone(), t.TempDir()}
				require.NoError(t, os.CopyFS(backend.path, os.DirFS(original)))
				require.NoError(t, damagetest.NewBitFlip(50).Apply(filepath.Join(backend.path, name)))
				store = NewStoreWithLimits(backend, tinyLimits)
				file, found := FindDamagedFile(cmp.Or(store.Sync(testCollection), scrubAll(store)))
				if !found {
					t.Fatalf("the damage to %s was not located", name)
				}
				if kinds = append(kinds, file.kind); file.kind == kindValues || file.kind == kindSnapshot {
					require.NoError(t, file.Discard(backend))
					f.finishRecovery(NewStore(backend))
				}
			}
			if slices.Contains(kinds, kindSnapshot) != (name == "during") {
				t.Errorf("the damaged files are of the kinds %v", kinds)
			}
		})
	}
}

func TestPowerLossDuringRepairNeverHidesMissingHistory(t *testing.T) {
	f, disk := newRecoveryFixture(t, 1), memorykv.New()
	store := newStoreWithBlocks(t, disk, tinyLimits, 10)
	f.finishRecovery(store)
	segments := store.findCollection(testCollection).log.listSegments()
	damaged := DamagedFile{kindValues, testCollection, uint64(segments[len(segments)-1].start)}
	require.NoError(t, damaged.Discard(&kvtest.ObservedStore{Store: disk, BeforeWrite: func() {
		clone := disk.Clone()
		clone.Crash(0)
		if file, found := FindDamagedFile(NewStore(clone).Sync(testCollection)); found {
			require.NoError(t, file.Discard(clone))
		}
		f.finishRecovery(NewStore(clone))
	}}))
	f.finishRecovery(NewStore(disk))
}
