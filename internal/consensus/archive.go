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
}

// NewArchive returns the archive of an epoch whose last block is at endHeight.
func NewArchive(env node.Env, config Config, storage Storage, endHeight uint64, proof *wire.Blocks) *Archive {
	a := &Archive{participant: newParticipant(env, config, storage), endHeight: endHeight, proof: proof}
	a.lagging, a.timer = a.listNeighbors(), env.NewTimer(a.announceEnd)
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
	if connected := slices.DeleteFunc(slices.Clone(a.lagging), a.env.IsLinkDown); len(connected) > 0 {
		a.sendStatus(&wire.Status{Request: 1}, connected...)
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
	if slices.Contains(a.lagging, peer) {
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
	switch body := message.Body.(type) {
	case *wire.Message_Status:
		a.handleStatus(from, body.Status)
	case *wire.Message_BlockRequest:
		request := body.BlockRequest
		if request.GetOmitBatches() && a.IsFormerMember(from) {
			// The log answers no request of that peer for the omitted batches.
			request = proto.CloneOf(request)
			request.OmitBatches = false
		}
		a.Fetcher.ServeQuery(from, message, fetch.SelectPriority(request.GetFirstHeight(), a.endHeight), func(respond fetch.Responder) {
			a.serveBlocks(from, request, a.endHeight, a.proof.Blocks[1:], respond)
		})
	}
	return nil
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
