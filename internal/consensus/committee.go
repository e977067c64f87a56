package consensus

import (
	"math/bits"
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// Committee is the voters of one epoch of a collection: the orderers of one cluster per member.
type Committee struct {
	collection *ledger.Collection
	faults     int
	// Members has the company of each seat, ascending.
	Members []ledger.CompanyID
	// Voters lists the orderers by seat and then by index.
	Voters []ledger.NodeID
	Epoch  uint32
	// Genesis is the collection's genesis, or the last block of the previous epoch.
	Genesis *ledger.Header

	seats []*ledger.Seat
	// turnOffset continues the previous epoch's sequence of leaders.
	turnOffset uint64
}

// NewCommittee returns the committee of collection's first epoch or, at a member that was added, of the epoch after its join block.
func NewCommittee(parameters ledger.Parameters, collection *ledger.Collection) *Committee {
	committee := &Committee{collection: collection, faults: parameters.OrdererFaults, seats: collection.FirstSeats, Genesis: ledger.NewGenesisHeader(collection)}
	for _, seat := range committee.seats {
		committee.Members = append(committee.Members, seat.Cluster.Company)
		committee.Voters = append(committee.Voters, parameters.ListOrderers(seat.Cluster)...)
	}
	committee.Epoch = GetFirstEpoch(collection)
	committee.restartLeadersAfterAddition()
	return committee
}

// GetFirstEpoch returns the epoch of NewCommittee.
func GetFirstEpoch(collection *ledger.Collection) uint32 {
	if collection.JoinBlock == nil {
		return 0
	}
	return GetNextEpoch(collection.JoinBlock)
}

// restartLeadersAfterAddition derives the sequence of leaders from a join block alone. The new member, which starts last, leads last.
func (c *Committee) restartLeadersAfterAddition() {
	if addition := c.Genesis.Change.GetAddition(); addition != nil {
		firstTurn := uint64(slices.Index(c.Members, addition.GetCompany()) + 1)
		c.turnOffset = firstTurn - FirstTerm - uint64(c.collection.ID>>32) // GetLeader's sum wraps around.
	}
}

// ListSeats returns the read-only seats of Members.
func (c *Committee) ListSeats() []*ledger.Seat { return c.seats }

// BuildNext returns the committee that follows end, a committed block that ends c's epoch, in the log of the member owner.
func (c *Committee) BuildNext(directory *ledger.Directory, owner ledger.CompanyID, end *ledger.Header) *Committee {
	next := *c
	next.Epoch, next.Genesis, next.turnOffset = c.Epoch+1, end, c.turnOffset+GetTermNumber(end.Term)-FirstTerm
	next.Members, next.seats, next.Voters = end.ListOrderingMembers(owner), nil, nil
	for _, company := range next.Members {
		var seat *ledger.Seat
		if changed := end.Change.GetNewSeat(); ledger.CompanyID(changed.GetCompany()) == company {
			seat = directory.NewSeat(changed)
		} else {
			seat = c.seats[slices.Index(c.Members, company)]
		}
		next.seats, next.Voters = append(next.seats, seat), append(next.Voters, directory.ListOrderers(seat.Cluster)...)
	}
	next.restartLeadersAfterAddition()
	return &next
}

// GetFirstTerm returns the first term of the epoch.
func (c *Committee) GetFirstTerm() uint64 { return uint64(c.Epoch)<<epochShift | FirstTerm }

// GetGeneration returns that of the keys in the seat of company, which must be a member.
func (c *Committee) GetGeneration(company ledger.CompanyID) uint32 {
	return c.seats[slices.Index(c.Members, company)].Generation
}

// GetCluster returns the cluster that holds the seat of company, or the zero value if it has none.
func (c *Committee) GetCluster(company ledger.CompanyID) ledger.ClusterID {
	seat := slices.Index(c.Members, company)
	if seat < 0 {
		return ledger.ClusterID{}
	}
	return c.getVoter(seat, 0).Cluster()
}

func (c *Committee) countSeats() int { return len(c.Members) }

// maxAllToAllVoterCount is the size up to which two fewer hops per vote are worth more than the messages that relays save.
const maxAllToAllVoterCount = 8

// IsLarge reports whether the votes always travel through relays.
func (c *Committee) IsLarge() bool { return len(c.Voters) > maxAllToAllVoterCount }

func (c *Committee) getClusterSize() int { return 3*c.faults + 1 }

func (c *Committee) getVoter(seat, index int) ledger.NodeID {
	return c.Voters[seat*c.getClusterSize()+index]
}

// FindSeat returns the seat of a voter.
func (c *Committee) FindSeat(id ledger.NodeID) (seat int, isVoter bool) {
	seat = slices.Index(c.Members, id.Cluster().Company)
	return seat, seat >= 0 && id.Index() < c.getClusterSize() && c.getVoter(seat, id.Index()) == id
}

// GetLeader returns the leader of term. Successive leaders belong to different
// members, and every voter leads in turn.
func (c *Committee) GetLeader(term uint64) ledger.NodeID {
	turn := uint64(c.collection.ID>>32) + c.turnOffset + GetTermNumber(term)
	seatCount := uint64(c.countSeats())
	return c.getVoter(int(turn%seatCount), int(turn/seatCount%uint64(c.getClusterSize())))
}

// VoterSet holds, for each seat, a bit per orderer.
type VoterSet []uint32

// NewVoterSet returns an empty set.
func (c *Committee) NewVoterSet() VoterSet { return make(VoterSet, c.countSeats()) }

// Add inserts the orderer with the given seat and index, and reports whether it was absent.
func (s VoterSet) Add(seat, index int) bool {
	wasAbsent := !s.contains(seat, index)
	s[seat] |= 1 << index
	return wasAbsent
}

func (s VoterSet) contains(seat, index int) bool { return s[seat]&(1<<index) != 0 }

func (s VoterSet) countSeat(seat int) int { return bits.OnesCount32(s[seat]) }

// hasClusterVoted reports whether set holds 2f+1 orderers of a seat.
func (c *Committee) hasClusterVoted(set VoterSet, seat int) bool {
	return set.countSeat(seat) >= 2*c.faults+1
}

// IsQuorum reports whether more than two thirds of the clusters have voted, without that of a joining member. Any
// two quorums share a cluster, and in it an honest orderer.
func (c *Committee) IsQuorum(set VoterSet) bool {
	return c.isQuorumOfSeats(func(seat int) bool { return seat < len(set) && c.hasClusterVoted(set, seat) })
}

func (c *Committee) isQuorumOfSeats(isIncluded func(seat int) bool) bool {
	seatCount, includedCount := 0, 0
	for seat, company := range c.Members {
		if c.Genesis.IsJoining(company) {
			continue
		}
		if seatCount++; isIncluded(seat) {
			includedCount++
		}
	}
	return includedCount >= CountQuorumClusters(seatCount)
}

// FindJoiningSeat returns the cluster of the member that counts for no quorum in this epoch.
func (c *Committee) FindJoiningSeat() (_ ledger.ClusterID, found bool) {
	company := ledger.CompanyID(c.Genesis.Membership.GetJoiningMember())
	return c.GetCluster(company), company != 0
}

// CountQuorumClusters returns the number of clusters in a quorum of a collection with memberCount members.
func CountQuorumClusters(memberCount int) int { return 2*memberCount/3 + 1 }

// ContainsQuorum reports whether the voters among ids are a quorum.
func (c *Committee) ContainsQuorum(ids []ledger.NodeID) bool { return c.IsQuorum(c.collectVoters(ids)) }

func (c *Committee) collectVoters(ids []ledger.NodeID) VoterSet {
	set := c.NewVoterSet()
	for _, id := range ids {
		if seat, isVoter := c.FindSeat(id); isVoter {
			set.Add(seat, id.Index())
		}
	}
	return set
}
