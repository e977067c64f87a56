package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// endChange is what happens to one end of the channel.
type endChange int

const (
	endStaysOpen endChange = iota
	endClosesWithSigner
	endClosesWithoutSigner
	endRemovesSigner
	endChangeCount
)

func (e endChange) omitsSigner() bool { return e >= endClosesWithoutSigner }
func (e endChange) isClosure() bool   { return e == endClosesWithSigner || e == endClosesWithoutSigner }

// TestLotsAreConservedAcrossClosuresAndRemovals runs each pair of changes, with deliveries that are abandoned or cut off at random steps.
func TestLotsAreConservedAcrossClosuresAndRemovals(t *testing.T) {
	runInTransferFormats(t, func(t *testing.T, format ledger.Format) {
		for pair := range endChangeCount * endChangeCount {
			changes := map[string]endChange{sourceName: pair / endChangeCount, destinationName: pair % endChangeCount}
			t.Run(fmt.Sprint("source ", changes[sourceName], " destination ", changes[destinationName]), func(t *testing.T) {
				t.Parallel()
				random := rand.New(rand.NewPCG(uint64(pair), uint64(format)))
				runSupplyChain(t, format, random.Uint64(), func(s *supplyChain) { s.checkConservation(random, format, changes) })
			})
		}
	})
}

func (s *supplyChain) checkConservation(random *rand.Rand, format ledger.Format, changes map[string]endChange) {
	s.rejectLots()
	var lots []string
	shipLots := func() {
		for _, kind := range []string{"good", "bad", "good"} {
			lot := fmt.Sprint(kind, len(lots))
			if s.callSource("produce", lot).Status == StatusApplied {
				lots = append(lots, lot)
				s.callSource("ship", lot)
			}
		}
	}
	order := []string{sourceName, destinationName}
	random.Shuffle(len(order), func(a, b int) { order[a], order[b] = order[b], order[a] })
	for _, collection := range order {
		shipLots()
		heal := func() {}
		if changes[collection].omitsSigner() {
			heal = s.cutSignerAfter(collection, 1+random.IntN(4))
		}
		s.runRelay(time.Duration(random.IntN(400)) * time.Millisecond)
		switch changes[collection] {
		case endClosesWithSigner:
			s.closeCollection(collection, s.members[collection]...)
		case endClosesWithoutSigner:
			s.closeCollection(collection, s.members[collection][:2]...)
		case endRemovesSigner:
			s.removeSigner(collection)
		}
		heal()
	}
	shipLots()
	source, isBroken := changes[sourceName], changes[sourceName].omitsSigner() || changes[destinationName].omitsSigner()
	if isBroken && !source.isClosure() {
		s.installContract(sourceName, s.lotsSource+refundSource)
		for _, lot := range lots {
			if s.getLotStatus(hospitalID, destinationName, lot) == "absent" {
				s.callSource("refund", lot)
			}
		}
	}
	for _, collection := range order {
		if changes[collection].omitsSigner() {
			s.closeCollection(collection, signerID)
		}
	}
	s.runRelay(10 * time.Second)

	// After a closure, only a signer's copy gets verdicts.
	reader := makerID
	if source == endClosesWithSigner {
		reader = signerID
	}
	canSettle := !isBroken && (!source.isClosure() || format.GetRules().SettlesAfterClosure)
	for _, lot := range lots {
		isValid := false
		statuses := s.getLotStatus(reader, sourceName, lot) + " " + s.getLotStatus(hospitalID, destinationName, lot)
		switch statuses {
		case "gone here", "here absent":
			isValid = true
		case "in_transit here":
			isValid = !canSettle
		case "in_transit absent":
			isValid = !canSettle && source.isClosure()
		}
		if !isValid {
			s.t.Errorf("lot %s is %q in the source and the destination", lot, statuses)
		}
	}
}
