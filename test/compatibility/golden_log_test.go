package compatibility

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"os"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/executor"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// goldenLog is the input and the output of one company's executors under a released program.
type goldenLog struct {
	Configs [][]byte
	// Genesis is indexed by shard, and is that of every collection.
	Genesis [][]records.GenesisRecord
	Streams []*goldenStream
}

// goldenStream is one collection at one cluster.
type goldenStream struct {
	Collection ledger.CollectionID
	Shard      int
	// Deliveries holds encoded messages by height.
	Deliveries map[uint64][]byte
	// Checkpoints and StatementDigests are keyed by the sequence number of a release. A statement
	// commits to every byte of a block's replies, or to the state at a checkpoint.
	Checkpoints, StatementDigests map[uint64][]byte

	senders  stream.Senders
	receiver *stream.Receiver
	// signers holds the executors that have sent each release. All have sent those through lastSequence.
	signers      map[uint64]map[ledger.NodeID]bool
	lastSequence uint64
}

func TestGoldenLogsReplayToTheSameBytes(t *testing.T) {
	for _, version := range []string{"v0.1.0", "v0.2.0", "v0.3.0", "v0.4.0"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			var log goldenLog
			compressed := require.Value(os.ReadFile("testdata/golden/" + version + ".json.gz"))
			require.NoError(t, json.NewDecoder(require.Value(gzip.NewReader(bytes.NewReader(compressed)))).Decode(&log))
			network := log.startExecutors(t)
			isIncomplete := func(s *goldenStream) bool { return s.lastSequence < uint64(len(s.StatementDigests)) }
			network.RunUntil(10*time.Minute, func() bool { return !slices.ContainsFunc(log.Streams, isIncomplete) })
			require.NoError(t, network.CheckFailures())
			for _, s := range log.Streams {
				if isIncomplete(s) || s.lastSequence == 0 {
					t.Errorf("shard %d released %d of %d statements; reports: %v", s.Shard, s.lastSequence, len(s.StatementDigests), network.Misbehaviors)
				}
			}
		})
	}
}

func (l *goldenLog) startExecutors(t *testing.T) (network *simnet.Network) {
	for _, encoded := range l.Configs {
		config := &wire.NodeConfig{}
		require.NoError(t, config.UnmarshalVT(encoded))
		id, directory, store := ledger.NodeID(config.Node), require.Value(ledger.NewDirectory(config.Directory, crypto.NewSuite())), memorykv.New()
		if network == nil {
			network = simnet.New(1, directory.Parameters)
		}
		for _, collection := range directory.Collections {
			require.Value(records.NewStore(store).InstallGenesisRecords(uint64(collection.ID), l.Genesis[id.Cluster().Shard]))
		}
		network.AddHost(id, func(env node.Env) (node.Machine, error) { return executor.New(env, config, directory, store) })
		if id.Index() == 0 {
			l.startFilter(t, network, directory, directory.ListOuterNeighbors(id)[0])
		}
	}
	return network
}

// startFilter starts a scripted filter of the last row, which delivers the blocks and checks the releases.
func (l *goldenLog) startFilter(t *testing.T, network *simnet.Network, directory *ledger.Directory, id ledger.NodeID) {
	script, executors := &simnet.Script{}, directory.ListInnerNeighbors(id)
	streams := slices.DeleteFunc(slices.Clone(l.Streams), func(s *goldenStream) bool { return s.Shard != id.Cluster().Shard })
	script.OnStart = func() {
		for _, s := range streams {
			s.signers = map[uint64]map[ledger.NodeID]bool{}
			s.receiver = stream.NewReceiver(script.Env, s.Collection, executors, func(ledger.NodeID) *wire.Ack { return &wire.Ack{Next: s.lastSequence + 1} })
			s.senders = stream.NewSenders(script.Env, s.Collection, executors, func(height uint64) *wire.Message {
				message := &wire.Message{}
				require.NoError(t, message.UnmarshalVT(s.Deliveries[height]))
				return message
			})
			s.senders.SetRange(1, uint64(len(s.Deliveries))+1)
		}
	}
	script.OnLinkUp = func(peer ledger.NodeID) {
		for _, s := range streams {
			s.senders.HandleLinkUp(peer)
		}
	}
	script.OnMessage = func(from ledger.NodeID, message *wire.Message) {
		s := streams[slices.IndexFunc(streams, func(s *goldenStream) bool { return uint64(s.Collection) == message.Collection })]
		switch body := message.Body.(type) {
		case *wire.Message_Ack:
			s.senders.HandleAck(from, body.Ack)
		case *wire.Message_Probe:
			s.receiver.AnswerProbe(from, nil)
		case *wire.Message_Release:
			s.checkRelease(t, directory, from, body.Release)
		}
	}
	network.AddHost(id, script.Build)
}

func (s *goldenStream) checkRelease(t *testing.T, directory *ledger.Directory, from ledger.NodeID, release *wire.Release) {
	statement, digest := require.Value(ledger.ParseStatement(s.Collection, from.Cluster(), release.Statement)), sha256.Sum256(release.Statement)
	if !bytes.Equal(digest[:8], s.StatementDigests[statement.Sequence]) {
		t.Fatalf("%s changed release %d of collection %x, with %d replies to block %d",
			from, statement.Sequence, s.Collection, statement.ReplyCount, statement.Height)
	}
	if s.signers[statement.Sequence] == nil {
		s.signers[statement.Sequence] = map[ledger.NodeID]bool{}
	}
	for s.signers[statement.Sequence][from] = true; len(s.signers[s.lastSequence+1]) == directory.ExecutorCount(); {
		if s.lastSequence++; s.Checkpoints[s.lastSequence] != nil {
			stable := &wire.StableCheckpoint{}
			require.NoError(t, stable.UnmarshalVT(s.Checkpoints[s.lastSequence]))
			s.senders.SetCheckpoint(require.Value(directory.AdvanceCheckpoint(s.Collection, from.Cluster(), ledger.Checkpoint{}, stable)))
		}
	}
	s.receiver.NoteProgress(len(release.Body))
}
