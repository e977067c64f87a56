package votelog_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/votelog"
)

var testKey = []byte{'t'}

func openLog(seed uint64, store kv.Store) (*votelog.Log, *simnet.Network) {
	network := simnet.New(seed, ledger.Parameters{ShardCount: 1})
	var script simnet.Script
	network.AddHost(ledger.ClusterID{Company: 1}.Orderer(0), script.Build)
	return require.Value(votelog.Open(script.Env, store)), network
}

// After every step, a power loss must keep a prefix of the records that includes the synced ones, each with its body.
func TestPowerLossKeepsPrefixOfRecordsWithTheirBodies(t *testing.T) {
	for _, maxBodyBytes := range []int{100, 20 << 10, 200 << 10} {
		t.Run(fmt.Sprint(maxBodyBytes), func(t *testing.T) { checkPowerLosses(t, maxBodyBytes) })
	}
}

func checkPowerLosses(t *testing.T, maxBodyBytes int) {
	t.Helper()
	store := memorykv.New()
	log, network := openLog(1, store)
	random, syncedCount := network.GetRandom(), 0
	var locations []batchlog.Location
	for version := range 60 {
		locations = append(locations, log.AppendBody(bytes.Repeat([]byte{byte(version)}, 1+random.IntN(maxBodyBytes))))
		log.SetRecord(testKey, uint64(version), []byte{1})
		if random.IntN(5) == 0 {
			log.AwaitSync(log.CountWrites(), func() { syncedCount = version + 1 })
		}
		network.RunFor(network.MaxJobDelay / 3)

		crashed := store.Clone()
		crashed.Crash(random.IntN(crashed.CountUnsyncedBatches() + 1))
		recovered, _ := openLog(2, crashed)
		keptCount := 0
		for index, location := range locations {
			_, found, err := recovered.GetRecord(testKey, uint64(index))
			require.NoError(t, err)
			if !found {
				continue
			}
			if body, err := recovered.ReadBody(location); err != nil || body[0] != byte(index) || index != keptCount {
				t.Fatalf("record %d follows %d records, and reading its body gives the error %v", index, keptCount, err)
			}
			keptCount++
		}
		if keptCount < syncedCount {
			t.Fatalf("%d records were kept, expected at least %d", keptCount, syncedCount)
		}
	}
	if syncedCount == 0 {
		t.Error("no sync finished")
	}
}

func TestSmallBodiesSurviveRestartsAndLeaveFewCopies(t *testing.T) {
	const runCount, maxBytesPerRun = 4, 256 << 10
	store, bodies := memorykv.New(), map[batchlog.Location][]byte{}
	for run, bodyCount := range [runCount]int{1, 700, 3, 0} {
		log, network := openLog(uint64(run), store)
		for location, expected := range bodies {
			direct, deferred := require.Value(log.ReadBody(location)), require.Value(log.PrepareRead(location)())
			if !bytes.Equal(direct, expected) || !bytes.Equal(deferred, expected) {
				t.Fatalf("run %d reads another body at %+v", run, location)
			}
		}
		for index := range bodyCount {
			body := bytes.Repeat(fmt.Append(nil, run, index), 1000)
			bodies[log.AppendBody(body)] = body
			log.SetRecord(testKey, 0, nil)
			log.AwaitSync(log.CountWrites(), func() {})
			network.RunFor(time.Second)
		}
		store.Crash(0)
	}
	storedBytes := 0
	require.NoError(t, store.Scan(nil, nil, func(entry kv.Entry) bool {
		storedBytes += len(entry.Value)
		return true
	}))
	if len(bodies) != 704 || storedBytes < 1000 || storedBytes > runCount*maxBytesPerRun {
		t.Errorf("%d locations are distinct, and the store holds %d bytes", len(bodies), storedBytes)
	}
}

func TestReadSeesEveryEarlierWrite(t *testing.T) {
	log, network := openLog(1, memorykv.New())
	random := network.GetRandom()
	var expected [4][]byte
	for step := range 2000 {
		version := random.Uint64N(uint64(len(expected)))
		switch random.IntN(4) {
		case 0:
			expected[version] = fmt.Append(nil, step)
			log.SetRecord(testKey, version, expected[version])
		case 1:
			expected[version] = nil
			log.DeleteRecord(testKey, version)
		case 2:
			log.AwaitSync(log.CountWrites(), func() {})
		default:
			network.RunFor(network.MaxJobDelay / 4)
		}
		actual, found, err := log.GetRecord(testKey, version)
		if err != nil || found != (expected[version] != nil) || found && !bytes.Equal(actual, expected[version]) {
			t.Fatalf("step %d: version %d is %q (found %v, error %v), expected %q", step, version, actual, found, err, expected[version])
		}
	}
}

func TestFailedSyncStopsTheNodeAndConfirmsNothing(t *testing.T) {
	store := memorykv.New()
	log, network := openLog(1, store)
	store.SetSyncError(errors.New("injected sync error"))
	log.SetRecord(testKey, 0, []byte{1})
	log.AwaitSync(log.CountWrites(), func() { t.Error("a failed sync was confirmed") })
	if network.RunFor(time.Second); network.CheckFailures() == nil {
		t.Error("the node did not stop")
	}
}

func TestScrubFindsDamagedBody(t *testing.T) {
	store := memorykv.New()
	for seed := range uint64(3) {
		log, network := openLog(seed, store)
		for range 5 {
			log.AppendBody(make([]byte, 100))
		}
		log.SetRecord(testKey, 0, nil)
		network.RunFor(time.Minute)
	}
	scrubAll := func() (err error) {
		for scrubber, isFinished := votelog.NewScrubber(store), false; err == nil && !isFinished; {
			isFinished, err = scrubber.VerifyNext(150)
		}
		return err
	}
	require.NoError(t, scrubAll())
	directory := store.GetFiles()
	last := require.Value(directory.Open(require.Value(directory.List(""))[2]))
	content := make([]byte, last.GetSize())
	require.NoError(t, last.ReadAt(content, 0))
	content[len(content)-1] ^= 1
	require.NoError(t, require.Value(directory.Create(last.GetName())).Append(content))
	if err := scrubAll(); !errors.Is(err, kv.ErrCorrupt) {
		t.Errorf("error is %v, expected ErrCorrupt", err)
	}
}

func TestWritesOfOneEventReachTheStoreTogether(t *testing.T) {
	store := memorykv.New()
	log, network := openLog(1, store)
	log.SetRecord(testKey, 1, make([]byte, 1<<20))
	log.SetRecord(testKey, 2, []byte{1})
	// The log syncs after a second, which resets the count.
	if network.RunFor(900 * time.Millisecond); store.CountUnsyncedBatches() != 1 {
		t.Errorf("the store got %d batches, expected 1", store.CountUnsyncedBatches())
	}
	if entry, _, err := store.Get(testKey, 2); err != nil || entry.Version != 2 {
		t.Errorf("the batch ends with version %d and error %v, expected version 2", entry.Version, err)
	}
}

func TestWaitersOfOneRoundShareOneSync(t *testing.T) {
	log, network := openLog(1, memorykv.New())
	var syncTimes []time.Time
	for version := range uint64(2) {
		log.SetRecord(testKey, version, nil)
		log.AwaitSync(log.CountWrites(), func() { syncTimes = append(syncTimes, network.Now()) })
	}
	if network.RunFor(time.Second); len(syncTimes) != 2 || !syncTimes[0].Equal(syncTimes[1]) {
		t.Errorf("the syncs ended at %v, expected twice the same time", syncTimes)
	}
}

func TestScheduledSyncIsNotPostponedByOtherWrites(t *testing.T) {
	store := memorykv.New()
	log, network := openLog(1, store)
	log.SetRecord(testKey, 0, nil)
	for version := range uint64(4) {
		log.SetRecord(testKey, version+1, nil)
		log.ScheduleSync()
		network.RunFor(15 * time.Millisecond)
	}
	store.Crash(0)
	if entry, _, err := store.Get(testKey, kv.LatestVersion); err != nil || entry.Version != 3 {
		t.Errorf("version %d is durable after 60 ms, with the error %v; expected 3", entry.Version, err)
	}
}

func TestDisabledCopiesKeepEveryBodyOutOfStore(t *testing.T) {
	store, body := memorykv.New(), []byte("a small body")
	log, network := openLog(1, store)
	log.DisableBodyCopies()
	for range 3 {
		log.AppendBody(body)
		log.SetRecord(testKey, 0, nil)
		log.AwaitSync(log.CountWrites(), func() {})
		network.RunFor(time.Second)
	}
	require.NoError(t, store.Scan(nil, nil, func(entry kv.Entry) bool {
		if bytes.Contains(entry.Value, body) {
			t.Errorf("version %d of a key holds the body", entry.Version)
		}
		return true
	}))
}
