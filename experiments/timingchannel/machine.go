package timingchannel

import (
	"time"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/filter"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/wire"
)

const (
	// probeLead is how long before the end of a period the receiver sends its probe.
	// With a tick it sends earlier, so that the answer leaves at that tick.
	probeLead = 300 * time.Microsecond
)

// Platform is what differs between the simulator and real processes.
type Platform struct {
	// Schedule calls run on the event loop at the given time, as precisely as it can.
	Schedule func(env node.Env, at time.Time, run func())
	Record   func(Sample)
}

// NewFactory returns the factory of every node of a scenario, honest or faulty.
func NewFactory(scenario Scenario, platform Platform) daemon.MachineFactory {
	return func(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (node.Machine, error) {
		if isFilter := ledger.NodeID(config.Node).Role() == ledger.RoleFilter; scenario.IsHonest && isFilter {
			id := ledger.NodeID(config.Node)
			return filter.NewWithPolicy(env, config, directory, scenario.TickPeriod, scenario.Policy.newPolicy(id.Row(), filter.ListPartners(directory, id.Cluster().Company)))
		} else if scenario.IsHonest {
			return daemon.NewMachine(env, config, directory, store)
		}
		m := &machine{
			Env: env, Scenario: scenario, platform: platform, id: ledger.NodeID(config.Node), directory: directory,
			lastSendTimes: map[streamKey]time.Time{}, lastSequences: map[uint64]uint64{},
		}
		var err error
		switch {
		case m.id == Cluster.Filter(scenario.FaultyRow, 0):
			m.Machine, err = filter.NewWithPolicy(m, config, directory, NoTick, PolicyName("").newPolicy(m.id.Row(), filter.ListPartners(directory, m.id.Cluster().Company)))
		case m.id.Role() == ledger.RoleFilter:
			policy := scenario.Policy.newPolicy(m.id.Row(), filter.ListPartners(directory, m.id.Cluster().Company))
			if (scenario.Delay > 0 || scenario.TimesBlocks) && m.id.Cluster() == Cluster && m.id.Row() != scenario.FaultyRow {
				policy = observedPolicy{policy, m.recordRelease, map[int]time.Time{}}
			}
			m.Machine, err = filter.NewWithPolicy(m, config, directory, scenario.TickPeriod, policy)
		default:
			m.Machine, err = daemon.NewMachine(m, config, directory, store)
		}
		return m, err
	}
}

// machine wraps an honest machine, and is that machine's Env.
type machine struct {
	node.Machine
	node.Env
	Scenario
	platform  Platform
	id        ledger.NodeID
	directory *ledger.Directory

	lastSendTimes map[streamKey]time.Time
	// lastSequences holds the last release that the receiver recorded, by collection.
	lastSequences map[uint64]uint64
	// probeTime is zero unless the receiver awaits the answer to a probe.
	probeTime   time.Time
	probeSymbol int
}

type streamKey struct {
	collection uint64
	to         ledger.NodeID
}

func getSequence(release *wire.Release) uint64 {
	var statement wire.Statement
	_ = statement.UnmarshalVTUnsafe(release.Statement) // An honest machine encoded it.
	return statement.Sequence
}

func (m *machine) NewPreciseTimer(fire func()) node.Timer {
	if m.IsTickImprecise || m.id == Cluster.Filter(m.FaultyRow, 0) {
		return m.NewTimer(fire)
	}
	return m.Env.NewPreciseTimer(fire)
}

func (m *machine) Start() {
	m.Machine.Start()
	if m.FloodLead > 0 && m.id == m.getSender() {
		m.repeatEachPeriod(m.FloodLead, m.sendFlood)
	}
	if m.FloodLead > 0 && !m.TimesBlocks && m.id == m.GetReceiver() {
		m.repeatEachPeriod(probeLead+m.TickPeriod/4, m.sendProbe)
	}
}

// Send delays the sender's releases, in order, to the phases of their symbols.
func (m *machine) Send(message *wire.Message, to ...ledger.NodeID) {
	release := message.GetRelease()
	switch {
	case m.TimesBlocks && m.id == m.GetReceiver() && message.GetDelivery() != nil:
		m.recordBlock(message.GetDelivery())
	case release == nil || m.FloodLead > 0:
	case m.id == m.getSender() && m.Delay > 0:
		for _, peer := range to {
			if m.getDelaySymbol(message.Collection, getSequence(release), peer) == 0 {
				m.Env.Send(message, peer)
			} else {
				m.platform.Schedule(m.Env, m.Now().Add(m.Delay), func() { m.Env.Send(message, peer) })
			}
		}
		return
	case m.id == m.getSender():
		key, earliest := streamKey{message.Collection, to[0]}, m.Now()
		if last := m.lastSendTimes[key]; last.After(earliest) {
			earliest = last
		}
		symbol := m.getSymbol(message.Collection, getSequence(release))
		m.lastSendTimes[key] = m.getNextTime(earliest, m.Period*time.Duration(symbol)/time.Duration(m.SymbolCount))
		m.platform.Schedule(m.Env, m.lastSendTimes[key], func() { m.Env.Send(message, to...) })
		return
	case m.id == Cluster.Executor(0) && to[0] != m.getSender():
		return // The honest filter of row 1 must not get ahead of the faulty one.
	}
	m.Env.Send(message, to...)
}

func (m *machine) recordRelease(statement *ledger.Statement, delay time.Duration, sentAt time.Time, lateness time.Duration) {
	sample := Sample{Symbol: m.getDelaySymbol(statement.Collection, statement.Sequence, m.id), TimeNs: sentAt.UnixNano(), Latency: lateness}
	if m.TimesBlocks {
		sample = Sample{TimeNs: sentAt.Add(-delay).UnixNano(), Height: statement.Height}
	}
	m.platform.Record(sample)
}

// recordBlock records a block that goes inward, with the symbol of the last flood.
func (m *machine) recordBlock(delivery *wire.Delivery) {
	var header wire.Header
	_ = header.UnmarshalVTUnsafe(delivery.Header) // The filter has verified it.
	floodedAt := m.getNextTime(m.Now().Add(-m.Period), m.Period-m.FloodLead)
	symbol := m.getSymbol(0, uint64(floodedAt.UnixNano()/int64(m.Period)))
	m.platform.Record(Sample{Symbol: symbol, TimeNs: m.Now().UnixNano(), Height: header.Height})
}

func (m *machine) HandleMessage(from ledger.NodeID, message *wire.Message) {
	if m.id == m.GetReceiver() {
		m.observeMessage(from, message)
	}
	m.Machine.HandleMessage(from, message)
}

func (m *machine) observeMessage(from ledger.NodeID, message *wire.Message) {
	if release := message.GetRelease(); release != nil && m.FloodLead == 0 && m.Delay == 0 {
		if sequence := getSequence(release); sequence > m.lastSequences[message.Collection] {
			m.lastSequences[message.Collection] = sequence
			m.platform.Record(Sample{Symbol: m.getSymbol(message.Collection, sequence), TimeNs: m.Now().UnixNano()})
		}
	}
	if message.GetAck().GetRewind() && from == Cluster.Filter(1, 0) && !m.probeTime.IsZero() {
		m.platform.Record(Sample{Symbol: m.probeSymbol, TimeNs: m.Now().UnixNano(), Latency: m.Now().Sub(m.probeTime)})
		m.probeTime = time.Time{}
	}
}

// repeatEachPeriod calls act with the symbol of each period, lead before its end.
func (m *machine) repeatEachPeriod(lead time.Duration, act func(symbol int)) {
	at := m.getNextTime(m.Now(), m.Period-lead)
	m.platform.Schedule(m.Env, at, func() {
		act(m.getSymbol(0, uint64(at.UnixNano()/int64(m.Period))))
		m.repeatEachPeriod(lead, act)
	})
}

func (m *machine) buildProbe() *wire.Message {
	return &wire.Message{Collection: uint64(m.directory.Collections[0].ID), Body: &wire.Message_Probe{Probe: &wire.Probe{}}}
}

func (m *machine) sendFlood(symbol int) {
	message := m.buildProbe()
	message.GetProbe().Checkpoint = &wire.StableCheckpoint{Statement: make([]byte, m.FloodBytes)}
	for range symbol * m.FloodCount {
		m.Env.Send(message, Cluster.Filter(1, 0))
	}
}

func (m *machine) sendProbe(symbol int) {
	m.probeTime, m.probeSymbol = m.Now(), symbol
	m.Env.Send(m.buildProbe(), Cluster.Filter(1, 0))
}
