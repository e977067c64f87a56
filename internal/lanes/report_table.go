package lanes

import (
	"bytes"
	"math/bits"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// ReportFilter reports whether a report that reporter sent at its delivered height counts in the next block.
type ReportFilter func(reporter ledger.NodeID, height uint64) bool

// Report is one orderer's statement that it holds a batch.
type Report struct {
	// Reporter is an orderer of the voter's company, in the shard of the batch.
	Reporter ledger.NodeID
	Summary  *ledger.BatchSummary
	Height   uint64
	// IsEarlyCopy means that the origin may still be sending the batch to other members.
	IsEarlyCopy bool
	// RelayNumber is 1 + the index of the relay that supplied the batch, or 0.
	RelayNumber byte
}

// Tally has the reports with one summary.
type Tally struct {
	Summary *ledger.BatchSummary
	cluster ledger.ClusterID
	// reporters and earlyReporters have a bit for each orderer index. heights and relayNumbers have the same index.
	reporters, earlyReporters uint32
	heights                   []uint64
	relayNumbers              []byte
}

// listValidReporters returns a bit for the index of each orderer whose report isValid accepts.
func (t *Tally) listValidReporters(isValid ReportFilter) (reporters uint32) {
	for index, height := range t.heights {
		if t.reporters&(1<<index) != 0 && isValid(t.cluster.Orderer(index), height) {
			reporters |= 1 << index
		}
	}
	return reporters
}

// A reporter can name any origin. Once it has maxFullAccountCount times maxReportCount reports in all,
// the limit of each of its accounts is maxReportCount/reducedLimitDivisor, rounded up.
const (
	maxFullAccountCount = 4
	reducedLimitDivisor = 32
)

type reportAccount struct{ reporter, origin ledger.NodeID }

// ReportTable holds the reports that a voter has received for batches that are neither ordered nor expired.
type ReportTable struct {
	parameters ledger.Parameters
	// maxReportCount bounds the reports of each account.
	maxReportCount int
	// talliesByDigest has at most one tally with a report of each reporter. Only a faulty reporter adds a second tally.
	talliesByDigest  map[ledger.Hash][]*Tally
	reportCounts     map[reportAccount]int
	countsByReporter map[ledger.NodeID]int
}

// NewReportTable returns an empty table, which keeps up to maxReportCount reports of each reporter for each origin.
func NewReportTable(parameters ledger.Parameters, maxReportCount int) *ReportTable {
	return &ReportTable{parameters, maxReportCount, map[ledger.Hash][]*Tally{}, map[reportAccount]int{}, map[ledger.NodeID]int{}}
}

func (t *ReportTable) isAccountFull(account reportAccount) bool {
	isReporterFull := t.countsByReporter[account.reporter] >= maxFullAccountCount*t.maxReportCount
	return t.reportCounts[account] >= t.maxReportCount || isReporterFull && t.reportCounts[account]*reducedLimitDivisor >= t.maxReportCount
}

func (t *ReportTable) addUsage(account reportAccount, reportCount int) {
	t.reportCounts[account] += reportCount
	t.countsByReporter[account.reporter] += reportCount
}

// AddReport records report, or renews its height. It ignores a second summary of the same reporter for one digest.
func (t *ReportTable) AddReport(report Report) {
	summary, bit := report.Summary, uint32(1)<<report.Reporter.Index()
	var matching *Tally
	for _, tally := range t.talliesByDigest[summary.Digest] {
		switch {
		case tally.cluster != report.Reporter.Cluster():
		case tally.Summary.IsEqual(summary):
			matching = tally
		case tally.reporters&bit != 0:
			return
		}
	}
	if account := (reportAccount{report.Reporter, summary.Origin}); matching == nil || matching.reporters&bit == 0 {
		if t.isAccountFull(account) {
			return
		}
		t.addUsage(account, 1)
	}
	if matching == nil {
		matching = &Tally{Summary: summary, cluster: report.Reporter.Cluster(), heights: make([]uint64, t.parameters.OrdererCount())}
		matching.relayNumbers = make([]byte, len(matching.heights))
		t.talliesByDigest[summary.Digest] = append(t.talliesByDigest[summary.Digest], matching)
	}
	matching.reporters |= bit
	matching.heights[report.Reporter.Index()], matching.relayNumbers[report.Reporter.Index()] = report.Height, report.RelayNumber
	if report.IsEarlyCopy {
		matching.earlyReporters |= bit
	}
}

func (t *ReportTable) isQuorum(orderers uint32) bool {
	return bits.OnesCount32(orderers) > 2*t.parameters.OrdererFaults
}

// FindComplete returns the tally of digest that has 2f+1 valid reports, or nil. Its summary is true, since an honest orderer computed it.
func (t *ReportTable) FindComplete(digest ledger.Hash, isValid ReportFilter) *Tally {
	for _, tally := range t.talliesByDigest[digest] {
		if t.isQuorum(tally.listValidReporters(isValid)) {
			return tally
		}
	}
	return nil
}

// IsEarlyCopy reports whether an honest reporter of tally got the batch as an early copy.
func (t *ReportTable) IsEarlyCopy(tally *Tally) bool {
	return bits.OnesCount32(tally.earlyReporters) > t.parameters.OrdererFaults
}

// FindRelay returns the orderer that an honest reporter of tally has named as the batch's relay, or zero.
func (t *ReportTable) FindRelay(tally *Tally) ledger.NodeID {
	for index := range tally.relayNumbers {
		if bytes.Count(tally.relayNumbers, []byte{byte(index + 1)}) > t.parameters.OrdererFaults {
			return tally.cluster.Orderer(index)
		}
	}
	return 0
}

// FindOrigin returns the origin that an honest reporter has stated for digest, or zero, and a bit for the index of each such reporter.
func (t *ReportTable) FindOrigin(digest ledger.Hash) (origin ledger.NodeID, reporters uint32) {
	for _, tally := range t.talliesByDigest[digest] {
		if bits.OnesCount32(tally.reporters) > t.parameters.OrdererFaults {
			return tally.Summary.Origin, tally.reporters
		}
	}
	return 0, 0
}

// IsStored reports whether 2f+1 orderers of shard's cluster have a valid report of digest or a bit in storers.
func (t *ReportTable) IsStored(shard int, digest ledger.Hash, storers uint32, isValid ReportFilter) bool {
	return t.isQuorum(storers) || slices.ContainsFunc(t.talliesByDigest[digest], func(tally *Tally) bool {
		return tally.cluster.Shard == shard && t.isQuorum(storers|tally.listValidReporters(isValid))
	})
}

// RemoveBatch deletes the reports of a batch that is ordered.
func (t *ReportTable) RemoveBatch(digest ledger.Hash) {
	t.removeReports(digest, func(tally *Tally) uint32 { return tally.reporters })
}

// RemoveFinished deletes the reports of each batch for which isFinished holds.
func (t *ReportTable) RemoveFinished(isFinished func(*ledger.BatchSummary) bool) {
	t.removeFromAll(func(tally *Tally) uint32 {
		if isFinished(tally.Summary) {
			return tally.reporters
		}
		return 0
	})
}

// RemoveReporter deletes the reports of an orderer whose connection has ended.
func (t *ReportTable) RemoveReporter(reporter ledger.NodeID) {
	t.removeFromAll(func(tally *Tally) uint32 {
		if tally.cluster == reporter.Cluster() {
			return 1 << reporter.Index()
		}
		return 0
	})
}

func (t *ReportTable) removeFromAll(selectReporters func(*Tally) uint32) {
	for digest := range t.talliesByDigest { // The result does not depend on the order.
		t.removeReports(digest, selectReporters)
	}
}

func (t *ReportTable) removeReports(digest ledger.Hash, selectReporters func(*Tally) uint32) {
	tallies := t.talliesByDigest[digest]
	remaining := slices.DeleteFunc(tallies, func(tally *Tally) bool {
		removed := selectReporters(tally) & tally.reporters
		for index := range tally.heights {
			if removed&(1<<index) != 0 {
				t.addUsage(reportAccount{tally.cluster.Orderer(index), tally.Summary.Origin}, -1)
			}
		}
		tally.reporters, tally.earlyReporters = tally.reporters&^removed, tally.earlyReporters&^removed
		return tally.reporters == 0
	})
	if len(remaining) == 0 {
		delete(t.talliesByDigest, digest)
	} else if len(remaining) < len(tallies) {
		t.talliesByDigest[digest] = remaining
	}
}
