package client

import (
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// Executors refuse the query of an outcome outside the profile's scope. Any other "unauthorized" says nothing about the key.
func TestSearchCountsOnlyRefusedQueryAsUse(t *testing.T) {
	for _, isRefusal := range []bool{false, true} {
		owner := &Client{}
		owner.identity.Store(&clientIdentity{own: &submission.Identity{}})
		search := keySearch{resolver: &resolver{call: &call{owner: owner, target: &collectionState{Collection: &ledger.Collection{}}, transaction: &contract.Transaction{}}}}
		err := search.addAnswer(shardAnswer{err: &QueryError{Reason: ReasonUnauthorized, isRefusal: isRefusal}})
		if isUsed := search.use.recordShards != 0; isUsed != isRefusal || (err == nil) != isRefusal {
			t.Errorf("with isRefusal=%t, isUsed is %t and the error is %v", isRefusal, isUsed, err)
		}
	}
}
