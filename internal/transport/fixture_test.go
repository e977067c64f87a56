package transport_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"io"
	"log/slog"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

var (
	maker, supplier = transporttest.Maker, transporttest.Supplier
	requireNoError  = transporttest.RequireNoError
)

type eventKind string

const (
	messageEvent     eventKind = "message"
	linkUpEvent      eventKind = "link up"
	linkDownEvent    eventKind = "link down"
	misbehaviorEvent eventKind = "misbehavior"
)

type event struct {
	kind    eventKind
	peer    ledger.NodeID
	message *wire.Message
}

// testNode runs a Network's event loop and records its events.
type testNode struct {
	t       *testing.T
	id      ledger.NodeID
	network *transport.Network
	events  chan event
	stop    func()
}

func startNode(t *testing.T, consortium *transporttest.Consortium, id ledger.NodeID) *testNode {
	t.Helper()
	return startConfiguredNode(t, consortium.BuildNodeConfig(t, id), consortium.GetDirectory(id))
}

func startConfiguredNode(t *testing.T, config *wire.NodeConfig, directory *ledger.Directory) *testNode {
	t.Helper()
	n := &testNode{t: t, id: ledger.NodeID(config.Node), events: make(chan event, 1<<16)}
	var err error
	n.network, err = transport.Listen(config, directory, slog.New(slog.DiscardHandler), n)
	requireNoError(t, err)
	isStopping, closeErrors := false, make(chan error)
	go func() {
		for !isStopping {
			n.network.Wait(time.Time{})
			n.network.Flush()
		}
		closeErrors <- n.network.Close()
	}()
	n.stop = sync.OnceFunc(func() {
		n.network.Post(func() { isStopping = true })
		requireNoError(t, <-closeErrors)
	})
	t.Cleanup(n.stop)
	return n
}

func (n *testNode) HandleMessage(from ledger.NodeID, message *wire.Message) {
	n.events <- event{messageEvent, from, message}
}
func (n *testNode) HandleLinkUp(peer ledger.NodeID)   { n.events <- event{linkUpEvent, peer, nil} }
func (n *testNode) HandleLinkDown(peer ledger.NodeID) { n.events <- event{linkDownEvent, peer, nil} }
func (n *testNode) ReportMisbehavior(peer ledger.NodeID, _ error) {
	n.events <- event{misbehaviorEvent, peer, nil}
}

// runOnLoop calls function on the event loop and waits for it.
func (n *testNode) runOnLoop(function func()) {
	done := make(chan struct{})
	n.network.Post(func() { function(); close(done) })
	transporttest.ReceiveValue(n.t, done)
}

// pauseLoop blocks the event loop until resume is called.
func (n *testNode) pauseLoop() (resume func()) {
	paused, resumed := make(chan struct{}), make(chan struct{})
	n.network.Post(func() { close(paused); <-resumed })
	<-paused
	resume = sync.OnceFunc(func() { close(resumed) })
	n.t.Cleanup(resume)
	return resume
}

// sendMessages sends all of messages in one turn of the event loop.
func (n *testNode) sendMessages(to ledger.NodeID, messages ...*wire.Message) {
	n.runOnLoop(func() {
		for _, message := range messages {
			if err := n.network.Send(message, to); err != nil {
				n.t.Error(err)
			}
		}
	})
}

func (n *testNode) getStatistics() (statistics transport.Statistics) {
	n.runOnLoop(func() { statistics = n.network.GetStatistics() })
	return statistics
}

// receiveEvent returns the next event, ignoring those of filters, which orderers dial on their own.
func (n *testNode) receiveEvent() event {
	n.t.Helper()
	for {
		if next := transporttest.ReceiveValue(n.t, n.events); next.peer.Role() != ledger.RoleFilter {
			return next
		}
	}
}

func (n *testNode) expectEvent(kind eventKind) event {
	n.t.Helper()
	next := n.receiveEvent()
	if next.kind != kind {
		n.t.Fatalf("%s got %q from %s, expected %q", n.id, next.kind, next.peer, kind)
	}
	return next
}

func (n *testNode) expectAck(number uint64) {
	n.t.Helper()
	if actual := n.expectEvent(messageEvent).message.GetAck().GetNext(); actual != number {
		n.t.Fatalf("%s got ack %d, expected %d", n.id, actual, number)
	}
}

func connectNodes(from, to *testNode, collection uint64) {
	from.t.Helper()
	from.sendMessages(to.id, buildAck(collection, 1))
	from.expectEvent(linkUpEvent)
	to.expectEvent(linkUpEvent)
	to.expectAck(1)
}

func buildAck(collection, number uint64) *wire.Message {
	return &wire.Message{Collection: collection, Body: &wire.Message_Ack{Ack: &wire.Ack{Next: number}}}
}

func buildSubmission(collection uint64, content []byte) *wire.Message {
	return &wire.Message{Collection: collection, Body: &wire.Message_Submission{Submission: content}}
}

func buildFrame(message *wire.Message) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(message.SizeVT())), wire.Encode(message)...)
}

// dialRaw presents identity at address, greets with sequence, and returns the acceptor's verdict.
func dialRaw(t *testing.T, address string, identity *wire.TlsIdentity, sequence byte) (conn *tls.Conn, verdict byte, err error) {
	t.Helper()
	return dialWithProtocol(t, address, identity, sequence, "cordon/5")
}

func dialWithProtocol(t *testing.T, address string, identity *wire.TlsIdentity, sequence byte, protocol string) (conn *tls.Conn, verdict byte, err error) {
	t.Helper()
	key, err := x509.ParsePKCS8PrivateKey(identity.PrivateKey)
	requireNoError(t, err)
	dialer := tls.Dialer{Config: &tls.Config{
		Certificates:       []tls.Certificate{{Certificate: [][]byte{identity.Certificate}, PrivateKey: key}},
		NextProtos:         []string{protocol},
		InsecureSkipVerify: true, //nolint:gosec // The acceptor is under test.
	}}
	dialed, err := dialer.DialContext(t.Context(), "tcp", address)
	if err != nil {
		return nil, 0, err
	}
	conn = dialed.(*tls.Conn)
	t.Cleanup(func() { _ = conn.NetConn().Close() })
	greeting := [17]byte{1: 1, 16: sequence}
	if _, err = conn.Write(greeting[:]); err == nil {
		_, err = io.ReadFull(conn, greeting[:])
	}
	return conn, greeting[0], err
}

// connectRaw connects to target under identity, without a Network.
func connectRaw(consortium *transporttest.Consortium, target *testNode, identity *wire.TlsIdentity) *tls.Conn {
	target.t.Helper()
	conn, _, err := dialRaw(target.t, consortium.GetAddress(0, target.id), identity, 10)
	requireNoError(target.t, err)
	target.expectEvent(linkUpEvent)
	return conn
}

func writeBytes(t *testing.T, conn io.Writer, data []byte) {
	t.Helper()
	_, err := conn.Write(data)
	requireNoError(t, err)
}
