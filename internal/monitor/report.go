package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
)

// expiryNotice is how long before its expiry a certificate is a problem.
const expiryNotice = 90 * 24 * time.Hour

// maxClockOffset keeps any two orderers that are not reported within the error that voters accept.
const maxClockOffset = ledger.MaxClockError / 2

// Report is what a set of nodes says about itself.
type Report struct {
	NodeCount   int          `json:"node_count"`
	ReadyCount  int          `json:"ready_count"`
	Programs    []Program    `json:"programs"`
	Collections []Collection `json:"collections"`
	Problems    []Problem    `json:"problems"`
}

// Collection is the state of a collection at one company.
type Collection struct {
	Company string `json:"company"`
	Name    string `json:"collection"`
	// Height, Position and Rate are medians over the nodes of the outermost tier that answered.
	Height   uint64  `json:"height"`
	Position uint64  `json:"position"`
	Rate     float64 `json:"transactions_per_s"`
	// Leader and Term are those of the median term, if an orderer of the committee answered.
	Leader string `json:"leader,omitempty"`
	Term   uint64 `json:"term,omitempty"`
	// LagBlocks is how far SlowestNode is below Height.
	LagBlocks   uint64 `json:"lag_blocks"`
	SlowestNode string `json:"slowest_node,omitempty"`
	// Format is zero if no node reports one. MissingFormatApprovals names the members that have not approved the newest.
	Format                 ledger.Format `json:"format,omitempty"`
	MissingFormatApprovals []string      `json:"missing_format_approvals,omitempty"`
	// ErasedPosition is the lowest one among the orderers and executors that answered.
	ErasedPosition uint64 `json:"erased_position,omitempty"`
	// Only orderers report IsClosed, RemovedMembers and AddedMembers.
	IsClosed       bool     `json:"closed,omitempty"`
	RemovedMembers []string `json:"removed_members,omitempty"`
	AddedMembers   []string `json:"added_members,omitempty"`
}

// Kind classifies a Problem.
type Kind string

// The kinds, in the order of the report: causes before their effects.
const (
	KindExpired       Kind = "expired"
	KindUnreachable   Kind = "unreachable"
	KindMisbehaving   Kind = "misbehaving"
	KindClockSkew     Kind = "clock skew"
	KindAbnormal      Kind = "abnormal"
	KindStalled       Kind = "stalled"
	KindLinkDown      Kind = "link down"
	KindNotReady      Kind = "not ready"
	KindPendingChange Kind = "pending change"
	KindRetention     Kind = "retention"
	KindExpiring      Kind = "expiring"
)

var kindOrder = []Kind{
	KindExpired, KindUnreachable, KindMisbehaving, KindAbnormal, KindClockSkew, KindStalled,
	KindLinkDown, KindNotReady, KindPendingChange, KindExpiring,
}

// Problem is a finding about Subject, a node or a collection.
type Problem struct {
	Kind    Kind   `json:"kind"`
	Subject string `json:"subject"`
	Detail  string `json:"detail,omitempty"`
	// Reporters are the nodes that claim it. It is empty for a node's own state.
	Reporters []string `json:"reporters,omitempty"`
}

// progress is one node's two samples of one collection.
type progress struct {
	node.CollectionStatus
	nodeName string
	role     ledger.Role
	rate     float64
}

type collectionKey struct{ company, name string }

type problemKey struct {
	kind            Kind
	subject, detail string
}

type reportBuilder struct {
	progressByCollection map[collectionKey][]progress
	reportersByProblem   map[problemKey][]string
}

func buildReport(observations []observation, now time.Time) Report {
	b := reportBuilder{map[collectionKey][]progress{}, map[problemKey][]string{}}
	report := Report{NodeCount: len(observations), Programs: listPrograms(observations), Collections: []Collection{}, Problems: []Problem{}}
	for _, o := range observations {
		if b.addObservation(o, now); o.err == nil && o.last.Ready {
			report.ReadyCount++
		}
	}
	for key, list := range b.progressByCollection {
		report.Collections = append(report.Collections, summarizeCollection(key, list))
	}
	slices.SortFunc(report.Collections, func(a, b Collection) int {
		return cmp.Or(cmp.Compare(a.Company, b.Company), cmp.Compare(a.Name, b.Name))
	})
	for key, reporters := range b.reportersByProblem {
		report.Problems = append(report.Problems, Problem{key.kind, key.subject, key.detail, slices.Compact(reporters)})
	}
	slices.SortFunc(report.Problems, func(a, b Problem) int {
		return cmp.Or(slices.Index(kindOrder, a.Kind)-slices.Index(kindOrder, b.Kind), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Detail, b.Detail))
	})
	return report
}

func (b *reportBuilder) addProblem(kind Kind, subject, detail string, reporters ...string) {
	key := problemKey{kind, subject, detail}
	b.reportersByProblem[key] = append(b.reportersByProblem[key], reporters...)
}

func (b *reportBuilder) addExpiry(subject string, expiry, now time.Time) {
	switch {
	case now.After(expiry):
		b.addProblem(KindExpired, subject, "its certificate expired at "+expiry.UTC().Format(time.RFC3339))
	case expiry.Sub(now) < expiryNotice:
		b.addProblem(KindExpiring, subject, "its certificate is valid until "+expiry.Format(time.DateOnly))
	}
}

func (b *reportBuilder) addObservation(o observation, now time.Time) {
	if !o.OperatorExpiry.IsZero() {
		b.addExpiry(operatorHostName, o.OperatorExpiry, now)
	}
	name := o.Node.FormatName(o.Company)
	if o.err != nil {
		b.addProblem(KindUnreachable, name, o.err.Error())
		return
	}
	for _, shortage := range o.last.Network.LinkShortages {
		b.addProblem(KindNotReady, name, "it needs "+shortage.String())
	}
	if !o.last.Ready && (len(o.last.Network.LinkShortages) == 0 || o.last.UnreadyCause != "") {
		b.addProblem(KindNotReady, name, o.last.UnreadyCause)
	}
	b.addExpiry(name, o.last.CertificateExpiry, now)
	// Filters and executors decide nothing by their clocks.
	if o.Node.Role() == ledger.RoleOrderer && o.clockOffset.Abs() > maxClockOffset {
		b.addProblem(KindClockSkew, name, "its clock is "+describeOffset(o.clockOffset)+" this machine's")
	}
	for _, peer := range o.last.Network.DownPeers {
		b.addProblem(KindLinkDown, peer, "", name)
	}
	for _, report := range o.last.Misbehavior {
		b.addProblem(KindMisbehaving, report.Peer, report.Cause, name)
	}
	for _, anomaly := range o.last.Anomalies {
		b.addProblem(KindAbnormal, anomaly.Peer, anomaly.Detail, name)
	}
	// A node lists the same collections in the same order each time.
	for index, last := range o.last.Collections[:min(len(o.first.Collections), len(o.last.Collections))] {
		first, key := o.first.Collections[index], collectionKey{o.Company, last.Name}
		rate := float64(subtractSaturating(last.Position, first.Position)) / o.elapsed.Seconds()
		if list := b.progressByCollection[key]; len(list) == 0 || list[len(list)-1].nodeName != name {
			b.progressByCollection[key] = append(list, progress{last, name, o.Node.Role(), rate})
		}
		if last.ClockSkewSeconds != 0 {
			offset := (time.Duration(last.ClockSkewSeconds) * time.Second).Round(time.Minute)
			b.addProblem(KindClockSkew, last.Name, "its block time is about "+describeOffset(offset)+" the reporter's clock", name)
		}
		if first.PendingChangeCount > 0 && last.PendingChangeCount > 0 {
			b.addProblem(KindPendingChange, last.Name, "it waits for updated orderers, of this company or of another approver", name)
		}
		if last.NeedsFormatToErase {
			b.addProblem(KindRetention, last.Name, "it is closed, and completes no purge until your company approves format 4; see docs/upgrade.md", name)
		}
		for _, path := range last.KeptStores {
			b.addProblem(KindRetention, last.Name, "no erasure is reported while "+path+" exists; delete it once every node of the cluster is ready", name)
		}
		if last.HasInheritedHold {
			b.addProblem(KindRetention, last.Name, "old versions are kept, since it was closed while a smaller collection waited for a member's update; "+
				`once your nodes have every collection that your company has agreed to or been added to, run "cordon collection retain --end-hold"`, name)
		}
		for _, blocker := range last.HoldBlockers {
			b.addProblem(KindRetention, last.Name, "old versions are kept for "+blocker+", which is unreachable, or whose smaller collection waits for a member's update", name)
		}
		for _, blocker := range last.RetentionBlockers {
			detail := "old blocks are kept for " + blocker + ", which is behind, unreachable or has a longer retention"
			if o.Node.Role() == ledger.RoleExecutor {
				detail = "old versions are kept for " + blocker
			}
			b.addProblem(KindRetention, last.Name, detail, name)
		}
		if wait := last.DescribeStall(first); wait != "" {
			b.addProblem(KindStalled, last.Name, fmt.Sprintf("at block %d, waiting for %s", last.Height, wait), name)
		}
	}
}

func describeOffset(offset time.Duration) string {
	if offset < 0 {
		return offset.Abs().Round(time.Second).String() + " behind"
	}
	return offset.Round(time.Second).String() + " ahead of"
}

func summarizeCollection(key collectionKey, list []progress) Collection {
	outermostRole := slices.MinFunc(list, func(a, b progress) int { return cmp.Compare(a.role, b.role) }).role
	outermost := slices.DeleteFunc(slices.Clone(list), func(p progress) bool { return p.role != outermostRole })
	median := findMedian(outermost, func(p progress) uint64 { return p.Height })
	summary := Collection{
		Company: key.company, Name: key.name, Height: median.Height, Position: median.Position,
		IsClosed: median.IsClosed, RemovedMembers: median.RemovedMembers, AddedMembers: median.AddedMembers,
		Rate: findMedian(outermost, func(p progress) float64 { return p.rate }).rate,
	}
	if voters := slices.DeleteFunc(outermost, func(p progress) bool { return p.Leader == "" }); len(voters) > 0 {
		voter := findMedian(voters, func(p progress) uint64 { return p.Term })
		summary.Leader, summary.Term = voter.Leader, voter.Term
	}
	if stores := slices.DeleteFunc(slices.Clone(list), func(p progress) bool { return p.role == ledger.RoleFilter }); len(stores) > 0 {
		summary.ErasedPosition = slices.MinFunc(stores, func(a, b progress) int { return cmp.Compare(a.ErasedPosition, b.ErasedPosition) }).ErasedPosition
	}
	summary.Format, summary.MissingFormatApprovals = summarizeFormat(list)
	slowest := slices.MinFunc(list, func(a, b progress) int { return cmp.Compare(a.Height, b.Height) })
	if summary.LagBlocks = subtractSaturating(median.Height, slowest.Height); summary.LagBlocks > 0 {
		summary.SlowestNode = slowest.nodeName
	}
	return summary
}

// findMedian sorts list, which is not empty, and returns its upper median.
func findMedian[T cmp.Ordered](list []progress, getValue func(progress) T) progress {
	slices.SortStableFunc(list, func(a, b progress) int { return cmp.Compare(getValue(a), getValue(b)) })
	return list[len(list)/2]
}

// subtractSaturating returns a-b, or zero if that is negative.
func subtractSaturating(a, b uint64) uint64 { return a - min(a, b) }
