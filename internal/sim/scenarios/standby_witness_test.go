package scenarios

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/sim/simnet"
)

// The cluster that votes on a's private collection cannot reach a's seat of the dependency. One orderer of b reaches only
// that cluster, and so gives it an old block as the latest. The answers of b's other orderers are lost until the end.
func TestStandbyNeedsMoreThanOnePartnerOrderersWord(t *testing.T) {
	runSeed(t, 0, sim.NewTopology(2, 1, 0, 0, "a+b", "a"), func(s *scenario) {
		shared, private := s.FindCollection("a+b"), s.FindCollection("a")
		listHosts := func(cluster ledger.ClusterID) (hosts []*simnet.Host) {
			for _, id := range s.Parameters.ListOrderers(cluster) {
				hosts = append(hosts, s.GetNode(id).Host)
			}
			return hosts
		}
		reader := private.Committee[0]
		s.requireTrue(reader != shared.Committee[0], "one cluster has both seats")
		s.startNodes()
		seat, partner := listHosts(shared.Committee[0]), listHosts(shared.Committee[1])
		s.Network.Partition(listHosts(reader), slices.Concat(seat, partner[:3]), simnet.PartitionNoticed)
		s.Network.Partition(partner[3:], slices.Concat(seat, partner[:3]), simnet.PartitionNoticed)
		write := s.submitAdd(2, shared, reader.Shard)
		s.awaitReceipt(write)
		s.runFor(2 * time.Second)
		read := s.submitShardRead(1, private, shared, reader.Shard)
		s.runFor(3 * time.Second)
		s.Network.Heal()
		s.requireReadSeesWrite(read, write)
	})
}
