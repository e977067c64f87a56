package daemon_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/damagetest"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/storage/votelog"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// writeColdData fills a table of Pebble, or the indexed part of a value log, with several scrub steps of values.
func (n testNode) writeColdData(isInValueLog bool) {
	nodeConfig := require.Value(config.LoadNodeConfig(n.getPath("config.json")))
	collection := uint64(require.Value(ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())).Collections[0].ID)
	options := pebblekv.RecordOptions()
	options.MemTableBytes = 64 << 20
	backend := require.Value(pebblekv.Open(n.getPath("data"), options))
	store := records.NewStoreWithLimits(backend, records.Limits{MemtableBytes: 384 << 10})
	var entries kv.Batch
	for position := uint64(1); position <= 6; position++ {
		write := &wire.RecordWrite{Key: []byte{0xf0, byte(position / 3)}, Position: position, Data: make([]byte, 512<<10)}
		if isInValueLog {
			requireNoError(n.t, store.Update(collection, func(batch *records.Batch) { batch.PutWrites(position, []*wire.RecordWrite{write}) }))
		} else {
			entries.Set(write.Key, position, write.Data)
		}
	}
	for store.NeedsMaintenance() {
		requireNoError(n.t, store.Maintain())
	}
	requireNoError(n.t, errors.Join(backend.Apply(&entries), backend.Close()))
	// A start moves the write-ahead log into tables.
	requireNoError(n.t, require.Value(pebblekv.Open(n.getPath("data"), options)).Close())
}

func TestScrubFindsDamageThatNothingReads(t *testing.T) {
	for pattern, id := range map[string]ledger.NodeID{"*.sst": maker.Orderer(0), "values-*": maker.Executor(0)} {
		n := provisionNode(t, id)
		n.writeColdData(id.Role() == ledger.RoleExecutor)
		requireNoError(t, damagetest.NewBitFlip(90).Apply(require.Value(filepath.Glob(n.getPath("data/" + pattern)))[0]))
		isQuarantined := func() bool { return len(require.Value(filepath.Glob(n.getPath("data.corrupt-*")))) > 0 }
		if n.stopProcess(n.startProcess(largeDatabase)); isQuarantined() {
			t.Fatalf("the damage to %s was found without a scrub", pattern)
		}
		process := n.startProcess(immediateScrub)
		transporttest.WaitUntil(t, "the store is quarantined", isQuarantined)
		n.stopProcess(process)
	}
}

func TestNodeFindsDamagedDatabaseFileBeforeItAnswers(t *testing.T) {
	for _, c := range []struct {
		pattern, fault string
		damage         damagetest.Damage
	}{
		{"*.blob", largeDatabase, damagetest.Deletion},
		{"*.blob", largeDatabase, damagetest.NewTruncation(30)},
		{"*.blob", noFault, damagetest.NewBitFlip(30)},
		{"*.sst", noFault, damagetest.NewBitFlip(30)},
	} {
		t.Run(c.pattern[2:]+"_"+c.damage.Name, func(t *testing.T) {
			n := provisionNode(t, maker.Orderer(0))
			store := require.Value(pebblekv.Open(n.getPath("data"), pebblekv.LogOptions()))
			// The small values fill several blocks of a table, and the large ones go to a blob file.
			var entries kv.Batch
			for version := range uint64(512) {
				entries.Set([]byte{0xf0}, version, make([]byte, 400+version%2*400))
			}
			requireNoError(t, errors.Join(store.Apply(&entries), store.Close()))
			// A start moves the write-ahead log into tables.
			requireNoError(t, require.Value(pebblekv.Open(n.getPath("data"), pebblekv.LogOptions())).Close())
			requireNoError(t, c.damage.Apply(require.Value(filepath.Glob(n.getPath("data/" + c.pattern)))[0]))
			process := n.startProcess(c.fault)
			n.expectQuarantineCount(1)
			n.stopProcess(process)
		})
	}
}

// An executor deletes each salvaged segment once it has fetched its blocks, which frees no space while another link exists.
func TestCopyOfCorruptStoreKeepsNoSpaceOfSalvage(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	listPaths := func(pattern string) []string { return require.Value(filepath.Glob(n.getPath(pattern))) }
	n.writeColdData(true)
	segmentPath := listPaths("data/values-*")[0]
	requireNoError(t, damagetest.NewBitFlip(90).Apply(segmentPath))
	// The open file keeps a new one from getting its inode number.
	file := require.Value(os.Open(segmentPath))
	defer func() { requireNoError(t, file.Close()) }()
	segment := require.Value(file.Stat())
	hasLink := func(pattern string) bool {
		return slices.ContainsFunc(listPaths(pattern), func(path string) bool {
			info, err := os.Stat(path)
			return err == nil && os.SameFile(segment, info)
		})
	}
	process := n.startProcess(scrubOnFullDisk)
	transporttest.WaitUntil(t, "the copy of the store has no link to the segment", func() bool {
		return len(listPaths("data.corrupt-*")) > 0 && !hasLink("data/values-*") && !hasLink("data.corrupt-*/values-*")
	})
	n.stopProcess(process)
}

// quarantineOrderer deletes the store's manifest, and runs the orderer until it has replaced that store.
func (n testNode) quarantineOrderer(fault string) {
	requireNoError(n.t, os.Remove(require.Value(filepath.Glob(n.getPath("data/marker.manifest.*")))[0]))
	n.stopProcess(n.startProcess(fault))
	n.expectQuarantineCount(1)
}

// The orderer fetches its whole log again, for which a full disk has room only in the old segments.
func TestOrdererOnFullDiskSharesSegmentsWithKeptStore(t *testing.T) {
	const segmentName = "batches-00000001.cordon"
	body := make([]byte, 1<<20)
	segment := append(files.AppendFrame(nil, body), "torn tail"...)
	for fault, expectsReuse := range map[string]bool{noFault: false, scrubOnFullDisk: true} {
		n := provisionNode(t, maker.Orderer(0))
		n.writeMarker()
		requireNoError(t, os.WriteFile(n.getPath("data/"+segmentName), segment, 0o600))
		n.quarantineOrderer(fault)
		keptPath := filepath.Join(require.Value(filepath.Glob(n.getPath("data.corrupt-*")))[0], segmentName)
		if !slices.Equal(require.Value(os.ReadFile(keptPath)), segment) {
			t.Errorf("fault %q: the kept segment has changed", fault)
		}
		adopted, err := os.Stat(n.getPath("data/" + segmentName))
		isShared := err == nil && os.SameFile(adopted, require.Value(os.Stat(keptPath)))

		store := require.Value(pebblekv.Open(n.getPath("data"), pebblekv.LogOptions()))
		var script simnet.Script
		simnet.New(1, ledger.Parameters{ShardCount: 1}).AddHost(maker.Orderer(0), script.Build)
		log := require.Value(votelog.Open(script.Env, store))
		newSegment := log.AppendBody([]byte("new")).Segment
		if isReused := log.AppendBody(body).Segment != newSegment; isShared != expectsReuse || isReused != expectsReuse {
			t.Errorf("fault %q: isShared is %t and isReused is %t, expected %t", fault, isShared, isReused, expectsReuse)
		}
		requireNoError(t, store.Close())
	}
}

// TestRepairFitsOnFullDisk in test/disk shows that the released space suffices.
func TestEveryQuarantineReleasesRepairReserve(t *testing.T) {
	for _, fault := range []string{corruptReadFault, corruptCompactionFault} {
		n := provisionNode(t, maker.Orderer(0))
		n.writeMarker()
		requireNoError(t, files.NewDiskDirectory(n.getPath("data")).GetReserve("repair").Resize(1<<20))
		n.stopProcess(n.startProcess(fault))
		n.expectQuarantineCount(1)
		if paths := require.Value(filepath.Glob(n.getPath("data*/*.reserve"))); len(paths) > 0 {
			t.Errorf("fault %q: %v keep space from the recovery", fault, paths)
		}
	}
}

// The repair of an index leaves no salvage, and writes the whole index again.
func TestCopyOfCorruptStoreKeepsNoSpaceOfIndex(t *testing.T) {
	n := provisionNode(t, maker.Executor(0))
	listPaths := func(pattern string) []string { return require.Value(filepath.Glob(n.getPath(pattern))) }
	n.writeColdData(true)
	requireNoError(t, damagetest.NewTruncation(50).Apply(listPaths("data/index-*")[0]))
	n.stopProcess(n.startProcess(scrubOnFullDisk))
	n.expectQuarantineCount(1)
	if paths := listPaths("data.corrupt-*/index-*"); len(paths) > 0 {
		t.Errorf("%v keep space from the new index", paths)
	}
}

func TestNodeStopsInsteadOfKeepingNinthCorruptStore(t *testing.T) {
	n := provisionNode(t, maker.Orderer(0))
	n.writeMarker()
	for index := range 8 {
		requireNoError(t, os.Mkdir(n.getPath(fmt.Sprint("data.corrupt-", index)), 0o700))
	}
	// The second failure shows that the first kept the store.
	for range 2 {
		n.expectFailure(corruptReadFault, "8 corrupt stores")
	}
}

func TestOrdererKeepsItsRecordsAfterLossOfSegment(t *testing.T) {
	n := provisionNode(t, maker.Orderer(0))
	n.writeMarker()
	store := require.Value(pebblekv.Open(n.getPath("data"), pebblekv.LogOptions()))
	var batch kv.Batch
	batch.Set([]byte{'s'}, 1, []byte{100}) // Segment 1 had 100 synced bytes.
	requireNoError(t, errors.Join(store.Apply(&batch), store.Close()))
	n.stopProcess(n.startProcess(noFault))
	n.expectQuarantineCount(1)
	n.expectMarker("data", true)
}
