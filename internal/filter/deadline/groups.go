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

// indexPartners takes the other members of each collection, and numbers them from 0.
func indexPartners(partners [][]ledger.CompanyID) (members [][]int, partnerCount int) {
	members, indexes := make([][]int, len(partners)), map[ledger.CompanyID]int{}
	for collectionIndex, companies := range partners {
		for _, company := range companies {
			if _, found := indexes[company]; !found {
				indexes[company] = len(indexes)
			}
			members[collectionIndex] = append(members[collectionIndex], indexes[company])
		}
	}
	return members, len(indexes)
}

// assignGroups takes the other members of each collection.
func assignGroups(partners [][]ledger.CompanyID) []groupSet {
	members, _ := indexPartners(partners)
	sets := make([]groupSet, len(members))
	for collectionIndex, indexes := range members {
		if len(indexes) == 0 {
			sets[collectionIndex] = privateGroup
		}
		for _, index := range indexes {
			sets[collectionIndex] |= 1 << (index % partnerGroupCount)
		}
	}
	return sets
}

func (s groupSet) hasGroup(index int) bool { return s&(1<<index) != 0 }
