package timingchannel

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// NoTick is the tick period that makes a filter send at once.
const NoTick = time.Nanosecond

// Cluster is the cluster with the faulty nodes. It has f=g=h=1.
var Cluster = ledger.ClusterID{Company: 1}

// Scenario places the faulty nodes and selects their encoding. Executor 0,
// orderer 0 and filter 0 of FaultyRow are faulty.
type Scenario struct {
	TickPeriod time.Duration
	// Policy may be empty, and a release then leaves as soon as the tick allows.
	Policy PolicyName
	// IsTickImprecise makes the filters tick with an ordinary timer.
	IsTickImprecise bool
	// IsHonest leaves only the fields above in effect.
	IsHonest  bool
	FaultyRow int
	// IsExecutorDown stops an honest executor, so that every release needs the faulty one.
	IsExecutorDown bool
	// The sender encodes one of SymbolCount symbols per release, as the phase within
	// Period at which it lets the release pass.
	Period      time.Duration
	SymbolCount int
	// FloodLead, if positive, selects another encoding, with one bit per Period:
	// the executor floods row 1, or does not, this long before the period ends.
	// The faulty filter in row 0 times the answer to a probe.
	FloodLead time.Duration
	// TimesBlocks makes that filter time its blocks instead. A flood can delay their acceptance, and so their deadlines.
	TimesBlocks bool
	// A flood has FloodCount messages with bodies of FloodBytes.
	FloodCount, FloodBytes int
	// Delay, if positive, selects a third encoding. The sender delays one in SymbolCount
	// releases by this much, independently for each filter of the honest row.
	Delay time.Duration
}

func (s Scenario) String() string {
	return fmt.Sprintf("tick=%v precise=%v policy=%v row=%d executor_down=%v period=%v symbols=%d delay=%v flood=%dx%dB lead=%v",
		s.TickPeriod.Round(time.Microsecond), !s.IsTickImprecise, s.Policy, s.FaultyRow, s.IsExecutorDown, s.Period, s.SymbolCount,
		s.Delay, s.FloodCount, s.FloodBytes, s.FloodLead)
}

// getSender returns the node that delays releases. A faulty filter of row 1 does
// it itself, since it sees when the first honest share arrives.
func (s Scenario) getSender() ledger.NodeID {
	if s.FaultyRow == 1 {
		return Cluster.Filter(1, 0)
	}
	return Cluster.Executor(0)
}

// GetReceiver returns the faulty node just outside the honest row. A faulty
// filter of row 0 can pass anything on to the faulty orderer.
func (s Scenario) GetReceiver() ledger.NodeID {
	if s.FaultyRow == 0 {
		return Cluster.Filter(0, 0)
	}
	return Cluster.Orderer(0)
}

// getSymbol returns the secret for a release, or for a period of the flood encoding.
func (s Scenario) getSymbol(collection, number uint64) int {
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, collection), number))
	return int(binary.BigEndian.Uint32(digest[:])) % s.SymbolCount
}

// getDelaySymbol returns 1 if the delay encoding delays a release on its way to the given filter, and otherwise 0.
func (s Scenario) getDelaySymbol(collection, sequence uint64, filter ledger.NodeID) int {
	return 1 - min(s.getSymbol(collection+uint64(filter), sequence), 1)
}

// getNextTime returns the first time from earliest that has the given phase within Period.
func (s Scenario) getNextTime(earliest time.Time, phase time.Duration) time.Time {
	return earliest.Add((phase + s.Period - time.Duration(earliest.UnixNano())%s.Period) % s.Period)
}
