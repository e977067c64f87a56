package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// listStalledNodes returns the nodes of cluster at which "cordon status" reports a stall.
func (s *scenario) listStalledNodes(cluster ledger.ClusterID, collection *ledger.Collection) (stalled, others []ledger.NodeID) {
	earlier := map[ledger.NodeID]node.CollectionStatus{}
	ids := slices.DeleteFunc(s.Parameters.ListCompanyNodes(cluster.Company), func(id ledger.NodeID) bool { return id.Cluster() != cluster })
	for _, id := range ids {
		earlier[id] = s.getStatus(id, collection)
	}
	s.runFor(time.Second)
	for _, id := range ids {
		if s.getStatus(id, collection).DescribeStall(earlier[id]) != "" {
			stalled = append(stalled, id)
		} else {
			others = append(others, id)
		}
	}
	return stalled, others
}

// An operator host sees one tier, perhaps of one shard. No link breaks here, so nothing else shows the stall.
func TestStatusShowsStallInEveryTierThatHoldsTheTransaction(t *testing.T) {
	isReleaseTo := func(role ledger.Role) func(ledger.ClusterID, ledger.NodeID, *wire.Message) bool {
		return func(_ ledger.ClusterID, to ledger.NodeID, message *wire.Message) bool {
			return to.Role() == role && message.GetRelease() != nil
		}
	}
	orderers, outerTiers := []ledger.Role{ledger.RoleOrderer}, []ledger.Role{ledger.RoleOrderer, ledger.RoleFilter}
	for name, test := range map[string]struct {
		isDropped     func(observed ledger.ClusterID, to ledger.NodeID, message *wire.Message) bool
		expectedRoles []ledger.Role
	}{
		"silent partner": {func(_ ledger.ClusterID, to ledger.NodeID, _ *wire.Message) bool {
			return to.Cluster().Company == 2
		}, orderers},
		"silent filters":   {isReleaseTo(ledger.RoleOrderer), orderers},
		"silent executors": {isReleaseTo(ledger.RoleFilter), outerTiers},
		"silent executors of another shard": {func(observed ledger.ClusterID, to ledger.NodeID, _ *wire.Message) bool {
			return to.Role() == ledger.RoleExecutor && to.Cluster().Shard != observed.Shard
		}, []ledger.Role{ledger.RoleOrderer, ledger.RoleFilter, ledger.RoleExecutor}},
	} {
		t.Run(name, func(t *testing.T) {
			// One shard holds the seat, and the other follows it.
			for shard := range 2 {
				runSeed(t, 0, newTopology(2, "a+b"), func(s *scenario) {
					collection, cluster := s.FindCollection("a+b"), ledger.ClusterID{Company: 1, Shard: shard}
					s.startNodes()
					s.awaitReceipt(s.submitAdd(1, collection, shard))
					s.isDropped = func(to ledger.NodeID, message *wire.Message) bool { return test.isDropped(cluster, to, message) }
					c := s.newRawClient(1, 0)
					var adds []*wire.Operation
					for _, key := range [][]byte{c.findKey(shard), c.findKey(1 - shard)} {
						adds = append(adds, &wire.Operation{Kind: &wire.Operation_Add{Add: &wire.Add{Key: key, Amount: 1}}})
					}
					c.sendDraft(collection, c.newDraft("both shards", adds...))
					s.runFor(time.Second)
					c.sendDraft(collection, c.newDraft("one shard", adds[0]))
					s.runFor(3 * time.Second)
					_, others := s.listStalledNodes(cluster, collection)
					for _, id := range others {
						// Outside the seat, only its origin holds an unordered shared batch.
						isHolder := name != "silent partner" || id.Index() == 0 || cluster == collection.Committee[0]
						s.requireTrue(!isHolder || !slices.Contains(test.expectedRoles, id.Role()), "%s shows no stall", id)
					}

					s.isDropped = nil
					s.awaitReceipt(s.submitAdd(2, collection, shard))
					s.runFor(10 * time.Second)
					stalled, _ := s.listStalledNodes(cluster, collection)
					s.requireTrue(len(stalled) == 0, "%v show a stall after its end", stalled)
				})
			}
		})
	}
}

func TestUndecryptableSubmissionShowsNoStall(t *testing.T) {
	runSeed(t, 0, newTopology(1, "a"), func(s *scenario) {
		collection, cluster := s.FindCollection("a"), ledger.ClusterID{Company: 1}
		faulty := s.makeFaulty(cluster.Orderer(3))
		s.startNodes()
		c := s.newRawClient(1, 0)
		sealed := c.sealDraft(collection, c.newDraft("payment", newPayment(c.findKey(0))))
		faulty.InjectSubmission(collection, faulty.RelabelSubmission(sealed.Encoded, func(e *wire.Envelope) { e.TransactionCount++ }))
		s.runFor(time.Minute)
		s.requireTrue(s.getTip(collection).GetLastPosition() > 0, "the submission was not ordered")
		stalled, _ := s.listStalledNodes(cluster, collection)
		s.requireTrue(len(stalled) == 0, "%v show a stall in an idle collection", stalled)

		s.awaitReceipt(s.submitAdd(1, collection, 0))
		s.runFor(10 * time.Second)
		stalled, _ = s.listStalledNodes(cluster, collection)
		s.requireTrue(len(stalled) == 0, "%v show a stall after a later reply", stalled)
	})
}
