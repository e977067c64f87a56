package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

const ledgerShardCount = 3

// simulatedLedger runs the SDK against the nodes of package sim, in the time of package synctest.
// Its clients belong to the first company, which has the collection "a".
type simulatedLedger struct {
	t *testing.T
	// mutex guards world and the connections.
	mutex     sync.Mutex
	world     *sim.World
	clients   []*Client
	stopClock func()
}

func runLedger(t *testing.T, format ledger.Format, test func(*testing.T, *simulatedLedger)) {
	runLedgerWith(t, format, []string{"a"}, test)
}

// runLedgerWith takes the names of the collections, each of which lists its members as in "a+b".
func runLedgerWith(t *testing.T, format ledger.Format, collections []string, test func(*testing.T, *simulatedLedger)) {
	t.Parallel()
	topology := sim.NewTopology(ledgerShardCount, 0, 0, 0, collections...)
	topology.Format, topology.CheckpointBytes = format, 1<<20
	runWorld(t, require.Value(sim.NewWorld(1, topology, sim.Options{UsesRealCrypto: true})), test)
}

func runWorld(t *testing.T, world *sim.World, test func(*testing.T, *simulatedLedger)) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(simnet.StartTime))
		l := &simulatedLedger{t: t, world: world}
		world.Start()
		l.startClock()
		defer l.stopClients()
		test(t, l)
	})
}

// startClock makes the world's time follow that of the clients.
func (l *simulatedLedger) startClock() {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	l.advanceWorld()
	group.Go(func() {
		for ; ctx.Err() == nil; l.advanceWorld() {
			time.Sleep(5 * time.Millisecond)
		}
	})
	l.stopClock = func() { cancel(); group.Wait() }
}

func (l *simulatedLedger) advanceWorld() {
	l.runLocked(func() {
		if err := l.world.RunFor(time.Since(l.world.Network.Now())); err != nil && !l.t.Failed() {
			l.t.Error(err)
		}
	})
}

func (l *simulatedLedger) runLocked(action func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	action()
}

func (l *simulatedLedger) stopClients() {
	for _, c := range l.clients {
		require.NoError(l.t, c.Close())
	}
	l.clients = nil
	l.stopClock()
}

// advanceLogTime closes all clients, and lets duration pass with enough blocks for the log time to follow.
func (l *simulatedLedger) advanceLogTime(duration time.Duration) {
	l.stopClients()
	for w, end := l.world, time.Now().Add(duration); time.Now().Before(end); l.advanceWorld() {
		w.Clients[0].Submit(w.DrawArrival(w.Clients[0]))
		time.Sleep(min(ledger.MaxLogTimeStep-10*time.Second, time.Until(end)))
	}
	l.startClock()
}

// changeFormat returns once the collection has ledger.CurrentFormat.
func (l *simulatedLedger) changeFormat() { l.changeFormatTo(ledger.CurrentFormat) }

// changeFormatTo returns once the collection has format.
func (l *simulatedLedger) changeFormatTo(format ledger.Format) {
	l.runLocked(func() { l.world.GetOperator(1).ApproveFormatsThrough(format) })
	for isChanged := false; !isChanged; time.Sleep(10 * time.Millisecond) {
		l.runLocked(func() {
			headers := l.world.ListHeaders(l.world.Collections[0])
			isChanged = l.world.GetOperator(1).IsIdle() && headers[len(headers)-1].GetFormat() == format
		})
	}
}

func (l *simulatedLedger) setExecutorsPaused(shard int, isPaused bool) {
	l.runLocked(func() {
		if host := l.world.GetNode(ledger.ClusterID{Company: 1, Shard: shard}.Executor(0)).Host; isPaused {
			host.Pause()
		} else {
			host.Resume()
		}
	})
}

// holdSubmissions delays the submissions that c sends on its open connection to shard 1, until release is called.
func (l *simulatedLedger) holdSubmissions(c *Client) (release func()) {
	return l.holdSubmissionsAfter(c, 1, 0)
}

// holdSubmissionsAfter is holdSubmissions for shard, except for the next passedCount submissions.
func (l *simulatedLedger) holdSubmissionsAfter(c *Client, shard, passedCount int) (release func()) {
	connection := c.engine.clusters[shard].links[0].state.Load().connection.(*ledgerConnection)
	l.runLocked(func() { connection.isHolding, connection.passedCount = true, passedCount })
	return func() {
		l.runLocked(func() {
			for _, message := range connection.heldMessages {
				connection.script.Env.Send(message, connection.orderer)
			}
			connection.isHolding, connection.heldMessages = false, nil
		})
	}
}

// openClient returns a client with a new profile. All profiles have the same name.
func (l *simulatedLedger) openClient() *Client {
	return l.openProfile(provision.ClientSpec{Name: "application", AdministersContracts: true})
}

func (l *simulatedLedger) openProfile(spec provision.ClientSpec) *Client {
	return l.openProfileWithDialer(spec, l.dial)
}

func (l *simulatedLedger) openProfileWithDialer(spec provision.ClientSpec, dial dialFunc) *Client {
	member := l.world.Consortium.GetMember(1)
	env := provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: member.Directory.Suite}
	profile := proto.CloneOf(require.Value(member.BuildClientProfile(env, spec, func(_, _ ledger.NodeID) string { return "" })))
	shared := require.Value(newEngine(profile, options{queueLimit: DefaultQueueLimit, keyLease: DefaultKeyLease, dial: dial}))
	c := require.Value(newClient(shared, profile))
	c.ownsEngine, l.clients = true, append(l.clients, c)
	return c
}

type ledgerConnection struct {
	ledger       *simulatedLedger
	orderer      ledger.NodeID
	script       simnet.Script
	received     chan *wire.Message
	ctx          context.Context
	cancel       context.CancelFunc
	isHolding    bool
	passedCount  int
	heldMessages []*wire.Message
}

func (l *simulatedLedger) dial(_ context.Context, _ *wire.ClientProfile, _ *ledger.Directory, orderer ledger.NodeID) (connection, error) {
	c := &ledgerConnection{ledger: l, orderer: orderer, received: make(chan *wire.Message, 1<<12)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.script.OnMessage = func(_ ledger.NodeID, message *wire.Message) { c.received <- proto.CloneOf(message) }
	l.runLocked(func() { l.world.Network.AddClient(1, c.script.Build) })
	return c, nil
}

func (c *ledgerConnection) SendPaced(message *wire.Message, _ time.Duration) error {
	c.ledger.runLocked(func() {
		if message.GetSubmission() != nil {
			c.passedCount--
		}
		if c.isHolding && c.passedCount < 0 && message.GetSubmission() != nil {
			c.heldMessages = append(c.heldMessages, proto.CloneOf(message))
		} else {
			c.script.Env.Send(message, c.orderer)
		}
	})
	return nil
}

func (c *ledgerConnection) Receive() (*wire.Message, error) {
	select {
	case message := <-c.received:
		return message, nil
	case <-c.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (c *ledgerConnection) Close() error {
	c.cancel()
	return nil
}

// findKeyOnShard returns a record key or an idempotency key that hashes to shard.
func findKeyOnShard(prefix string, shard int) string {
	for number := 0; ; number++ {
		if key := fmt.Sprint(prefix, "/", number); ledger.ComputeShard([]byte(key), ledgerShardCount) == shard {
			return key
		}
	}
}
