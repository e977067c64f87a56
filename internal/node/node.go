package node

import (
	"io"
	"log/slog"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Machine is an orderer, a filter or an executor. Its methods, and the
// callbacks that it passes to its Env, run one at a time on the event loop.
type Machine interface {
	// Start runs before any other event.
	Start()
	// HandleMessage receives a message from an authenticated, permitted peer.
	// The content is untrusted. The machine may retain the message, but must
	// not modify the byte slices in it.
	HandleMessage(from ledger.NodeID, message *wire.Message)
	// HandleLinkUp reports a new connection. Earlier messages may have been
	// lost, and the peer may have restarted. It can repeat without a HandleLinkDown.
	HandleLinkUp(peer ledger.NodeID)
	// HandleLinkDown reports a broken connection or a failed first dial.
	HandleLinkDown(peer ledger.NodeID)
	// GetStatus describes the machine to its operator.
	GetStatus() Status
}

// FileOwner is a Machine that keeps data in the files of its store.
type FileOwner interface {
	// NewScrubber, and the Scrubber, are used off the event loop.
	NewScrubber() Scrubber
}

// PeerChecker is a Machine that can find its own faults by a comparison with its peers.
type PeerChecker interface {
	// EnablePeerChecks precedes Start. It makes the machine compare periodically, and report a fault in its status.
	EnablePeerChecks()
}

// Scrubber verifies stored files in steps.
type Scrubber interface {
	// VerifyNext reads about maxBytes, and reports whether every file has now been verified.
	VerifyNext(maxBytes int64) (isPassFinished bool, err error)
}

// Status is what a node reports on its administration socket.
type Status struct {
	Ready       bool               `json:"ready"`
	Collections []CollectionStatus `json:"collections"`
	// UnreadyCause says why a node that has caught up could not replace a peer now, or is empty.
	UnreadyCause string `json:"unready_cause,omitempty"`
	// FormerPeers names the nodes to which an orderer no longer needs a link.
	FormerPeers []string `json:"-"`
	// Anomalies is set by filters.
	Anomalies []Anomaly `json:"anomalies,omitempty"`
	// ObservedPeers names the neighbors that a filter checks for anomalies.
	ObservedPeers []string `json:"-"`
	// TimingChannel is set by filters.
	TimingChannel *TimingChannel `json:"timing_channel,omitempty"`
}

// SetUnreadyCause does nothing if cause is empty.
func (s *Status) SetUnreadyCause(cause string) {
	if cause != "" {
		s.Ready, s.UnreadyCause = false, cause
	}
}

// TimingChannel is a filter's account of what the times of its releases can have carried since it started.
type TimingChannel struct {
	// BalanceBits is what the filter may still spend at once. It holds its releases while that is nearly 0.
	BalanceBits         uint64 `json:"balance_bits"`
	BitCount            uint64 `json:"bit_count"`
	BudgetBitsPerSecond uint64 `json:"budget_bits_per_second"`
}

// AnomalyKind classifies an Anomaly.
type AnomalyKind string

// The kinds of anomaly.
const (
	AnomalyTraffic  AnomalyKind = "traffic"
	AnomalyLateness AnomalyKind = "lateness"
)

// Anomaly is recent behavior of an inner neighbor that is unusual, but does not prove a fault.
type Anomaly struct {
	Peer   string      `json:"peer"`
	Kind   AnomalyKind `json:"kind"`
	Detail string      `json:"detail"`
}

// CollectionStatus is a node's progress in one collection.
type CollectionStatus struct {
	Name string `json:"name"`
	// Height is the last block that the node committed, forwarded or executed.
	Height           uint64 `json:"height"`
	Position         uint64 `json:"position"`
	CheckpointHeight uint64 `json:"checkpoint_height"`
	// Format is that of the block at Height, or zero while the node does not know it.
	Format ledger.Format `json:"format,omitempty"`
	// MissingFormatApprovals names the members whose approval of ledger.CurrentFormat a voter lacks.
	MissingFormatApprovals []string `json:"missing_format_approvals,omitempty"`
	// Term and Leader are set by the orderers of the committee.
	Term   uint64 `json:"term,omitempty"`
	Leader string `json:"leader,omitempty"`
	// Orderers set Epoch, and count the changes that their company has approved and the log lacks.
	Epoch              uint32 `json:"epoch,omitempty"`
	PendingChangeCount int    `json:"pending_change_count,omitempty"`
	// AuthorityEpoch is that of the last authority key of an orderer's company that the log has adopted.
	AuthorityEpoch uint32 `json:"authority_epoch,omitempty"`
	// FirstHeight is an orderer's lowest block. RetentionBlockers names the clusters and members that keep it from rising.
	FirstHeight       uint64   `json:"first_height,omitempty"`
	RetentionBlockers []string `json:"retention_blockers,omitempty"`
	// HoldBlockers names the members for which an orderer's log keeps all versions, since a member of a dependent has not started it.
	HoldBlockers []string `json:"hold_blockers,omitempty"`
	// HasInheritedHold is set at an orderer while a closed collection keeps the hold that it had at its closure.
	HasInheritedHold bool `json:"inherited_hold,omitempty"`
	// NeedsFormatToErase is set at an orderer if the collection allows purges, but is closed in a format that then erases nothing.
	NeedsFormatToErase bool `json:"needs_format_to_erase,omitempty"`
	// ErasedPosition is the one through which this node's store holds no block, and so nothing that a purge there has removed.
	ErasedPosition uint64 `json:"erased_position,omitempty"`
	// KeptStores are the paths of the earlier stores for which ErasedPosition is withheld.
	KeptStores []string `json:"kept_stores,omitempty"`
	// ClockSkewSeconds is how far the collection's timestamps are ahead of an orderer's clock, if that exceeds the limit.
	ClockSkewSeconds int64 `json:"clock_skew_s,omitempty"`
	// WaitingFor is empty unless the collection is blocked at this node.
	WaitingFor string `json:"waiting_for,omitempty"`
	// PendingWork names what the oldest unanswered transactions at an orderer or a filter need from another cluster
	// or tier, and changes when that arrives. Unlike WaitingFor, it says nothing about the health of this node.
	PendingWork string `json:"pending_work,omitempty"`
	// LacksPartners is set by an orderer whose company's voters reach too few of the other members' for a quorum,
	// or too few with a voting record while a voter is recovering.
	LacksPartners bool `json:"lacks_partners,omitempty"`
	// Orderers set IsClosed, and name the members that the log has removed.
	IsClosed       bool     `json:"closed,omitempty"`
	RemovedMembers []string `json:"removed_members,omitempty"`
	AddedMembers   []string `json:"added_members,omitempty"`
	// IsClosing is set by an orderer whose company has approved the closure, until the log has it.
	IsClosing bool `json:"closing,omitempty"`
	// IsUnstarted is set by an orderer whose readiness ignores the collection, because its committee has never had a quorum.
	IsUnstarted bool `json:"is_unstarted,omitempty"`
}

// DescribeStall says what the collection has waited for since the earlier status of the same node, or returns "".
// Empty blocks are no progress, since each leader change adds one.
func (s CollectionStatus) DescribeStall(earlier CollectionStatus) string {
	switch {
	case s.Position == earlier.Position && earlier.WaitingFor != "" && s.WaitingFor != "":
		return s.WaitingFor
	case s.PendingWork == earlier.PendingWork:
		return s.PendingWork
	default:
		return ""
	}
}

// Env is a machine's access to the world. Call it only from the event loop.
type Env interface {
	// Now returns the local clock, which may be wrong and may jump.
	Now() time.Time
	// Send encodes message once, before it returns, and queues it for each peer.
	// Delivery is best effort: a message is dropped while the link is down or
	// its collection's queue on the link is full, if it is too large, and if it is
	// large and a copy is still queued. A link keeps the order of one collection's
	// messages, except that others overtake the batches and fetched blocks that
	// orderers exchange. Safety never depends on the order.
	Send(message *wire.Message, to ...ledger.NodeID)
	// TrackTransmission follows the batches and fetched blocks of collection that are now queued for peer.
	TrackTransmission(collection ledger.CollectionID, peer ledger.NodeID) TransmissionTracker
	// IsLinkDown reports whether the last link event of peer was HandleLinkDown.
	IsLinkDown(peer ledger.NodeID) bool
	// GetWireVersion returns the version of the latest connection to peer, and wire.OldestVersion before the first. It changes
	// only just before HandleLinkUp. A message that is queued for one connection is never sent on a later one.
	GetWireVersion(peer ledger.NodeID) wire.ProtocolVersion
	// NewTimer returns a stopped timer that calls fire on the event loop.
	NewTimer(fire func()) Timer
	// NewPreciseTimer is NewTimer for a timer whose messages must leave at a time that does not
	// depend on the node's input. The event loop pauses for under a millisecond when it fires.
	NewPreciseTimer(fire func()) Timer
	// RunAsync runs work off the event loop, then done on it. Jobs finish in
	// any order, and may start only at the end of the round. work must not use the Env or state that the loop modifies.
	RunAsync(work, done func())
	// Random is a source of unpredictable bytes.
	Random() io.Reader
	// Logger never receives record contents.
	Logger() *slog.Logger
	// RecordLatency adds a sample to the latency breakdown that operators can read.
	RecordLatency(stage Stage, latency time.Duration)
	// ReportMisbehavior records that peer sent what no honest node sends.
	ReportMisbehavior(peer ledger.NodeID, cause error)
	// Fail stops the node because of a storage error or a broken invariant. It
	// returns, but nothing is sent afterwards and no further event runs.
	Fail(cause error)
}

// ResponseInterceptor is an Env of the simulator. Its faults must see a fetched response whole, which Send gets only in chunks.
type ResponseInterceptor interface {
	// InterceptResponse returns the response to send, or nil to drop it. It does not modify its argument.
	InterceptResponse(response *wire.Message, to ledger.NodeID) *wire.Message
}

// TransmissionTracker reports whether some of the tracked messages have neither left this machine nor been
// dropped. sentBytes changes whenever their link makes progress.
type TransmissionTracker func() (sentBytes uint64, isPending bool)

// Timer is a one-shot timer on a monotonic clock.
type Timer interface {
	// Reset schedules the timer to fire after delay, replacing an earlier schedule.
	Reset(delay time.Duration)
	// Stop cancels the schedule; the timer does not fire afterwards.
	Stop()
	// IsRunning reports whether the timer is scheduled. It is false during fire.
	IsRunning() bool
}

// NewPeriodicTimer is Env.NewTimer for a timer that also runs in an idle node. A simulation is quiescent in spite of it.
func NewPeriodicTimer(env Env, fire func()) Timer {
	timer := env.NewTimer(fire)
	if simulated, isSimulated := timer.(interface{ MarkPeriodic() }); isSimulated {
		simulated.MarkPeriodic()
	}
	return timer
}

// StartTimer schedules timer unless it is running.
func StartTimer(timer Timer, delay time.Duration) {
	if !timer.IsRunning() {
		timer.Reset(delay)
	}
}

// StartAlignedTimer schedules timer, unless it is running, for the next
// multiple of period, so that the messages of many timers share one write.
func StartAlignedTimer(env Env, timer Timer, period time.Duration) {
	if !timer.IsRunning() {
		timer.Reset(period - time.Duration(env.Now().UnixNano())%period)
	}
}
