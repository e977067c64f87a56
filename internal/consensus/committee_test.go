package consensus_test

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/ledger"
)

func buildCommittee(clusterCount, faults int) *consensus.Committee {
	collection := &ledger.Collection{}
	for seat := range clusterCount {
		collection.FirstSeats = append(collection.FirstSeats, &ledger.Seat{Cluster: ledger.ClusterID{Company: ledger.CompanyID(seat + 1)}})
	}
	return consensus.NewCommittee(ledger.Parameters{ShardCount: 1, OrdererFaults: faults}, collection)
}

// isQuorumOfMask applies IsQuorum to the elements of Voters whose bit is set in mask.
func isQuorumOfMask(committee *consensus.Committee, mask uint64) bool {
	set := committee.NewVoterSet()
	for index, voter := range committee.Voters {
		if seat, _ := committee.FindSeat(voter); mask>>index&1 != 0 {
			set.Add(seat, voter.Index())
		}
	}
	return committee.IsQuorum(set)
}

// isNaiveQuorum requires more than two thirds of the orderers in more than two thirds of the clusters.
func isNaiveQuorum(voters []ledger.NodeID, mask uint64) bool {
	sizes, signerCounts := map[ledger.ClusterID]int{}, map[ledger.ClusterID]int{}
	for index, voter := range voters {
		sizes[voter.Cluster()]++
		signerCounts[voter.Cluster()] += int(mask >> index & 1)
	}
	votedCount := 0
	for cluster, size := range sizes {
		if 3*signerCounts[cluster] > 2*size {
			votedCount++
		}
	}
	return 3*votedCount > 2*len(sizes)
}

// Every subset is tested up to 16 voters, and a random sample beyond.
func TestQuorumMatchesNaivePredicate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for faults := range 3 {
		for clusterCount := 1; clusterCount <= 9; clusterCount++ {
			committee := buildCommittee(clusterCount, faults)
			isSampled, maskCount := len(committee.Voters) > 16, uint64(5000)
			if !isSampled {
				maskCount = 1 << len(committee.Voters)
			}
			for mask := range maskCount {
				if isSampled {
					mask = random.Uint64() | random.Uint64()
				}
				if expected := isNaiveQuorum(committee.Voters, mask); isQuorumOfMask(committee, mask) != expected {
					t.Fatalf("f=%d, %d clusters: IsQuorum(%b) is not %t", faults, clusterCount, mask, expected)
				}
			}
		}
	}
}

func TestQuorumsShareAnHonestOrderer(t *testing.T) {
	for _, size := range []struct{ clusterCount, faults int }{{1, 1}, {2, 1}, {3, 1}, {4, 1}, {1, 2}, {2, 2}, {1, 3}, {8, 0}, {9, 0}} {
		committee, clusterSize := buildCommittee(size.clusterCount, size.faults), 3*size.faults+1
		var quorums []uint64
		for mask := range uint64(1) << len(committee.Voters) {
			if isQuorumOfMask(committee, mask) {
				quorums = append(quorums, mask)
			}
		}
		for index, first := range quorums {
			for _, second := range quorums[index:] {
				sharedCount := 0
				for shared := first & second; shared != 0; shared >>= clusterSize {
					sharedCount = max(sharedCount, bits.OnesCount64(shared&(1<<clusterSize-1)))
				}
				if sharedCount <= size.faults {
					t.Fatalf("%+v: quorums %b and %b share at most %d orderers of a cluster", size, first, second, sharedCount)
				}
			}
		}
	}
}
