package submissiontest

import (
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/transport/transporttest"
	"pinegate.example/cordon/internal/wire"
)

// Behavior returns an orderer's answer to a submission, or nil for silence.
type Behavior func(orderer *Orderer, received *ledger.Submission) *wire.Message

// Cluster is four mock orderers on loopback, of the company "maker" with the
// collections "maker" and "all".
type Cluster struct {
	*Executor
	Consortium *transporttest.Consortium
	Orderers   []*Orderer
	// SubmissionCount counts the submissions that all orderers received.
	SubmissionCount atomic.Int64
	behavior        atomic.Pointer[Behavior]
	verifier        *ledger.SubmissionVerifier
}

// Orderer is a mock orderer.
type Orderer struct {
	// Stop closes the listener and all connections.
	Stop    func()
	cluster *Cluster
	network *transport.Network
}

// StartCluster starts orderers that answer correctly, and stops them when the test ends.
func StartCluster(t testing.TB) *Cluster {
	consortium := transporttest.NewConsortium(t)
	c := &Cluster{Executor: NewExecutor(t, consortium.Consortium, transporttest.Maker.Company), Consortium: consortium}
	c.verifier = ledger.NewSubmissionVerifier(c.Directory.Suite)
	c.SetBehavior(AnswerCorrectly)
	for _, id := range c.Directory.ListOrderers(transporttest.Maker) {
		c.Orderers = append(c.Orderers, c.startOrderer(id))
	}
	return c
}

func (c *Cluster) startOrderer(id ledger.NodeID) *Orderer {
	nodeConfig, orderer := c.Consortium.BuildNodeConfig(c.t, id), &Orderer{cluster: c}
	nodeConfig.Peers = nil
	var err error
	orderer.network, err = transport.Listen(nodeConfig, c.Directory, slog.New(slog.DiscardHandler), orderer)
	transporttest.RequireNoError(c.t, err)
	isStopping, closeErrors := false, make(chan error)
	go func() {
		for !isStopping {
			orderer.network.Wait(time.Time{})
			orderer.network.Flush()
		}
		closeErrors <- orderer.network.Close()
	}()
	orderer.Stop = sync.OnceFunc(func() {
		orderer.network.Post(func() { isStopping = true })
		transporttest.RequireNoError(c.t, <-closeErrors)
	})
	c.t.Cleanup(orderer.Stop)
	return orderer
}

// SetBehavior changes how all orderers answer. Each calls behavior from its own goroutine.
func (c *Cluster) SetBehavior(behavior Behavior) { c.behavior.Store(&behavior) }

// WriteProfile returns the path of a new client's profile.
func (c *Cluster) WriteProfile() string {
	path := filepath.Join(c.t.TempDir(), "profile.json")
	transporttest.RequireNoError(c.t, config.SaveClientProfile(path, c.Consortium.BuildClientProfile(c.t, transporttest.Maker.Company)))
	return path
}

// AnswerCorrectly executes the submission and returns its receipts.
func AnswerCorrectly(orderer *Orderer, received *ledger.Submission) *wire.Message {
	receipts := orderer.cluster.ExecuteBlock(received)[0]
	return &wire.Message{Collection: received.Envelope.Collection, Body: &wire.Message_Receipts{Receipts: receipts}}
}

// RejectWith returns the behavior that rejects every submission.
func RejectWith(reason wire.RejectionReason) Behavior {
	return func(_ *Orderer, received *ledger.Submission) *wire.Message {
		id := ledger.ComputeSubmissionID(received.Encoded)
		rejection := &wire.Rejection{SubmissionId: id[:], Reason: reason}
		return &wire.Message{Collection: received.Envelope.Collection, Body: &wire.Message_Rejection{Rejection: rejection}}
	}
}

// WithholdReply executes the submission and stays silent.
func WithholdReply(orderer *Orderer, received *ledger.Submission) *wire.Message {
	AnswerCorrectly(orderer, received)
	return nil
}

// HandleMessage implements transport.Handler.
func (o *Orderer) HandleMessage(from ledger.NodeID, message *wire.Message) {
	var answer *wire.Message
	var err error
	if message.GetKeyCheck() != nil {
		answer = o.cluster.AnswerKeyCheck(message)
	} else {
		answer, err = o.AnswerSubmission(message)
	}
	if answer != nil {
		err = o.network.Send(answer, from)
	}
	if err != nil {
		o.cluster.t.Errorf("mock orderer: %v", err)
	}
}

// AnswerSubmission verifies and counts the submission in message, and returns the answer of the cluster's Behavior.
func (o *Orderer) AnswerSubmission(message *wire.Message) (*wire.Message, error) {
	c := o.cluster
	collection := c.Directory.FindCollection(ledger.CollectionID(message.Collection))
	received, err := ledger.ParseSubmission(collection, message.GetSubmission())
	if err != nil {
		return nil, err
	}
	if !c.verifier.VerifySubmissions([]*ledger.Submission{received})[0] {
		return nil, errors.New("invalid signature or sizes")
	}
	c.SubmissionCount.Add(1)
	return (*c.behavior.Load())(o, received), nil
}

// HandleLinkUp implements transport.Handler.
func (*Orderer) HandleLinkUp(ledger.NodeID) {}

// HandleLinkDown implements transport.Handler.
func (*Orderer) HandleLinkDown(ledger.NodeID) {}

// ReportMisbehavior implements transport.Handler.
func (o *Orderer) ReportMisbehavior(peer ledger.NodeID, cause error) {
	o.cluster.t.Errorf("%s misbehaved: %v", peer, cause)
}
