package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func TestKnownBugScopedClientSeesPositionsOfAllDependencies(t *testing.T) {
	runSeed(t, 0, newTopology(1, "a", "a+b"), func(s *scenario) {
		private, shared, member := s.FindCollection("a"), s.FindCollection("a+b"), s.Consortium.GetMember(1)
		s.startNodes()
		c := s.newRawClient(1, 0)
		env := provision.Environment{Random: c.script.Env.Random(), Now: s.Network.Now(), Suite: member.Directory.Suite}
		spec := provision.ClientSpec{Name: "scoped", Scopes: []provision.Scope{{Collection: private.Name}}}
		profile := require.Value(member.BuildClientProfile(env, spec, provisiontest.GetUnusedAddress))
		c.identity = require.Value(submission.NewIdentity(env.Suite, profile.SigningSeed, profile.Credentials))
		sendRead := func(collection ledger.CollectionID) *submission.Sealed {
			return c.sendDraft(private, c.newDraft("read", newRead(collection, c.findKey(0))))
		}
		c.awaitNotExecuted(sendRead(shared.ID), 0, wire.Reason_REASON_UNAUTHORIZED)

		for range 3 {
			s.awaitReceipt(s.submitAdd(2, shared, 0))
		}
		s.runFor(time.Second)
		var violation error
		if position := s.getTip(shared).GetLastPosition(); slices.Contains(c.awaitApplied(sendRead(0), 0).DependencyPositions, position) {
			violation = fmt.Errorf("a client that cannot read %s learns its position %d", shared.Name, position)
		}
		require.ExpectFailure(t, violation, "learns its position")
	})
}
