package compatibility

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/executor"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/stream"
	"pinegate.example/cordon/internal/wire"
)

// mergedExecutor is a stopped executor of v0.3.0, and the next block of the collection that it shares with the other member.
type mergedExecutor struct {
	Config, Delivery []byte
	Entries          []kv.Entry
	Files            map[string][]byte
}

func (e *mergedExecutor) loadStore(t *testing.T) *memorykv.Store {
	store := memorykv.New()
	var batch kv.Batch
	for _, entry := range e.Entries {
		batch.Set(entry.Key, entry.Version, entry.Value)
	}
	require.NoError(t, store.Apply(&batch))
	for name, content := range e.Files {
		require.NoError(t, require.Value(store.GetFiles().Create(name)).Append(content))
	}
	return store
}

// startDelivery starts a scripted filter of the last row that delivers one block.
func startDelivery(network *simnet.Network, directory *ledger.Directory, id ledger.NodeID, header *ledger.Header, delivery *wire.Message) {
	var senders stream.Senders
	script := &simnet.Script{OnLinkUp: func(peer ledger.NodeID) { senders.HandleLinkUp(peer) }}
	script.OnStart = func() {
		senders = stream.NewSenders(script.Env, ledger.CollectionID(header.Collection), directory.ListInnerNeighbors(id), func(uint64) *wire.Message { return delivery })
		senders.SetRange(header.Height, header.Height+1)
	}
	script.OnMessage = func(from ledger.NodeID, message *wire.Message) {
		if message.Collection == delivery.Collection && message.GetAck() != nil {
			senders.HandleAck(from, message.GetAck())
		}
	}
	network.AddHost(id, script.Build)
}

// The index of the first member has dropped an expired outcome, and still has the claim that the outcome replaced.
// The next block uses that idempotency key again. Under v0.3.0, only the second member applies it.
func TestMembersAgreeAfterUpgradeOfMergedIndex(t *testing.T) {
	t.Parallel()
	var fixture []*mergedExecutor
	compressed := require.Value(os.ReadFile("testdata/merged/v0.3.0.json.gz"))
	require.NoError(t, json.NewDecoder(require.Value(gzip.NewReader(bytes.NewReader(compressed)))).Decode(&fixture))
	var network *simnet.Network
	var header *ledger.Header
	stores := map[ledger.NodeID]*memorykv.Store{}
	for _, e := range fixture {
		config, delivery := &wire.NodeConfig{}, &wire.Message{}
		require.NoError(t, errors.Join(config.UnmarshalVT(e.Config), delivery.UnmarshalVT(e.Delivery)))
		id, directory := ledger.NodeID(config.Node), require.Value(ledger.NewDirectory(config.Directory, crypto.NewSuite()))
		header = require.Value(directory.ParseHeader(directory.FindCollection(ledger.CollectionID(delivery.Collection)), delivery.GetDelivery().Header))
		if stores[id] = e.loadStore(t); network == nil {
			network = simnet.New(1, directory.Parameters)
		}
		network.AddHost(id, func(env node.Env) (node.Machine, error) { return executor.New(env, config, directory, stores[id]) })
		if id.Index() == 0 {
			startDelivery(network, directory, directory.ListOuterNeighbors(id)[0], header, delivery)
		}
	}
	network.RunFor(time.Minute)
	require.NoError(t, network.CheckFailures())
	for id, backend := range stores {
		store := records.NewStore(backend)
		height := require.Value(executor.ReadProgress(store, ledger.CollectionID(header.Collection))).Height
		payment := require.Value(store.GetRecord(header.Collection, records.NamespaceUser, []byte("payment"), kv.LatestVersion))
		if height != header.Height || string(payment.Data) != "100" {
			t.Errorf("%s has the payment %q after block %d, expected \"100\" after block %d", id, payment.Data, height, header.Height)
		}
	}
}
