package simnet

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// hostEnv is the node.Env of one start of a host. It is inert once that machine has stopped.
type hostEnv struct {
	host      *Host
	network   *Network
	random    *rand.ChaCha8
	logger    *slog.Logger
	downPeers map[ledger.NodeID]bool
	// wireVersions holds the version of the latest connection to each peer.
	wireVersions map[ledger.NodeID]wire.ProtocolVersion
}

func newHostEnv(host *Host) *hostEnv {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], host.network.random.Uint64())
	return &hostEnv{
		host: host, network: host.network, random: rand.NewChaCha8(seed),
		logger: host.network.Logger.With("node", host.id), downPeers: map[ledger.NodeID]bool{},
		wireVersions: map[ledger.NodeID]wire.ProtocolVersion{},
	}
}

func (e *hostEnv) isStopped() bool { return e.host.env != e }

// schedule returns nil if the machine has stopped.
func (e *hostEnv) schedule(delay time.Duration, run func()) *event {
	if e.isStopped() {
		return nil
	}
	return e.network.scheduleEvent(e.host, e.network.elapsed+delay, run)
}

func (e *hostEnv) Now() time.Time                     { return e.network.Now().Add(e.host.clockOffset) }
func (e *hostEnv) IsLinkDown(peer ledger.NodeID) bool { return e.downPeers[peer] }
func (e *hostEnv) NewTimer(fire func()) node.Timer    { return &timer{env: e, fire: fire} }
func (e *hostEnv) Random() io.Reader                  { return e.random }
func (e *hostEnv) Logger() *slog.Logger               { return e.logger }

func (e *hostEnv) GetWireVersion(peer ledger.NodeID) wire.ProtocolVersion {
	return max(e.wireVersions[peer], wire.OldestVersion)
}

func (e *hostEnv) Send(message *wire.Message, to ...ledger.NodeID) {
	n := e.network
	encoded := wire.Encode(message)
	if len(encoded) > ledger.MaxMessageBytes {
		e.Fail(fmt.Errorf("send %T: %d bytes exceed %d", message.Body, len(encoded), ledger.MaxMessageBytes))
	}
	n.mixHash(uint64(crc32.ChecksumIEEE(encoded)))
	for _, id := range to {
		if !n.parameters.IsPathAllowed(e.host.id, id) {
			e.Fail(fmt.Errorf("send %T: the topology has no path to %s", message.Body, id))
		}
		if e.isStopped() {
			return
		}
		e.host.processor.chargedTime += e.host.processor.SendCost
		e.host.processor.chargeBytes(len(encoded))
		if n.OnSend != nil {
			n.OnSend(e.host, id, message)
		}
		for _, peer := range n.resolveHosts(id) {
			if !e.isStopped() { // OnSend may crash the sender.
				e.host.getDirection(peer).send(encoded)
			}
		}
	}
}

// RunAsync runs work and done as separate events, so that a crash can fall between them.
func (e *hostEnv) RunAsync(work, done func()) {
	n := e.network
	job := e.schedule(e.host.JobDelay+n.drawDuration(0, n.MaxJobDelay/2), func() {
		e.host.processor.chargedTime, n.blockedTime = 0, 0
		work()
		e.schedule(e.host.processor.chargedTime+n.blockedTime+n.drawDuration(0, n.MaxJobDelay/2), done)
	})
	if job != nil {
		job.isJob = true
	}
}

func (e *hostEnv) ReportMisbehavior(peer ledger.NodeID, cause error) {
	e.network.Misbehaviors = append(e.network.Misbehaviors, Misbehavior{e.host, peer, cause})
}

func (e *hostEnv) Fail(cause error) {
	if restart, isRequested := errors.AsType[*node.RestartError](cause); isRequested && !e.isStopped() {
		e.host.RequestedRestart = restart
		e.host.Restart()
		e.host.RequestedRestart = nil
	} else if !e.isStopped() {
		e.network.Failures = append(e.network.Failures, Failure{e.host, cause})
		e.host.Crash()
	}
}

type timer struct {
	env        *hostEnv
	fire       func()
	scheduled  *event
	isPeriodic bool
}

// MarkPeriodic is for node.NewPeriodicTimer.
func (t *timer) MarkPeriodic() { t.isPeriodic = true }

func (t *timer) Reset(delay time.Duration) {
	t.Stop()
	t.scheduled = t.env.schedule(delay, func() {
		t.scheduled = nil
		t.fire()
	})
	if t.scheduled != nil {
		t.scheduled.timer = t
	}
}

func (t *timer) Stop() {
	if t.scheduled != nil {
		t.env.network.cancelEvent(t.scheduled)
		t.scheduled = nil
	}
}

func (t *timer) IsRunning() bool { return t.scheduled != nil }

// NewPreciseTimer implements node.Env. Every simulated timer is precise.
func (e *hostEnv) NewPreciseTimer(fire func()) node.Timer { return e.NewTimer(fire) }

// RecordLatency implements node.Env.
func (e *hostEnv) RecordLatency(stage node.Stage, latency time.Duration) {
	if e.network.OnLatency != nil {
		e.network.OnLatency(e.host, stage, latency)
	}
}

// InterceptResponse implements node.ResponseInterceptor.
func (e *hostEnv) InterceptResponse(response *wire.Message, to ledger.NodeID) *wire.Message {
	target := e.network.FindHost(to)
	if e.network.OnDeliver == nil || target == nil {
		return response
	}
	if response = proto.CloneOf(response); !e.network.OnDeliver(e.host, target, response) {
		return nil
	}
	return response
}
