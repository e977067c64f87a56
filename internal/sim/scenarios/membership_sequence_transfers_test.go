package scenarios

import (
	"fmt"
	"slices"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
)

const (
	channelsPerSequence = 2
	// maxRelayRounds covers a round for each verdict's signers, and those in which the first block of a term attests nothing.
	maxRelayRounds = 5
	relayDuration  = 3 * time.Second
)

// createChannels connects random pairs of collections that share a member, of which the first is shared.
func (q *membershipSequence) createChannels() {
	for len(q.channels) < channelsPerSequence {
		first, second := q.Collections[q.Random.IntN(len(q.Collections))], q.Collections[q.Random.IntN(len(q.Collections))]
		if first == second || first.CountMembers() == 1 || !slices.ContainsFunc(first.ListMembers(), second.HasMember) {
			continue
		}
		channel, err := q.CreateChannel(fmt.Sprint("route", len(q.channels)), [2]*ledger.Collection{first, second})
		q.requireNoError(err)
		q.t.Logf("channel between %s and %s", first.Name, second.Name)
		q.channels = append(q.channels, channel)
	}
}

// listHolders returns the companies whose copies of collection count: its members, or those that closed it together.
func (q *membershipSequence) listHolders(collection *ledger.Collection) []ledger.CompanyID {
	if closers := q.closers[collection.ID]; closers != nil {
		return closers
	}
	return q.members[collection.ID]
}

// startTransfers ships a lot from each end, and relays some earlier lots again. It awaits nothing, so the steps race with the next change.
func (q *membershipSequence) startTransfers() {
	for _, channel := range q.channels {
		for _, lot := range channel.Lots {
			if q.Random.IntN(3) == 0 {
				channel.RelayLot(q.drawCompany(channel.Signers), lot)
			}
		}
		for end, collection := range channel.Collections {
			channel.ShipLot(q.drawCompany(q.listHolders(collection)), end)
		}
		q.relayDepartures(channel)
	}
}

// relayDepartures asks the copies that signers have lost. One that is not closed yet answers later, so the departure races with the relay.
func (q *membershipSequence) relayDepartures(channel *sim.Channel) {
	for end, collection := range channel.Collections {
		for _, signer := range channel.Signers {
			if q.hasDepartures && !slices.Contains(q.listHolders(collection), signer) {
				channel.RelayDeparture(signer, end)
				headers := q.ListHeaders(collection)
				if removed := headers[len(headers)-1].Membership.GetRemovedMembers(); slices.Contains(removed, uint32(signer)) {
					channel.RelayRemoval(q.listHolders(collection)[0], end)
				}
			}
		}
	}
}

// lotRecords has the record of each lot in one company's copy of one end.
type lotRecords struct {
	company ledger.CompanyID
	records []string
}

func (q *membershipSequence) readLots(channel *sim.Channel) (copiesByEnd [2][]lotRecords) {
	for end, collection := range channel.Collections {
		for _, company := range q.listHolders(collection) {
			records, err := channel.ReadLots(company, end)
			q.requireNoError(err)
			copiesByEnd[end] = append(copiesByEnd[end], lotRecords{company, records})
		}
	}
	return copiesByEnd
}

// isLotConserved takes a lot's records at its source and its destination. Transfers may continue between the two reads.
func isLotConserved(sent, received string, isSourceReadFirst bool) bool {
	isDelivered := received == sim.LotDelivered
	return (isDelivered || received == "") && map[string]bool{
		"": !isDelivered || isSourceReadFirst, sim.LotShipped: true, sim.LotAccepted: isDelivered || !isSourceReadFirst, sim.LotRefunded: !isDelivered,
	}[sent]
}

// checkLots requires that no lot is doubled or lost, and returns the number that are still in transit at a signer.
func (q *membershipSequence) checkLots(channel *sim.Channel) (openCount int) {
	readings := [2][2][]lotRecords{q.readLots(channel), q.readLots(channel)}
	for index, lot := range channel.Lots {
		for sourceReading := range readings {
			for _, source := range readings[sourceReading][lot.Source] {
				sent := source.records[index]
				for _, destination := range readings[1-sourceReading][1-lot.Source] {
					q.requireTrue(isLotConserved(sent, destination.records[index], sourceReading == 0),
						"lot %s is %q in %s at company %d, and %q in %s at company %d", lot.Name, sent, channel.Collections[lot.Source].Name,
						source.company, destination.records[index], channel.Collections[1-lot.Source].Name, destination.company)
				}
				if sourceReading == 1 && sent == sim.LotShipped && slices.Contains(channel.Signers, source.company) {
					openCount++
				}
			}
		}
	}
	return openCount
}

// finishTransfers relays every lot at every signer. All lots must settle unless a signer was removed from an end.
func (q *membershipSequence) finishTransfers() {
	for _, channel := range q.channels {
		isIntact := containsAll(q.listHolders(channel.Collections[0]), channel.Signers) && containsAll(q.listHolders(channel.Collections[1]), channel.Signers)
		for round := 1; ; round++ {
			q.relayDepartures(channel)
			for _, signer := range channel.Signers {
				for _, lot := range channel.Lots {
					channel.RelayLot(signer, lot)
				}
				if isIntact {
					q.requireNoError(channel.AwaitRequests(signer))
				} else {
					q.runFor(relayDuration) // A removed signer's copy answers nothing until it is closed.
				}
			}
			openCount := q.checkLots(channel)
			if openCount == 0 || !isIntact && round == 2 {
				break
			}
			q.requireTrue(round < maxRelayRounds, "%d lots between %s and %s are in transit", openCount, channel.Collections[0].Name, channel.Collections[1].Name)
		}
	}
}
