package orderer

import (
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// answerKeyCheck includes approved rotations, because this orderer may learn of a commit late.
func (o *Orderer) answerKeyCheck(client ledger.NodeID, request *wire.Message) {
	id, answer := ledger.CollectionID(request.Collection), &wire.KeyCheck{AskedAtNs: request.GetKeyCheck().AskedAtNs}
	if collection := o.directory.FindCollection(id); collection != nil {
		for _, approval := range collection.Approvals {
			answer.KeyEpoch = max(answer.KeyEpoch, approval.KeyEpoch)
		}
	}
	if log := o.logByID[id]; log != nil {
		answer.KeyEpoch = max(answer.KeyEpoch, log.history.committed.KeyEpoch)
		answer.FormatVersion = log.history.committed.FormatVersion
		answer.AnsweredAtNs = log.getAdmissionTime().UnixNano()
		answer.RestartPosition = max(log.collection.Restarts.GetPosition(), log.history.committed.Restarts.GetPosition())
		answer.HasClosureByHalf = o.env.GetWireVersion(client) >= wire.Version5 && slices.ContainsFunc(log.collection.ListMembershipChanges(),
			func(change *ledger.MembershipChange) bool { return change.IsClosureByHalf(log.history.committed) })
	}
	answer.KeyCertificate = o.releaseKey.Certificate
	o.env.Send(&wire.Message{Collection: request.Collection, Body: &wire.Message_KeyCheck{KeyCheck: answer}}, client)
}

// getAdmissionTime returns the later of this orderer's clock and the last block's timestamp,
// so that a member whose clocks are behind those of the quorum can still submit.
func (l *collectionLog) getAdmissionTime() time.Time {
	return time.Unix(0, max(l.env.Now().UnixNano(), l.history.committed.TimestampNs))
}
