package mempool

import (
	"maps"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/timing"
)

// readScan is one pass over entries of the pool, during which the clock and the announcements count as constant.
// It asks the gate about each class of reads instead of each read. An overload makes reads wait, so an evaluation
// for each waiting read would keep the orderer overloaded after the load has ended.
type readScan struct {
	chain
	pool   *pool
	now    time.Time
	leader ledger.NodeID
	// The remaining fields are computed at their first use.
	leaderTimeout time.Duration
	classes       map[readClass]*classResult
	freshHeights  map[freshHeightsKey]map[ledger.CompanyID]uint64
}

// maxFreshHeightsAge bounds the keys of one dependency.
const maxFreshHeightsAge = 5 * time.Second

// freshHeightsKey selects the announcements of a dependency that were received within age, which is in whole seconds.
type freshHeightsKey struct {
	dependency       ledger.CollectionID
	age              time.Duration
	ignoresIsolation bool
}

// readClass identifies the reads that wait for the same clusters. They become executable in the order of their arrival.
type readClass struct {
	dependency       ledger.CollectionID
	submitter        ledger.CompanyID
	section          int
	ignoresIsolation bool
}

// classResult is what a scan has learned from the gate about one class.
type classResult struct {
	// blocked is not executable, and so neither is a read that arrived later.
	blocked *checkedRead
	// If hasFreshRange, freshRange is executable and fresh, whenever a read has arrived.
	hasFreshRange   bool
	freshRange      ledger.HeightRange
	evaluationCount int
}

func (p *pool) newScan(ancestors chain) *readScan {
	return &readScan{chain: ancestors, pool: p, now: p.env.Now(), leader: p.log.GetLeader()}
}

// hasElapsed reports whether start is set, and at least delay before the scan.
func (s *readScan) hasElapsed(delay time.Duration, start time.Time) bool {
	return !start.IsZero() && timing.GetRemaining(delay, start, s.now) == 0
}

func (s *readScan) getLeaderTimeout() time.Duration {
	if s.leaderTimeout == 0 {
		s.leaderTimeout = s.pool.replica.GetLeaderTimeout()
	}
	return s.leaderTimeout
}

func (s *readScan) getClassResult(read *ledger.DependencyRead) *classResult {
	class := readClass{read.Dependency, read.Submitter, read.Section, read.IgnoresIsolation}
	result := s.classes[class]
	if result == nil {
		if s.classes == nil {
			s.classes = map[readClass]*classResult{}
		}
		result = &classResult{}
		s.classes[class] = result
	}
	return result
}

// checkRead sets the state of read, and its executable heights.
func (s *readScan) checkRead(read *checkedRead) {
	result, maxHeights := s.getClassResult(&read.DependencyRead), s.pool.lag.maxHeights
	if blocked := result.blocked; blocked != nil && blocked != read &&
		read.MinHeight >= blocked.MinHeight && len(read.FreshHeights) <= len(blocked.FreshHeights) {
		if read.state = blocked.state; read.state != ledger.ReadWithheld {
			read.updateMaxHeight(s)
		} else {
			// The cluster has reached the blocked read's height. A lower limit of this read would withhold both for good.
			read.maxHeight = max(read.maxHeight, blocked.maxHeight)
		}
		return
	}
	read.executable, read.state = s.findExecutableRange(read.DependencyRead, result)
	if read.updateMaxHeight(s); read.state == ledger.ReadExecutable && maxHeights != nil {
		var found bool
		if read.executable, found = s.pool.log.GetReadGate().LimitRange(read.Dependency, read.executable, maxHeights); !found {
			read.state = ledger.ReadWithheld
		}
	}
	if read.state != ledger.ReadExecutable {
		result.blocked = read
	}
}

// findExecutableRange returns a subset of ReadGate.FindExecutableRange. It omits the low heights only if no lag limit needs them.
func (s *readScan) findExecutableRange(read ledger.DependencyRead, result *classResult) (ledger.HeightRange, ledger.ReadState) {
	gate := s.pool.log.GetReadGate()
	if result.evaluationCount++; result.evaluationCount == 2 && s.pool.lag.maxHeights == nil {
		freshRange, state := gate.FindExecutableRange(ledger.DependencyRead{
			Dependency: read.Dependency, Submitter: read.Submitter, Section: read.Section, ArrivedAt: read.ArrivedAt, IgnoresIsolation: read.IgnoresIsolation,
		})
		result.freshRange, result.hasFreshRange = freshRange, state == ledger.ReadExecutable
	}
	if result.hasFreshRange && read.MinHeight <= result.freshRange.High {
		return ledger.HeightRange{Low: max(result.freshRange.Low, read.MinHeight), High: result.freshRange.High}, ledger.ReadExecutable
	}
	return gate.FindExecutableRange(read)
}

// fixFreshHeights adds the members that have announced their bounds to read.FreshHeights. Their voters must have held its batch since heldSince.
func (s *readScan) fixFreshHeights(read *ledger.DependencyRead, heldSince time.Time) {
	if len(read.FreshHeights) == len(s.pool.log.GetCommittee().Members) {
		return
	}
	key := freshHeightsKey{read.Dependency, min(max(s.now.Sub(heldSince), 0), maxFreshHeightsAge).Truncate(time.Second), read.IgnoresIsolation}
	announced := s.freshHeights[key]
	if announced == nil {
		if s.freshHeights == nil {
			s.freshHeights = map[freshHeightsKey]map[ledger.CompanyID]uint64{}
		}
		announced = s.pool.log.GetReadGate().ListFreshHeights(ledger.DependencyRead{
			Dependency: read.Dependency, ArrivedAt: s.now.Add(-key.age), IgnoresIsolation: read.IgnoresIsolation,
		})
		s.freshHeights[key] = announced
	}
	// Reads share these maps, so none is modified.
	if len(read.FreshHeights) == 0 {
		read.FreshHeights = announced
	} else if len(announced) > len(read.FreshHeights) {
		merged := maps.Clone(announced)
		maps.Copy(merged, read.FreshHeights)
		read.FreshHeights = merged
	}
}
