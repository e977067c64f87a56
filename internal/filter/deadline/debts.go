package deadline

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// freeDebtBits is what a few misses cost. They hold no collection, even if the bucket is almost empty for other reasons.
const freeDebtBits = 64

// debtTable holds each partner's debt: the part of the bits that the bucket lacks which was spent on that partner's collections alone.
//
// The filter asks about a collection only while the balance covers the debts of its members. One partner therefore
// cannot empty the bucket, and the rest remains for the collections without it. Debts are public.
type debtTable struct {
	// members has the indexes of each collection's partners.
	members [][]int
	// debts[a][b] was spent on collections that include both partners, so debts[a][a] is the debt of a.
	debts [][]float64
	// hasRival is by partner, and is false if every shared collection includes it, like a spoke's hub. Its debt then holds nothing.
	hasRival []bool
}

func newDebtTable(partners [][]ledger.CompanyID) debtTable {
	members, partnerCount := indexPartners(partners)
	t := debtTable{members: members}
	for partner := range partnerCount {
		t.debts = append(t.debts, make([]float64, partnerCount))
		t.hasRival = append(t.hasRival, slices.ContainsFunc(members, func(each []int) bool { return len(each) > 0 && !slices.Contains(each, partner) }))
	}
	return t
}

// getDebt returns the highest debt of the collection's members beyond freeDebtBits. It omits the largest part that one non-member may have caused.
func (t *debtTable) getDebt(collectionIndex int) (debt float64) {
	members := t.members[collectionIndex]
	for _, member := range members {
		if !t.hasRival[member] {
			continue
		}
		row, omitted := t.debts[member], 0.0
		for other := 0; row[member] > debt && other < len(row); other++ {
			if row[other] > omitted && !slices.Contains(members, other) {
				omitted = row[other]
			}
		}
		debt = max(debt, row[member]-omitted)
	}
	return max(debt-freeDebtBits, 0)
}

// noteSpending takes what bits has paid since it had startBalance. That is a debt of the partners that belong to all of the collections.
// The other debts shrink with the balance, so that only a partner's own collections can use up its part.
func (t *debtTable) noteSpending(bits *bucket, startBalance float64, collectionIndexes ...int) {
	if bits.balance >= startBalance {
		return
	}
	factor := max(bits.balance/startBalance, 1e-9)
	t.scaleDebts(factor)
	if len(collectionIndexes) == 0 {
		return
	}
	debtors := slices.DeleteFunc(slices.Clone(t.members[collectionIndexes[0]]), func(partner int) bool {
		return slices.ContainsFunc(collectionIndexes[1:], func(index int) bool { return !slices.Contains(t.members[index], partner) })
	})
	for _, first := range debtors {
		for _, second := range debtors {
			t.debts[first][second] = t.debts[first][second]/factor + startBalance - bits.balance
		}
	}
}

// scaleDebts takes a factor of at most 1.
func (t *debtTable) scaleDebts(factor float64) {
	for partner := 0; factor < 1 && partner < len(t.debts); partner++ {
		for other, debt := range t.debts[partner] {
			// The processor is slow with subnormal numbers.
			if t.debts[partner][other] = debt * factor; debt < 1e-30 {
				t.debts[partner][other] = 0
			}
		}
	}
}
