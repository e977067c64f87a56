package consensus

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/fetch"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/timing"
	"pinegate.example/cordon/internal/wire"
)

// Archive is a voter of an epoch that has ended. It signs nothing. It serves the
// epoch's blocks, and sends its neighbors the last finalization until they have it.
type Archive struct {
	participant
	endHeight uint64
	// proof is what Storage.SaveEpochEnd wrote.
	proof *wire.Blocks
	// lagging holds the neighbors that are not known to have ended the epoch.
	lagging []ledger.NodeID
	backoff timing.Backoff
	timer   node.Timer
	prefix  ordinaryPrefix
	// formerVoters has the voters of former members that the archive has contacted or heard from.
	formerVoters map[ledger.NodeID]formerVoter
}

// NewArchive returns the archive of an epoch whose last block is at endHeight.
func NewArchive(env node.Env, config Config, storage Storage, endHeight uint64, proof *wire.Blocks) *Archive {
	a := &Archive{participant: newParticipant(env, config, storage), endHeight: endHeight, proof: proof}
	a.lagging, a.timer = a.listNeighbors(), env.NewTimer(a.announceEnd)
	a.prefix.lastHeight, a.formerVoters = endHeight, map[ledger.NodeID]formerVoter{}
	a.backoff = timing.Backoff{Initial: minRelayTimeout, Max: maxGossipBackoff * gossipPeriod}
	return a
}

// Start begins to announce the end.
func (a *Archive) Start() {
	a.backoff.Reset()
	node.StartTimer(a.timer, a.backoff.GetNextDelay())
}

func (a *Archive) announceEnd() {
	a.lagging = slices.DeleteFunc(a.lagging, a.IsFormerMember)
	connected := slices.DeleteFunc(slices.Clone(a.lagging), a.env.IsLinkDown)
	if len(connected) > 0 {
		a.sendStatus(&wire.Status{Request: 1}, connected...)
	}
	if a.announceToFormerMembers() || len(connected) > 0 {
		a.timer.Reset(a.backoff.GetNextDelay())
	}
}

func (a *Archive) sendStatus(status *wire.Status, to ...ledger.NodeID) {
	status.Ended, status.Certificates = true, []*wire.Votes{a.getFinalization()}
	a.send(&wire.Message{Body: &wire.Message_Status{Status: status}}, to...)
}

func (a *Archive) getFinalization() *wire.Votes {
	return a.proof.Blocks[len(a.proof.Blocks)-1].Certificate
}

// CanProveEndTo is false if the epoch ended in a term of a change that omits company, which cannot verify that term's certificates.
func (a *Archive) CanProveEndTo(company ledger.CompanyID) bool {
	term := a.getFinalization().GetTerm()
	change := a.committee.findMembershipChange(term)
	return getTier(term) == 0 || change != nil && change.HasApprover(company)
}

// HandleLinkUp resumes the announcements to a neighbor.
func (a *Archive) HandleLinkUp(peer ledger.NodeID) {
	if delete(a.formerVoters, peer); slices.Contains(a.lagging, peer) || slices.Contains(a.peers, peer) && a.IsFormerMember(peer) {
		a.Start()
	}
}

// HandleMessage processes a message of the epoch, and returns an error if the sender misbehaved.
func (a *Archive) HandleMessage(from ledger.NodeID, message *wire.Message) error {
	if _, isVoter := a.committee.FindSeat(from); !isVoter && message.GetBlockRequest() == nil {
		return fmt.Errorf("%T from a node that is not a voter", message.Body)
	}
	if !slices.Contains(a.committee.Members, from.Cluster().Company) {
		return fmt.Errorf("%T for an epoch before the sender's company was added", message.Body)
	}
	a.noteFormerVoterStatus(from, message.GetStatus())
	if a.isOmitted(from) {
		a.handleOmittedMessage(from, message)
	} else if status := message.GetStatus(); status != nil {
		a.handleStatus(from, status)
	} else if request := a.getWholeRequest(from, message); request != nil {
		a.Fetcher.ServeQuery(from, message, fetch.SelectPriority(request.GetFirstHeight(), a.endHeight), func(respond fetch.Responder) {
			a.serveBlocks(from, request, a.endHeight, a.proof.Blocks[1:], respond)
		})
	}
	return nil
}

// getWholeRequest returns the BlockRequest in message, or nil. A former member gets the batches with their blocks, which saves it the requests for them.
func (a *Archive) getWholeRequest(from ledger.NodeID, message *wire.Message) *wire.BlockRequest {
	request := message.GetBlockRequest()
	if request.GetOmitBatches() && a.IsFormerMember(from) {
		request = proto.CloneOf(request)
		request.OmitBatches = false
	}
	return request
}

func (a *Archive) handleStatus(from ledger.NodeID, status *wire.Status) {
	if status.GetRequest() != 0 {
		a.sendStatus(&wire.Status{AnswerTo: status.Request}, from)
	}
	if status.GetEnded() {
		a.lagging = slices.DeleteFunc(a.lagging, func(peer ledger.NodeID) bool { return peer == from })
	} else if !slices.Contains(a.lagging, from) {
		// It has lost the end with its disk, or with unsynced writes.
		a.lagging = append(a.lagging, from)
		a.Start()
	}
}
