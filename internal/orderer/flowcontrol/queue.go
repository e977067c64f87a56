package flowcontrol

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
)

const (
	// MaxHoldTime is the time after which a held submission is rejected, within a further TargetLatency/4.
	MaxHoldTime = 3 * TargetLatency
	// From maxWaitingBytes of held submissions and unordered reads on, only a client with less than half of an equal
	// share may add to them, and from twice that no client.
	maxWaitingBytes = 16 << 20
	// Only a submission within both limits can be light.
	maxLightBytes, maxLightCredits = 2 << 10, 128 << 10
	// resumeFraction of the window must be reached again before held tickets are admitted, so that they form large batches.
	resumeFraction = 15.0 / 16
	// pollPeriod separates the checks of the window while tickets are held and nothing else happens.
	pollPeriod = TargetLatency / 32
)

type ticketState uint8

const (
	stateRemoved ticketState = iota
	stateHeld
	stateUnordered
	stateOrdered
)

// Ticket is a submission's claim on the window, from its arrival to its answer.
type Ticket struct {
	Connection         ledger.NodeID
	Credits, ByteCount int
	// HasReads marks a submission that may wait for a dependency, and so must not count as slow ordering.
	HasReads bool

	state   ticketState
	account *account
	// queuedAt is when the ticket entered stateHeld or stateUnordered.
	queuedAt time.Time
	// rank is the start tag of start-time fair queueing, and number breaks ties in the order of arrival.
	rank, number int
	finishHold   func(isAdmitted bool)
}

// account holds the totals of one client, over all of its connections.
type account struct {
	ticketCount, heldCount, waitingBytes, admittedCredits int
	// connectionCount is the number of connections with an admitted ticket.
	connectionCount int
	// endRank follows the credits of the last held ticket.
	endRank int
}

// AdmissionQueue holds the submissions for which the window has no room, and admits equal credits of each client.
type AdmissionQueue struct {
	env    node.Env
	window CreditWindow
	// isCongested reports that a queue between admission and the firewall is long.
	isCongested func() bool

	accounts            map[ledger.NodeID]*account
	creditsByConnection map[ledger.NodeID]int
	// held may also contain removed tickets.
	held                          ticketHeap
	heldClientCount, waitingBytes int
	servedRank, nextNumber        int
	// creditsPerByte is that of the admitted tickets, which have admittedBytes, or of the last ones.
	creditsPerByte float64
	admittedBytes  int
	timer          node.Timer
	expiredAt      time.Time
}

// NewAdmissionQueue returns the queue of one of a cluster's originCount orderers, with a window of InitialCredits.
func NewAdmissionQueue(env node.Env, originCount int, isCongested func() bool) *AdmissionQueue {
	q := &AdmissionQueue{
		env: env, window: CreditWindow{window: newWindow(InitialCredits), originCount: float64(originCount)}, isCongested: isCongested,
		accounts: map[ledger.NodeID]*account{}, creditsByConnection: map[ledger.NodeID]int{},
	}
	q.timer = env.NewTimer(q.serveHeld)
	return q
}

// TryAdmit admits ticket if its client is light, or if nothing is held and the window has room.
func (q *AdmissionQueue) TryAdmit(ticket *Ticket) bool {
	now := q.env.Now()
	if ticket.HasReads && !q.canWait(ticket) || (q.heldClientCount > 0 || !q.window.hasRoom(1, q.isCongested(), now)) && !q.isLight(ticket) {
		return false
	}
	q.openAccount(ticket)
	q.admitTicket(ticket, now)
	return true
}

// isLight reports whether ticket is small, and its client has either no other or less than its part of the origin's guaranteed credits.
func (q *AdmissionQueue) isLight(ticket *Ticket) bool {
	client := q.accounts[ticket.Connection.GetClient()]
	return ticket.ByteCount <= maxLightBytes && ticket.Credits <= maxLightCredits &&
		(client == nil || client.heldCount == 0 && float64(client.admittedCredits*len(q.accounts)) < q.window.getGuaranteedCredits())
}

// TryHold queues a ticket that TryAdmit has refused, unless too many bytes wait. finishHold runs when the ticket is
// admitted, or when it is removed after MaxHoldTime. It does not run after Remove.
func (q *AdmissionQueue) TryHold(ticket *Ticket, finishHold func(isAdmitted bool)) bool {
	if !q.canWait(ticket) {
		return false
	}
	client := q.openAccount(ticket)
	ticket.queuedAt, ticket.finishHold = q.env.Now(), finishHold
	ticket.rank, ticket.number = max(q.servedRank, client.endRank), q.nextNumber
	client.endRank, q.nextNumber = ticket.rank+ticket.Credits, q.nextNumber+1
	q.setState(ticket, stateHeld)
	heap.Push(&q.held, ticket)
	node.StartTimer(q.timer, pollPeriod)
	return true
}

func (q *AdmissionQueue) canWait(ticket *Ticket) bool {
	if q.waitingBytes < maxWaitingBytes {
		return true
	}
	client := q.accounts[ticket.Connection.GetClient()]
	return q.waitingBytes < 2*maxWaitingBytes && (client == nil || client.waitingBytes < maxWaitingBytes/(2*len(q.accounts)))
}

func (q *AdmissionQueue) openAccount(ticket *Ticket) *account {
	id := ticket.Connection.GetClient()
	if ticket.account = q.accounts[id]; ticket.account == nil {
		ticket.account = &account{}
		q.accounts[id] = ticket.account
	}
	ticket.account.ticketCount++
	return ticket.account
}

func (q *AdmissionQueue) admitTicket(ticket *Ticket, now time.Time) {
	ticket.queuedAt = now
	q.setState(ticket, stateUnordered)
	q.addAdmitted(ticket, 1)
}

// addAdmitted takes a sign of 1 for an admitted ticket, and of -1 for its removal.
func (q *AdmissionQueue) addAdmitted(ticket *Ticket, sign int) {
	credits := sign * ticket.Credits
	q.window.admittedCredits += credits
	ticket.account.admittedCredits += credits
	if q.admittedBytes += sign * ticket.ByteCount; q.admittedBytes > 0 {
		q.creditsPerByte = float64(q.window.admittedCredits) / float64(q.admittedBytes)
	}
	total := q.creditsByConnection[ticket.Connection] + credits
	if total == 0 {
		delete(q.creditsByConnection, ticket.Connection)
		ticket.account.connectionCount--
		return
	}
	if q.creditsByConnection[ticket.Connection] = total; total == credits {
		ticket.account.connectionCount++
	}
}

// setState moves ticket between the totals of the held and of the unordered tickets.
func (q *AdmissionQueue) setState(ticket *Ticket, next ticketState) {
	previous, client := ticket.state, ticket.account
	ticket.state = next
	addWaitingBytes := func(state ticketState, byteCount int) {
		if state == stateHeld || state == stateUnordered && ticket.HasReads {
			client.waitingBytes += byteCount
			q.waitingBytes += byteCount
		}
	}
	addWaitingBytes(previous, -ticket.ByteCount)
	addWaitingBytes(next, ticket.ByteCount)
	if previous == stateHeld {
		if ticket.finishHold, client.heldCount = nil, client.heldCount-1; client.heldCount == 0 {
			q.heldClientCount--
		}
	}
	switch {
	case next == stateHeld:
		if client.heldCount++; client.heldCount == 1 {
			q.heldClientCount++
		}
	case ticket.HasReads:
	case next == stateUnordered:
		q.window.addUnordered(ticket)
	case previous == stateUnordered:
		q.window.removeUnordered(ticket)
	}
}

// NoteOrdered takes a ticket whose submission is in a delivered block.
func (q *AdmissionQueue) NoteOrdered(ticket *Ticket) {
	if ticket.state == stateUnordered {
		q.setState(ticket, stateOrdered)
	}
}

// Remove takes a ticket in any state whose submission is answered, rejected or forgotten.
func (q *AdmissionQueue) Remove(ticket *Ticket) {
	switch ticket.state {
	case stateRemoved:
		return
	case stateHeld:
		ticket.account.endRank -= ticket.Credits
	default:
		q.addAdmitted(ticket, -1)
	}
	q.setState(ticket, stateRemoved)
	if ticket.account.ticketCount--; ticket.account.ticketCount == 0 {
		delete(q.accounts, ticket.Connection.GetClient())
	}
}

// serveHeld admits the tickets for which the window has room, and removes those that have reached MaxHoldTime.
func (q *AdmissionQueue) serveHeld() {
	now := q.env.Now()
	for fraction := resumeFraction; q.heldClientCount > 0 && q.window.hasRoom(fraction, q.isCongested(), now); fraction = 1 {
		if ticket := heap.Pop(&q.held).(*Ticket); ticket.state == stateHeld {
			finishHold := ticket.finishHold
			q.servedRank = max(q.servedRank, ticket.rank)
			q.admitTicket(ticket, now)
			finishHold(true)
		}
	}
	if timing.GetRemaining(TargetLatency/4, q.expiredAt, now) == 0 {
		q.expiredAt = now
		q.removeExpired(now)
	}
	if q.heldClientCount == 0 {
		q.held = nil
	} else {
		node.StartTimer(q.timer, pollPeriod)
	}
}

func (q *AdmissionQueue) removeExpired(now time.Time) {
	q.held = slices.DeleteFunc(q.held, func(ticket *Ticket) bool {
		if finishHold := ticket.finishHold; ticket.state == stateHeld && timing.GetRemaining(MaxHoldTime, ticket.queuedAt, now) == 0 {
			q.Remove(ticket)
			finishHold(false)
		}
		return ticket.state != stateHeld
	})
	heap.Init(&q.held)
}

// scheduleServing defers serveHeld to an event of its own, since its callers are in the middle of a delivery or a release.
func (q *AdmissionQueue) scheduleServing() {
	if len(q.held) > 0 {
		q.timer.Reset(0)
	}
}

// NoteDelivered takes each delivered block with a batch of this cluster, and the credits of those batches.
func (q *AdmissionQueue) NoteDelivered(height uint64, credits int) {
	q.window.noteDelivered(height, float64(credits), true, q.env.Now())
	q.scheduleServing()
}

// NoteAnswered takes the height of a verified release. If that block was unanswered, it returns when it was delivered.
func (q *AdmissionQueue) NoteAnswered(height uint64) (deliveredAt time.Time, found bool) {
	last, found := q.window.noteAnswered(height, q.env.Now())
	q.scheduleServing()
	return last.deliveredAt, found && last.height == height
}

// GetAdmittedBytes returns the size of the admitted submissions that are unanswered.
func (q *AdmissionQueue) GetAdmittedBytes() int { return q.admittedBytes }

// GetAnsweredHeight returns the highest argument of NoteAnswered.
func (q *AdmissionQueue) GetAnsweredHeight() uint64 { return q.window.answeredHeight }

// FindUnansweredBlock returns the lowest argument of NoteDelivered that NoteAnswered has not reached.
func (q *AdmissionQueue) FindUnansweredBlock() (height uint64, found bool) {
	if len(q.window.owed) == 0 {
		return 0, false
	}
	return q.window.owed[0].height, true
}

// ComputeShare returns the positive number of credits that connection should have unanswered at this origin: those that are
// admitted, and as many more as the queue can hold, and serve well within MaxHoldTime.
func (q *AdmissionQueue) ComputeShare(connection ledger.NodeID) uint64 {
	size := q.window.getSize(q.env.Now())
	headroom := size / (4 * q.window.originCount)
	if q.heldClientCount == 0 {
		// While the window is not full, the connection can go on through a stall of the ordering, or start a burst.
		headroom = max(headroom, (size-q.window.getWork())/2, InitialCredits/2)
	}
	headroom = min(headroom, max(q.creditsPerByte, 1)*maxWaitingBytes/2)
	if client := q.accounts[connection.GetClient()]; q.heldClientCount > 0 && client != nil {
		headroom /= float64(max(client.connectionCount, 1))
	}
	return uint64(q.creditsByConnection[connection] + int(headroom)/max(q.heldClientCount, 1) + 1)
}

// ticketHeap orders tickets by rank, the lowest first.
type ticketHeap []*Ticket

func (h ticketHeap) Len() int { return len(h) }
func (h ticketHeap) Less(a, b int) bool {
	return cmp.Or(h[a].rank-h[b].rank, h[a].number-h[b].number) < 0
}
func (h ticketHeap) Swap(a, b int)   { h[a], h[b] = h[b], h[a] }
func (h *ticketHeap) Push(added any) { *h = append(*h, added.(*Ticket)) }

func (h *ticketHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
