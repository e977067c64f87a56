package deadline

import "pinegate.example/cordon/internal/ledger"

// partnerGroupCount bounds the work of a review. Beyond that many partners, several share a group.
const partnerGroupCount = 8

// groupSet has a bit for each group to which a collection belongs. The collections that include one partner
// are all in one group, and the private collection has a group of its own.
//
// Whatever one collection does to the times of another must survive the exclusion of any one group.
// No partner's collections can then cause it, however many they are.
type groupSet uint16

const (
	groupCount            = partnerGroupCount + 1
	privateGroup groupSet = 1 << partnerGroupCount
	allGroups    groupSet = 1<<groupCount - 1
)

// assignGroups takes the other members of each collection.
func assignGroups(partners [][]ledger.CompanyID) []groupSet {
	sets, indexes := make([]groupSet, len(partners)), map[ledger.CompanyID]int{}
	for index, companies := range partners {
		if len(companies) == 0 {
			sets[index] = privateGroup
		}
		for _, company := range companies {
			if _, found := indexes[company]; !found {
				indexes[company] = len(indexes)
			}
			sets[index] |= 1 << (indexes[company] % partnerGroupCount)
		}
	}
	return sets
}

func (s groupSet) hasGroup(index int) bool { return s&(1<<index) != 0 }
