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
	}
}

// checkLots requires that no lot is doubled or lost, and returns the number that are still in transit at a signer.
func (q *membershipSequence) checkLots(channel *sim.Channel) (openCount int) {
	type copyRecords struct {
		company ledger.CompanyID
		records []string
	}
	var copies [2][]copyRecords
	// A record that is read later can only be further, so an accepted lot is delivered in the second reading of its destination.
	readCopies := func(end int) (read []copyRecords) {
		for _, company := range q.listHolders(channel.Collections[end]) {
			records, err := channel.ReadLots(company, end)
			q.requireNoError(err)
			read = append(read, copyRecords{company, records})
		}
		return read
	}
	copies[0], copies[1] = readCopies(0), readCopies(1)
	laterCopies := [2][]copyRecords{readCopies(0), copies[1]}
	for index, lot := range channel.Lots {
		for _, source := range copies[lot.Source] {
			for _, destination := range laterCopies[1-lot.Source] {
				sent, received := source.records[index], destination.records[index]
				isValid := map[string]bool{
					"": received == "", sim.LotShipped: received == "" || received == sim.LotDelivered,
					sim.LotAccepted: received == sim.LotDelivered, sim.LotRefunded: received == "",
				}[sent]
				q.requireTrue(isValid, "lot %s is %q in %s at company %d, and %q in %s at company %d", lot.Name, sent,
					channel.Collections[lot.Source].Name, source.company, received, channel.Collections[1-lot.Source].Name, destination.company)
			}
			if source.records[index] == sim.LotShipped && slices.Contains(channel.Signers, source.company) {
				openCount++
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
