package contract

import (
	"bytes"
	"errors"
	"slices"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/wire"
)

// A signer that is removed from a source can commit its last block alone, so the other members may lack the marker of its last query.
// They have that block's parent. With Rules.RefundsAfterDeparture, a cluster therefore attests a message only if the parent's state has
// its marker, or if its own company has sent the message. Any member can then record a removed signer's departure.

// minRemovingMemberCount is the fewest members of which a majority can omit one.
const minRemovingMemberCount = 3

// NeedsEarlierMarkers reports whether a cluster attests another company's message only after an earlier block has marked it.
func (env *Environment) NeedsEarlierMarkers() bool {
	return env.Rules.RefundsAfterDeparture && len(env.Registry.collection.Committee)+len(env.AddedMembers) >= minRemovingMemberCount
}

// executeRemoval is executeDeparture for the signers of d's channel that this collection has removed.
func (e *execution) executeRemoval(d *delivery, registry *Registry, references []uint16) *wire.Result {
	signers := ListNonmemberSigners(d.end, e.listMembers())
	if len(signers) == 0 || len(e.RemovedMembers) == 0 || int(d.options.ShardCount) != registry.directory.ShardCount {
		return buildDeliveryRefusal(errors.New("the channel has no removed signer, or the call names other shards than the collection has"))
	}
	if !e.areMessageRecords(references, d.listDepartureKeys()) {
		return buildDeliveryRefusal(errKeyMismatch)
	}
	// An added member's executors may not know which removed member has a signer's name, so the markers of all count.
	for _, signer := range signers {
		departure := &wire.SignerDeparture{Address: bytes.Clone(d.end.GetAddress()), Signer: signer, IsRemoval: true, MarkingCompanies: slices.Clone(e.RemovedMembers)}
		registry = e.recordDeparture(registry, departure)
	}
	return nil
}

// ListNonmemberSigners returns the signers of end that are not among members.
func ListNonmemberSigners(end *channel.End, members []*wire.NamedMember) []string {
	var memberBits uint64
	for _, member := range members {
		memberBits |= end.GetSignerBit(member.Name)
	}
	return end.ListMissingSigners(memberBits)
}
