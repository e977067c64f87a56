package scenarios

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/wire"
)

// Company a replaces more revisions than one offer holds, all before its update. Company b approves the first, and then the last.
func TestReplacedRetentionDoesNotCommit(t *testing.T) {
	runInFormats3And4(t, func(t *testing.T, format ledger.Format) {
		const lastRevision = 20
		s := startSingleNodeTiers(t, format, "a+b")
		collection := s.FindCollection("a+b")
		approveRevisions := func(company ledger.CompanyID, first, last uint32) {
			o := s.GetOperator(company)
			for revision := first; revision <= last; revision++ {
				o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: revision, Seconds: 3600 * uint64(revision)}))
			}
			o.UpdateNodes(func(*sim.Node) bool { return true })
			s.runUntil("the updates", o.IsIdle)
		}
		approveRevisions(1, 1, lastRevision)
		approveRevisions(2, 1, 1)
		s.runFor(time.Minute)
		s.requireApplied(s.submitAdd(1, collection, 0))
		retention := s.getCommittedTip(collection).VersionRetention
		s.requireTrue(retention == nil, "the log has the retention %v, which a has replaced", retention)

		approveRevisions(2, lastRevision, lastRevision)
		s.runUntil("the last revision", func() bool { return s.getCommittedTip(collection).VersionRetention.GetRevision() == lastRevision })
		s.runFor(time.Second)
		s.requireNoPendingChange(1, 2)
	})
}
