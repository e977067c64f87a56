package executor

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/pebblekv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const (
	benchmarkClientCount = 250
	// benchmarkBatchLength is the number of submissions in a batch.
	benchmarkBatchLength = 32
	// benchmarkWarmupBlocks fill the caches of credentials before the measurement.
	benchmarkWarmupBlocks = 4
)

var (
	benchmarkValueBytes  = flag.Int("value-bytes", 200, "value size of the puts in BenchmarkBlock")
	benchmarkRecordCount = flag.Int("records", 2_000_000, "preloaded records in BenchmarkBlock")
	benchmarkGenesisPath = flag.String("genesis-directory", "", "directory that keeps the records of BenchmarkBlock for later runs")
	benchmarkProfilePath = flag.String("block-profile", "", "CPU profile of the measured part of BenchmarkBlock")
)

// benchmarkShape describes the blocks of one benchmark.
type benchmarkShape struct {
	shardCount, transactionCount int
	// keyCount, if set, replaces the mix by transfers among that many uniform keys.
	keyCount int
	// kind, if set, is "packed" for the mix in submissions of 16, "calls" for those with transfers by
	// a contract, or "pallets" for puts of 1,000 bytes to keyCount keys.
	kind string
}

const benchmarkContract = `
def transfer_keys(args): return [write(args["from"]), write(args["to"])]
def transfer(ctx, args):
    remaining = (ctx.get_json(args["from"]) or 0) - args["amount"]
    if remaining < 0:
        refuse("insufficient balance")
    ctx.put_json(args["from"], remaining)
    ctx.put_json(args["to"], (ctx.get_json(args["to"]) or 0) + args["amount"])
    return remaining
`

// benchmarkWorld runs all of the maker's executors with real cryptography and storage.
type benchmarkWorld struct {
	*fixture
	shape   benchmarkShape
	log     *testLog
	network *simnet.Network
	clients []*submission.Identity
	random  *rand.Rand
	zipf    *rand.Zipf
	// replyCount counts the replies in the bundles that the first filter of each cluster has received.
	replyCount int
}

// installBenchmarkGenesis writes one shard of a collection to the store in directory, unless an earlier run has, and returns its root.
func installBenchmarkGenesis(b *testing.B, directory string, parameters ledger.Parameters, name string, shard int) ledger.Hash {
	rootPath := directory + "." + name
	if root, err := os.ReadFile(rootPath); err == nil {
		return ledger.Hash(root)
	}
	recordCount := map[string]int{"maker": *benchmarkRecordCount, "all": *benchmarkRecordCount / 10}[name]
	builder := require.Value(records.NewGenesisBuilder(b.TempDir(), uint64(parameters.ComputeCollectionID(name))))
	for index := range recordCount {
		if key := formatBalanceKey(index); ledger.ComputeShard(key, parameters.ShardCount) == shard {
			if err := builder.AddRecord(records.NamespaceUser, key, []byte("1000")); err != nil {
				b.Fatal(err)
			}
		}
	}
	artifact, backend := require.Value(builder.Finish()), require.Value(pebblekv.Open(directory, pebblekv.RecordOptions()))
	require.NoError(b, records.NewStore(backend).InstallGenesisArtifact(artifact))
	require.NoError(b, backend.Close())
	require.NoError(b, os.WriteFile(rootPath, artifact.Root[:], 0o600))
	return artifact.Root
}

func newBenchmarkWorld(b *testing.B, shape benchmarkShape) *benchmarkWorld {
	f := &fixture{suite: crypto.NewSuite()}
	env := provisiontest.NewEnvironment(f.suite)
	spec := provisiontest.NewPairSpec(shape.shardCount, ledger.DefaultCheckpointBytes)
	options := provision.Options{
		ConsortiumID: require.Value(provision.GenerateConsortiumID(env.Random)),
		GenesisRoots: map[string][]ledger.Hash{}, GetAddress: provisiontest.GetUnusedAddress,
	}
	var genesisDirectories []string
	for shard := range shape.shardCount {
		name := fmt.Sprintf("%d-records-shard-%d-of-%d", *benchmarkRecordCount, shard, shape.shardCount)
		directory := filepath.Join(cmp.Or(*benchmarkGenesisPath, b.TempDir()), name)
		genesisDirectories = append(genesisDirectories, directory)
		for _, collection := range []string{"maker", "all"} {
			root := installBenchmarkGenesis(b, directory, spec.GetParameters(options.ConsortiumID), collection, shard)
			options.GenesisRoots[collection] = append(options.GenesisRoots[collection], root)
		}
	}
	f.Consortium = require.Value(provision.ProvisionConsortium(env, spec, options))
	w := &benchmarkWorld{
		fixture: f, shape: shape, log: newTestLog(f, maker, "maker", newTestLog(f, maker, "all", nil)),
		network: simnet.New(1, f.Parameters), random: rand.New(rand.NewPCG(1, 2)),
	}
	w.zipf = rand.NewZipf(w.random, 1.0001, 1, uint64(*benchmarkRecordCount-1))
	for index := range benchmarkClientCount {
		client := provision.ClientSpec{Name: fmt.Sprint("client", index), AdministersContracts: shape.kind == "calls"}
		profile := require.Value(f.GetMember(maker).BuildClientProfile(env, client, provisiontest.GetUnusedAddress))
		w.clients = append(w.clients, require.Value(submission.NewIdentity(f.suite, profile.SigningSeed, profile.Credentials)))
	}
	for shard := range shape.shardCount {
		cluster := ledger.ClusterID{Company: maker, Shard: shard}
		w.addFilter(cluster.Filter(1, 0))
		w.addFilter(cluster.Filter(1, 1))
		for _, id := range f.Parameters.ListExecutors(cluster) {
			directory := b.TempDir()
			require.NoError(b, os.CopyFS(directory, os.DirFS(genesisDirectories[shard])))
			backend := require.Value(pebblekv.Open(directory, pebblekv.RecordOptions()))
			b.Cleanup(func() { _ = backend.Close() })
			w.network.AddHost(id, func(env node.Env) (node.Machine, error) {
				return New(env, f.findConfig(id), f.GetMember(maker).Directory, backend)
			})
		}
	}
	w.network.RunFor(time.Second)
	return w
}

// addFilter adds a filter that only acknowledges releases.
func (w *benchmarkWorld) addFilter(id ledger.NodeID) {
	script, lastSequences := &simnet.Script{}, map[ledger.NodeID]uint64{}
	script.OnMessage = func(from ledger.NodeID, message *wire.Message) {
		var statement wire.Statement
		if release := message.GetRelease(); release != nil && statement.UnmarshalVTUnsafe(release.Statement) == nil {
			lastSequences[from] = statement.Sequence
		} else if message.GetProbe() == nil {
			return
		}
		if id.Index() == 0 {
			w.replyCount += int(statement.ReplyCount)
		}
		ack := &wire.Ack{Next: lastSequences[from] + 1, Rewind: message.GetProbe() != nil}
		script.Env.Send(&wire.Message{Collection: message.Collection, Body: &wire.Message_Ack{Ack: ack}}, from)
	}
	w.network.AddHost(id, script.Build)
}

// drawOperation draws 36% puts of -value-bytes to uniform keys, and 36% transfers, 18% gets and 10% copies on Zipf keys.
func (w *benchmarkWorld) drawOperation() *wire.Operation {
	recordCount := *benchmarkRecordCount
	if w.shape.keyCount > 0 {
		keys := make([][]byte, w.shape.keyCount)
		for index := range keys {
			keys[index] = formatBalanceKey(w.random.IntN(recordCount))
		}
		return newTransfer(1, keys[0], keys[1:]...)
	}
	switch percentile, index := w.random.IntN(100), int(w.zipf.Uint64()); {
	case percentile < 36:
		return newPut(formatDocumentKey(w.random.IntN(recordCount)), make([]byte, *benchmarkValueBytes))
	case percentile < 72:
		return newTransfer(1, formatBalanceKey(index), formatBalanceKey(int(w.zipf.Uint64())))
	case percentile < 81:
		return newGet(0, formatBalanceKey(index))
	case percentile < 90:
		return newGet(0, formatDocumentKey(index))
	default:
		return newCopy(
			w.log.dependency.collection.ID,
			formatBalanceKey(index%(recordCount/10)),
			formatBalanceKey(int(w.zipf.Uint64())),
		)
	}
}

func (w *benchmarkWorld) drawTransaction() *contract.Transaction {
	var operations []*wire.Operation
	switch {
	case w.shape.kind == "pallets":
		for range w.shape.keyCount {
			operations = append(operations, newPut(formatDocumentKey(w.random.IntN(*benchmarkRecordCount)), make([]byte, 1000)))
		}
	case w.shape.kind == "calls" && w.log.header.Height == 0:
		approval := &wire.Approval{Contract: "bank", Source: []byte(benchmarkContract)}
		return require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("bank"), Approval: approval})))
	case w.shape.kind == "calls":
		keys := [][]byte{formatBalanceKey(w.random.IntN(*benchmarkRecordCount)), formatBalanceKey(int(w.zipf.Uint64()))}
		operations = append(operations, &wire.Operation{Kind: &wire.Operation_Call{Call: &wire.Call{
			Contract: "bank", Version: 1, Function: "transfer", Keys: keys, Written: []bool{true, true},
			Arguments: fmt.Appendf(nil, `{"from":%q,"to":%q,"amount":1}`, keys[0], keys[1]),
		}}})
	default:
		operations = append(operations, w.drawOperation())
	}
	return w.log.newTransaction(operations...)
}

func (w *benchmarkWorld) drawDraft(maxCount int) *submission.Draft {
	transactions := []*contract.Transaction{w.drawTransaction()}
	for (w.shape.kind == "packed" || w.shape.kind == "calls") && len(transactions) < min(maxCount, 16) {
		transactions = append(transactions, w.drawTransaction())
	}
	draft := w.log.newDraft(maker, transactions...)
	// The SDK converges on about these reservations.
	for _, transaction := range transactions {
		integerCount, recordCount := transaction.CountReturnedValues()
		if transaction.HasCall() {
			integerCount, recordCount = 2, 0
		}
		draft.ResultBytes = append(draft.ResultBytes, 12+32*integerCount+(*benchmarkValueBytes*9/8+32)*recordCount)
	}
	return draft
}

// buildBlock orders transactions, and returns each shard's messages. The last is the delivery.
func (w *benchmarkWorld) buildBlock(transactionCount int) (messages [][]*wire.Message) {
	log, shardCount := w.log, w.shape.shardCount
	// The first shardCount queues are single-shard, and the others cross-shard.
	queues := make([][][]byte, 2*shardCount)
	for transactionCount > 0 {
		draft := w.drawDraft(transactionCount)
		transactionCount -= len(draft.Transactions)
		queue := draft.Cluster.Shard
		if draft.IsCrossShard {
			queue += shardCount
		}
		queues[queue] = append(queues[queue], log.sealDraftAs(w.clients[w.random.IntN(len(w.clients))], draft).Encoded)
	}
	var batches []*ledger.Batch
	for index, queue := range queues {
		origin := ledger.ClusterID{Company: maker, Shard: index % shardCount}.Orderer(0)
		for submissions := range slices.Chunk(queue, benchmarkBatchLength) {
			encoded := ledger.EncodeBatch(
				&wire.Batch{Origin: uint32(origin), CrossShard: index >= shardCount, Submissions: submissions}, log.header.Height == 0,
			)
			batches = append(batches, require.Value(w.Parameters.ParseBatch(log.collection, encoded)))
			origin = origin.Cluster().Orderer((origin.Index() + 1) % 4)
		}
	}
	fields := &wire.Header{
		TimestampNs: simnet.StartTime.UnixNano() + int64(
			log.header.Height,
		),
		DependencyHeights:   []uint64{0},
		DependencyPositions: []uint64{0},
	}
	for section := range shardCount + 1 {
		fields.Sections = append(fields.Sections, ledger.SummarizeSection(ledger.SelectSection(batches, section)))
	}
	log.header = w.Parameters.NewHeader(log.header, fields)
	for shard := range shardCount {
		delivery := w.buildDelivery(ledger.ClusterID{Company: maker, Shard: shard}, log.header, batches)
		own := slices.Concat(ledger.SelectSection(batches, shard), ledger.SelectSection(batches, shardCount))
		messages = append(messages, append(separateBatches(delivery, own), delivery))
	}
	return messages
}

// runBlock sends a block from both filters of each shard: its streamed batches, and 10 ms later its delivery.
func (w *benchmarkWorld) runBlock(messages [][]*wire.Message) {
	for _, isDelivery := range []bool{false, true} {
		for shard := range 2 * len(messages) {
			cluster := ledger.ClusterID{Company: maker, Shard: shard / 2}
			env, executors := w.network.FindHost(cluster.Filter(1, shard%2)).GetEnv(), w.Parameters.ListExecutors(cluster)
			for _, message := range messages[cluster.Shard] {
				if (message.GetDelivery() != nil) == isDelivery {
					env.Send(message, executors...)
				}
			}
		}
		w.network.RunFor(10 * time.Millisecond)
	}
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkBlock measures one executor's CPU time per block and per transaction of the block. That includes threshold
// decryption, merges, garbage collection and the encoding of messages, but no sockets. Give -benchtime a count.
func BenchmarkBlock(b *testing.B) {
	for _, shape := range []benchmarkShape{
		{1, 0, 0, ""}, {1, 1, 0, ""}, {1, 50, 0, ""}, {1, 1000, 0, ""}, {4, 1000, 2, ""}, {4, 250, 16, ""}, {4, 20, 256, ""},
		{1, 1000, 0, "packed"}, {1, 1000, 0, "calls"}, {4, 6, 128, "pallets"},
	} {
		b.Run(
			fmt.Sprintf("shards=%d,transactions=%d,keys=%d%s", shape.shardCount, shape.transactionCount, shape.keyCount, shape.kind),
			func(b *testing.B) {
				if b.N > 1 { // The testing package starts with a trial run.
					newBenchmarkWorld(b, shape).measureBlocks(b)
				}
			},
		)
	}
}

func (w *benchmarkWorld) measureBlocks(b *testing.B) {
	for range benchmarkWarmupBlocks {
		if w.shape.kind == "pallets" {
			w.runBlock(w.buildBlock(w.shape.transactionCount))
		} else {
			w.runBlock(w.buildBlock(benchmarkClientCount))
		}
	}
	blocks := make([][][]*wire.Message, b.N)
	for index := range blocks {
		blocks[index] = w.buildBlock(w.shape.transactionCount)
	}
	w.replyCount = 0
	runtime.GC()
	if *benchmarkProfilePath != "" {
		require.NoError(b, pprof.StartCPUProfile(require.Value(os.Create(*benchmarkProfilePath))))
		defer pprof.StopCPUProfile()
	}
	b.ReportAllocs()
	b.ResetTimer()
	start := getProcessCPUTime()
	for _, messages := range blocks {
		w.runBlock(messages)
	}
	w.network.RunFor(time.Second)
	b.StopTimer()
	executorCount := w.Parameters.ExecutorCount()
	blockMicroseconds := float64((getProcessCPUTime() - start).Microseconds()) / float64(b.N*executorCount*w.shape.shardCount)
	b.ReportMetric(blockMicroseconds, "cpu-us/block")
	b.ReportMetric(blockMicroseconds/float64(max(w.shape.transactionCount, 1)), "cpu-us/tx")
	require.NoError(b, w.network.CheckFailures())
	if expected := b.N * w.shape.transactionCount * executorCount; w.replyCount != expected {
		b.Fatalf("the executors sent %d replies, expected %d", w.replyCount, expected)
	}
}
