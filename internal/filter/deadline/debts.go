package deadline

import (
	"slices"

	"pinegate.example/cordon/internal/ledger"
)

// debtTable holds each partner's debt: the part of the bits that the bucket lacks which was spent only on that partner's collections.
//
// The filter polls a collection only while the balance covers the debt of each of its members. One partner can therefore take half to
// two thirds of the balance, and the rest remains for the collections without it. Debts are public.
type debtTable struct {
	// partnerIndexes is by collection, and indexes debts.
	partnerIndexes [][]int
	debts          []float64
}

func newDebtTable(partners [][]ledger.CompanyID) debtTable {
	t, indexes := debtTable{partnerIndexes: make([][]int, len(partners))}, map[ledger.CompanyID]int{}
	for collectionIndex, companies := range partners {
		for _, company := range companies {
			if _, found := indexes[company]; !found {
				indexes[company] = len(indexes)
			}
			t.partnerIndexes[collectionIndex] = append(t.partnerIndexes[collectionIndex], indexes[company])
		}
	}
	t.debts = make([]float64, len(indexes))
	return t
}

// getDebt returns the highest debt of the collection's members.
func (t *debtTable) getDebt(collectionIndex int) (debt float64) {
	for _, partner := range t.partnerIndexes[collectionIndex] {
		debt = max(debt, t.debts[partner])
	}
	return debt
}

// noteSpending takes what bits has paid since it had startBalance. That is a debt of each partner that belongs to all of the collections.
// The other debts shrink with the balance, so that only a partner's own collections can use up its part.
func (t *debtTable) noteSpending(bits *bucket, startBalance float64, collectionIndexes ...int) {
	for partner := 0; bits.balance < startBalance && partner < len(t.debts); partner++ {
		isOutside := func(index int) bool { return !slices.Contains(t.partnerIndexes[index], partner) }
		if len(collectionIndexes) == 0 || slices.ContainsFunc(collectionIndexes, isOutside) {
			t.debts[partner] *= bits.balance / startBalance
		} else {
			t.debts[partner] += startBalance - bits.balance
		}
	}
}

// scaleDebts takes the factor by which a refill has reduced the bits that the bucket lacks.
func (t *debtTable) scaleDebts(factor float64) {
	for partner := 0; factor < 1 && partner < len(t.debts); partner++ {
		t.debts[partner] *= factor
	}
}
