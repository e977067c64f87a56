package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

// Random runs use this variant. It tests nothing once either machine has stopped voting.
func TestTwinsVariantEquivocates(t *testing.T) {
	runScenario(t, newTopology(1, "a"), func(s *scenario) {
		collection := s.FindCollection("a")
		z := s.GetNode(s.getLeader(collection, 1))
		s.requireTrue(z.RunVariants(0, s.findVariant(ledger.RoleOrderer, "twins")), "%s exceeds the fault bound", z.ID)
		s.startNodes()
		proposals := s.recordProposals(collection)
		s.runSteadyLoad(collection, 3*time.Second)
		s.requireTrue(slices.ContainsFunc(*proposals, func(a *ledger.Header) bool {
			return slices.ContainsFunc(*proposals, func(b *ledger.Header) bool { return a.Hash != b.Hash && a.Term == b.Term && a.Height == b.Height })
		}), "the twins never proposed for the same round")
	})
}
