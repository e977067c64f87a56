package fuzz

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

// The depths of the tiers of topology.
const (
	ordererDepth = iota
	firstRowDepth
	lastRowDepth
	executorDepth
)

// seedCount covers each faulty index with each index of the target.
const seedCount = 12

func fuzzMachine(f *testing.F, depth int, isInSeat bool) {
	require.SkipIfShort(f)
	for seed := range uint8(seedCount) {
		f.Add(seed, bytes.Repeat([]byte{seed + 1}, 8))
	}
	f.Fuzz(func(t *testing.T, seed uint8, script []byte) { newRun(t, seed, depth, isInSeat).runScript(script) })
}

func FuzzVoter(f *testing.F)          { fuzzMachine(f, ordererDepth, true) }
func FuzzFollower(f *testing.F)       { fuzzMachine(f, ordererDepth, false) }
func FuzzFirstRowFilter(f *testing.F) { fuzzMachine(f, firstRowDepth, true) }
func FuzzLastRowFilter(f *testing.F)  { fuzzMachine(f, lastRowDepth, true) }
func FuzzExecutor(f *testing.F)       { fuzzMachine(f, executorDepth, true) }

// FuzzStoredRecords restarts a node whose store has damaged records that pass the
// storage engine's checksums. The node may fail, but must not panic.
func FuzzStoredRecords(f *testing.F) {
	require.SkipIfShort(f)
	for seed := range uint8(seedCount) {
		f.Add(seed, uint64(seed))
	}
	f.Fuzz(func(t *testing.T, seed uint8, damageSeed uint64) {
		r := newRun(t, seed, []int{ordererDepth, executorDepth}[damageSeed%2], damageSeed/2%2 == 0)
		r.target.MakeByzantine(daemon.NewMachine)
		r.Start()
		r.StartLoad(50 * time.Millisecond)
		r.awaitPhase()
		r.target.Crash(sim.KillProcess)
		r.damageRecords(rand.New(rand.NewPCG(damageSeed, 0)))
		r.target.Restart()
		// A peer with an empty disk makes the target read its old records.
		tier := r.Parameters.ListTier(r.target.ID.Cluster(), r.Parameters.GetDepth(r.target.ID))
		peer := r.GetNode(tier[(r.target.ID.Index()+len(tier)-1)%len(tier)])
		peer.Crash(sim.KillProcess)
		peer.Store = memorykv.New()
		peer.Restart()
		r.awaitPhase()
	})
}

// damageRecords deletes, truncates or alters a random part of the target's records.
func (r *run) damageRecords(random *rand.Rand) {
	var batch kv.Batch
	period := 2 << random.IntN(5)
	require.NoError(r.t, r.target.Store.Scan(nil, nil, func(entry kv.Entry) bool {
		switch value := bytes.Clone(entry.Value); {
		case random.IntN(period) != 0:
		case len(value) == 0 || random.IntN(4) == 0:
			batch.Delete(entry.Key, entry.Version)
		case random.IntN(3) == 0:
			batch.Set(entry.Key, entry.Version, value[:random.IntN(len(value))])
		default:
			value[random.IntN(min(len(value), 16<<random.IntN(8)))] ^= 1 << random.IntN(8)
			batch.Set(entry.Key, entry.Version, value)
		}
		return true
	}))
	require.NoError(r.t, r.target.Store.Apply(&batch))
	for _, name := range require.Value(r.target.Store.GetFiles().List("")) {
		r.damageFrames(random, name, period)
	}
}

// damageFrames alters one in period frames of a file, and corrects their checksums.
func (r *run) damageFrames(random *rand.Rand, name string, period int) {
	var content []byte
	directory := r.target.Store.GetFiles()
	require.Value(files.ScanFrames(require.Value(directory.Open(name)), 0, func(_ int64, payload []byte) bool {
		if len(payload) > 0 && random.IntN(period) == 0 {
			payload[random.IntN(len(payload))] ^= 1 << random.IntN(8)
		}
		content = files.AppendFrame(content, payload)
		return true
	}))
	require.NoError(r.t, require.Value(directory.Create(name)).Append(content))
}
