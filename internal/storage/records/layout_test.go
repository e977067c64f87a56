package records

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/wire"
)

// In these tests, block n has the only position n and the log time n seconds.
const (
	layoutKeyCount, layoutBlockCount = 24, 900
	// layoutJoinHeight is the position of every record of an export.
	layoutJoinHeight = 5
)

func formatLayoutKey(index int) []byte { return fmt.Appendf(nil, "%0*d", OutcomeKeyBytes, index) }

// drawExpiringData returns inline data or the target of a pointer, which a base does not reduce.
func drawExpiringData(random *rand.Rand, nowSeconds uint64) []byte {
	expirySeconds := nowSeconds + random.Uint64N([]uint64{5, 5, 60, 600}[random.IntN(4)])
	return append(AppendExpiry(nil, expirySeconds), bytes.Repeat([]byte{0xff}, 1+random.IntN(2)*maxInlineBytes)...)
}

// layoutComparison changes the layout of subject at random. reference has the same blocks in one memtable.
type layoutComparison struct {
	t                  *testing.T
	random             *rand.Rand
	backend            *memorykv.Store
	subject, reference *Store
	isJoined           bool
	blocks             [layoutBlockCount + 1][]*wire.RecordWrite
	// subject has executed through height, and keeps the export at exportHeight.
	height, exportHeight uint64
}

func newLayoutComparison(t *testing.T, seed uint64) *layoutComparison {
	c := &layoutComparison{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), backend: memorykv.New(), reference: NewStore(memorykv.New()),
		isJoined: seed%2 == 0, height: layoutJoinHeight, exportHeight: layoutJoinHeight,
	}
	var genesis []GenesisRecord
	for index := 0; c.isJoined && index < layoutKeyCount; index++ {
		genesis = append(genesis, GenesisRecord{NamespaceExpiring, formatLayoutKey(index), drawExpiringData(c.random, 300), layoutJoinHeight})
	}
	require.Value(c.reference.InstallGenesisRecords(testCollection, genesis))
	require.Value(NewStore(c.backend).InstallGenesisRecords(testCollection, genesis))
	for height := c.height + 1; height <= layoutBlockCount; height++ {
		c.blocks[height] = []*wire.RecordWrite{{Key: encodeNumber(height % 64), Position: height, Data: []byte("filler")}}
		if c.random.IntN(4) == 0 {
			c.blocks[height] = append(c.blocks[height], &wire.RecordWrite{
				Namespace: uint32(NamespaceExpiring), Key: formatLayoutKey(c.random.IntN(layoutKeyCount)), Position: height, Data: drawExpiringData(c.random, height),
			})
		}
		putWrites(t, c.reference, testCollection, height, c.blocks[height]...)
	}
	c.openSubject()
	return c
}

func (c *layoutComparison) openSubject() {
	c.subject = NewStoreWithLimits(c.backend, tinyLimits)
	require.NoError(c.t, c.subject.Sync(testCollection))
	if c.isJoined {
		require.NoError(c.t, errors.Join(c.subject.UseDeletionDigests(testCollection), c.reference.UseDeletionDigests(testCollection)))
	}
}

func (c *layoutComparison) storeBlock(height uint64) {
	putWrites(c.t, c.subject, testCollection, height, c.blocks[height]...)
	for range c.random.IntN(6) {
		require.NoError(c.t, c.subject.Maintain())
	}
}

func (c *layoutComparison) executeThrough(height uint64) {
	for c.height < height {
		c.height++
		c.storeBlock(c.height)
	}
}

// describeState returns a base if originHeight is not zero.
func describeState(height, originHeight uint64) *wire.Snapshot {
	described := &wire.Snapshot{Height: height, Position: height, LogSeconds: max(height, originHeight), ChunkCost: 512}
	if originHeight != 0 {
		described.Base = &wire.BaseOrigin{Height: originHeight, Position: originHeight}
	}
	return described
}

func (c *layoutComparison) fetchSnapshot(described *wire.Snapshot) {
	require.NoError(c.t, c.reference.DropSnapshotsBefore(testCollection, math.MaxUint64))
	// A base ends the gap, so its transfer stores the missing blocks after it.
	for _, missing := range slices.Backward(c.subject.GetHistoryGap(testCollection).GetMissingRanges()) {
		for height := missing.Last.Height; height > max(missing.Base.Height, described.Height); height-- {
			c.storeBlock(height)
		}
	}
	serveSnapshot(c.t, c.reference, described).installInto(c.t, c.subject, &wire.ChainPoint{Height: c.height, Position: c.height})
	c.height = max(c.height, described.Height)
	c.executeThrough(described.LogSeconds)
	c.exportHeight = c.height
}

// fetchHistory stores the newest missing blocks.
func (c *layoutComparison) fetchHistory(gap *wire.HistoryGap) {
	missing := gap.MissingRanges[len(gap.MissingRanges)-1]
	height := missing.Last.Height
	for count := c.random.IntN(60); count > 0 && height > missing.Base.Height; count, height = count-1, height-1 {
		c.storeBlock(height)
	}
	remaining := &wire.BlockRange{Base: missing.Base, Last: &wire.ChainPoint{Height: height, Position: height}}
	require.NoError(c.t, c.subject.ShrinkHistoryGap(testCollection, remaining))
}

func (c *layoutComparison) changeLayout() {
	gap, baseHeight := c.subject.GetHistoryGap(testCollection), c.subject.GetBase(testCollection).GetHeight()
	laterHeight := c.height + 1 + c.random.Uint64N(80)
	switch action := c.random.IntN(16); {
	case action < 3 && baseHeight == 0:
		c.fetchSnapshot(describeState(laterHeight, 0))
	case action == 3 && c.height > 300:
		// The base may precede or follow the stored blocks.
		c.fetchSnapshot(describeState(max(laterHeight-1-c.random.Uint64N(80), baseHeight+1), laterHeight+1))
	case action == 4:
		c.openSubject()
	case action == 5:
		c.exportHeight = c.height
	case action < 11 && gap != nil:
		c.fetchHistory(gap)
	default:
		require.NoError(c.t, c.subject.SetExpiryHorizon(testCollection, c.height, describeState(c.exportHeight, 0)))
		c.executeThrough(c.height + c.random.Uint64N(30))
	}
}

// compareResults requires equal results of read, unless the subject waits for history that it will fetch.
func (c *layoutComparison) compareResults(name string, read func(*Store) (string, error)) {
	actual, err := read(c.subject)
	if errors.Is(err, ErrHistoryMissing) && c.isJoined && c.subject.GetHistoryGap(testCollection) != nil {
		return
	}
	if expected := require.Value(read(c.reference)); err != nil || actual != expected {
		c.t.Fatalf("at block %d, %s is %q with the error %v, expected %q", c.height, name, actual, err, expected)
	}
}

func (c *layoutComparison) compareSnapshots(described *wire.Snapshot) {
	c.compareResults("the root of a snapshot", func(store *Store) (string, error) {
		require.NoError(c.t, store.DropSnapshotsBefore(testCollection, math.MaxUint64))
		builder, err := store.NewSnapshotBuilder(testCollection, described)
		var computed *wire.Snapshot
		for err == nil && computed == nil {
			computed, err = builder.RunStep()
		}
		return hex.EncodeToString(computed.GetRoot()), err
	})
}

func (c *layoutComparison) compareStores() {
	for index := range layoutKeyCount {
		c.compareResults("a record", func(store *Store) (string, error) {
			value, err := store.GetRecord(testCollection, NamespaceExpiring, formatLayoutKey(index), c.height)
			if IsExpired(value.Data, c.height) {
				value = Value{}
			}
			return fmt.Sprint(value), err
		})
	}
	c.compareSnapshots(describeState(c.height, c.height))
	if c.subject.GetBase(testCollection) == nil {
		c.compareSnapshots(describeState(c.height, 0))
	}
	if c.subject.GetHistoryGap(testCollection) != nil {
		return // An export needs the whole history.
	}
	c.compareResults("the export", func(store *Store) (exported string, err error) {
		err = store.ExportRecords(testCollection, c.exportHeight, func(record GenesisRecord) error {
			if record.Namespace == NamespaceExpiring && !IsExpired(record.Value, c.exportHeight) {
				exported += fmt.Sprintf("%s@%d ", record.Key, record.Position)
			}
			return nil
		})
		return exported, err
	})
}

func TestResultsDoNotDependOnTheLayoutOfTheStore(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			for c := newLayoutComparison(t, seed); c.height < layoutBlockCount-100; {
				c.changeLayout()
				c.compareStores()
			}
		})
	}
}

// mergeAsEarlierRelease replaces the newest run by one without its expired entries, as version 0.3.0 writes it.
func mergeAsEarlierRelease(t *testing.T, store *Store, horizonSeconds uint64) {
	c := store.findCollection(testCollection)
	b := c.newMerge(c.view.Load().runs[:1])
	b.result.HidesReplacedVersions, b.result.Level, b.result.ExpiryHorizon = false, b.mergedRuns[0].Level, horizonSeconds
	for entry := b.next; entry != nil; entry = b.source.Next() {
		if expirySeconds, found := findExpiry(entry); !found || expirySeconds >= horizonSeconds {
			require.NoError(t, b.writeEntry(entry))
		}
	}
	require.NoError(t, errors.Join(b.finishTable(), b.installRun()))
}

// The second round is a return to the earlier release, and another upgrade.
func TestIndexThatAnEarlierReleaseMergedIsBuiltAgainOnce(t *testing.T) {
	const horizonSeconds = 50
	backend := memorykv.New()
	store := NewStore(backend)
	for round := range 2 {
		key, position := formatLayoutKey(round), uint64(2*round+2)
		for offset, expirySeconds := range []uint64{horizonSeconds + 1, horizonSeconds - 1} {
			write := &wire.RecordWrite{Namespace: uint32(NamespaceExpiring), Key: key, Position: position - 1 + uint64(offset), Data: AppendExpiry(nil, expirySeconds)}
			putWrites(t, store, testCollection, write.Position, write)
		}
		store.findCollection(testCollection).freezeMemtable()
		finishMaintenance(t, store)
		mergeAsEarlierRelease(t, store, horizonSeconds)
		if value := require.Value(store.GetRecord(testCollection, NamespaceExpiring, key, position)); value.Position != position-1 {
			t.Fatalf("the earlier release's index has the version at position %d, expected the replaced one", value.Position)
		}
		store = NewStore(backend)
		if value := require.Value(store.GetRecord(testCollection, NamespaceExpiring, key, position)); value.Position != position {
			t.Errorf("after upgrade %d the index has the version at position %d, expected %d", round+1, value.Position, position)
		}
	}
	require.NoError(t, store.SetExpiryHorizon(testCollection, 2*horizonSeconds))
	store.findCollection(testCollection).freezeMemtable()
	finishMaintenance(t, store)
	require.ErrorIs(t, store.CheckExpiryHorizon(testCollection, 0), ErrBeforeExpiryHorizon)
	if require.Value(store.NeedsIndexRebuild(testCollection)) {
		t.Error("an index from which this release has dropped records needs to be built again")
	}
}
