package fetch_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const dataBytes = 1 << 20

var parameters = ledger.Parameters{ShardCount: 1, OrdererFaults: 1}

// world has two clusters of four orderers. Each of sources has data, and none of receivers does.
type world struct {
	*simnet.Network
	t                  *testing.T
	receivers, sources []*fetchtest.Node
	data               []byte
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{Network: simnet.New(seed, parameters), t: t, data: make([]byte, dataBytes)}
	require.Value(rand.NewChaCha8([32]byte{}).Read(w.data))
	for index := range parameters.OrdererCount() {
		receiver := fetchtest.AddNode(w.Network, parameters, ledger.ClusterID{Company: 1}.Orderer(index))
		source := fetchtest.AddNode(w.Network, parameters, ledger.ClusterID{Company: 2}.Orderer(index))
		receiver.Response, source.Response = wrapData(), wrapData(w.data)
		w.receivers, w.sources = append(w.receivers, receiver), append(w.sources, source)
	}
	// The first message dials its link.
	for _, receiver := range w.receivers {
		for _, host := range w.ListHosts() {
			if host != receiver.Host {
				receiver.Env.Send(wrapControl(wire.FetchAction_FETCH_ACTION_CLOSE, 0), host.GetID())
			}
		}
	}
	w.RunFor(time.Second)
	t.Cleanup(func() { require.NoError(t, w.CheckFailures()) })
	return w
}

func wrapData(data ...[]byte) *wire.Message {
	return &wire.Message{Body: &wire.Message_Batches{Batches: &wire.Batches{Batches: data}}}
}

func wrapControl(action wire.FetchAction, id uint64, chunkIndexes ...uint32) *wire.Message {
	return &wire.Message{Body: &wire.Message_FetchControl{FetchControl: &wire.FetchControl{Action: action, Id: id, ChunkIndexes: chunkIndexes}}}
}

func buildQuery(ledger.NodeID) *wire.Message {
	return &wire.Message{Body: &wire.Message_BatchFetch{BatchFetch: &wire.BatchFetch{}}}
}

func listHosts(nodes []*fetchtest.Node) (hosts []*simnet.Host) {
	for _, n := range nodes {
		hosts = append(hosts, n.Host)
	}
	return hosts
}

// limitLink makes one copy of the data take copyTime from sources to the receivers.
func (w *world) limitLink(copyTime time.Duration, sources ...*fetchtest.Node) *simnet.Bottleneck {
	return w.LimitBandwidth(listHosts(sources), listHosts(w.receivers), int(dataBytes/copyTime.Seconds()))
}

// buildRequest returns a request that lets receiver serve the data once it has them.
func (w *world) buildRequest(receiver *fetchtest.Node, sources ...*fetchtest.Node) fetch.Request {
	var ids []ledger.NodeID
	for _, source := range sources {
		if source != receiver {
			ids = append(ids, source.Host.GetID())
		}
	}
	return fetch.Request{
		MaxBytes: 2 * dataBytes, BuildQuery: buildQuery, ListSources: func() []ledger.NodeID { return ids },
		HandleResponse: func(_ ledger.NodeID, response *wire.Message) error {
			switch data := response.GetBatches().GetBatches(); {
			case len(data) == 0:
				return fetch.ErrUnavailable
			case !bytes.Equal(data[0], w.data):
				return errors.New("the data differ")
			}
			receiver.Response = wrapData(w.data)
			return nil
		},
	}
}

// awaitTransfers requires that transfers end within timeout.
func (w *world) awaitTransfers(timeout time.Duration, transfers ...*fetch.Transfer) {
	w.t.Helper()
	deadline := w.GetElapsed() + timeout
	for index, transfer := range transfers {
		if !w.RunUntil(deadline-w.GetElapsed(), func() bool { return !transfer.IsActive() }) {
			w.t.Fatalf("transfer %d has not ended after %v", index, timeout)
		}
	}
}

// fetchData requires that the first receiver gets the data within timeout.
func (w *world) fetchData(timeout time.Duration) {
	w.t.Helper()
	w.awaitTransfers(timeout, w.receivers[0].Fetcher.StartTransfer(w.buildRequest(w.receivers[0], w.sources...)))
}

// requireCopies waits until the network is idle, and bounds the bytes that link has carried.
func (w *world) requireCopies(link *simnet.Bottleneck, maxCopyCount float64) {
	w.t.Helper()
	if !w.RunUntilQuiescent(time.Minute) {
		w.t.Fatal("a timer or a message is pending after one minute")
	}
	if copyCount := float64(link.TransferredBytes) / dataBytes; copyCount > maxCopyCount {
		w.t.Errorf("the link has carried %.2f copies, expected at most %.2f", copyCount, maxCopyCount)
	}
}
